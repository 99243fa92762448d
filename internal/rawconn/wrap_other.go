//go:build !linux

package rawconn

import "net"

// Wrap changes nothing here.
func Wrap(socket net.Conn) net.Conn { return socket }
