//go:build !linux

package daemon

func shortenTurns() {}
