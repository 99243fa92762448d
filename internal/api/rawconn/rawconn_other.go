//go:build !linux

package rawconn

import (
	"net"
)

type conn struct{ net.Conn }

func wrap(socket net.Conn) *conn { return &conn{socket} }

func (*conn) Received() uint64 { return 0 }

func (*conn) Arrived() uint64 { return 0 }

func (*conn) Queued() int { return 0 }

func (*conn) HungUp() bool { return false }

func (*conn) StillReads() bool { return false }
