//go:build !linux

package share

import "net"

// processOf cannot tell here, so all processes count as one client.
func processOf(*net.UnixConn) string { return "" }

// hasUnread cannot tell here, so a slow reader's socket fills first.
func hasUnread(*net.UnixConn) bool { return false }

func write(socket net.Conn, p []byte) (int, error) { return socket.Write(p) }

func read(socket net.Conn, p []byte) (int, error) { return socket.Read(p) }
