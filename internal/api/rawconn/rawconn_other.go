//go:build !linux

package rawconn

import "net"

// Conn is an ordinary socket here.
type Conn struct{ net.Conn }

// New wraps an open socket of package net.
func New(socket net.Conn) *Conn { return &Conn{socket} }

// Unread cannot tell here, so a slow reader's socket fills first.
func (*Conn) Unread() bool { return false }
