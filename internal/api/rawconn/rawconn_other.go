//go:build !linux

package rawconn

import (
	"net"
)

// Conn is an ordinary socket here.
type Conn struct{ net.Conn }

// New wraps an open socket of package net.
func New(socket net.Conn) *Conn { return &Conn{socket} }

// Received is not counted here.
func (*Conn) Received() uint64 { return 0 }

// Arrived is not counted here.
func (*Conn) Arrived() uint64 { return 0 }

// Queued cannot tell here.
func (*Conn) Queued() int { return 0 }

// HungUp leaves it to the next read to tell.
func (*Conn) HungUp() bool { return false }

// StillReads cannot tell here.
func (*Conn) StillReads() bool { return false }
