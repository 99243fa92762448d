//go:build linux

package main

import (
	"io"
	"net"
	"path/filepath"
	"testing"
)

// The default address changes when a user's own daemon makes its socket. Here
// the environment changes it, which keeps the test off the packaged socket.
func TestWaitFollowsTheDefaultAddress(t *testing.T) {
	c := newCluster(t)
	c.grow(9)
	first, err := net.Listen("unix", filepath.Join(c.dir, "first.sock"))
	check(t, err)
	t.Setenv(variable("api"), "unix:"+first.Addr().String())

	root := newRoot()
	root.SetArgs([]string{"status", "--wait", "--timeout", patience.String()})
	root.SetOut(io.Discard)
	ended := make(chan error)
	go func() { ended <- root.Execute() }()

	conn, err := first.Accept()
	check(t, err)
	check(t, first.Close())
	check(t, conn.Close())
	t.Setenv(variable("api"), "unix:"+c.nodes[0].socket)
	check(t, <-ended)
}
