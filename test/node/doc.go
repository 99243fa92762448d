// Package node tests and measures the root package through its public API. Most tests run real nodes in
// virtual time. Those in the files for Linux use sockets on loopback.
package node
