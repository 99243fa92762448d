// Package api holds the daemon's protobuf service, in peersample/v1, and the
// code generated from it. Go programs should use package client instead.
package api

//go:generate go tool -modfile=tools/go.mod buf lint
//go:generate go tool -modfile=tools/go.mod buf generate
