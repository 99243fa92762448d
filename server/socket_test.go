//go:build unix

package server

import (
	"io"
	"net"
	"os"
	"strings"
	"testing"
)

// leaveStale leaves a socket as a killed daemon does.
func leaveStale(t *testing.T, path string) {
	crashed, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	check(t, err)
	crashed.SetUnlinkOnClose(false)
	crashed.Close()
}

func TestStaleSocketIsReplaced(t *testing.T) {
	path := socketPath(t)
	leaveStale(t, path)
	listener, err := listenUnix(path)
	check(t, err)
	defer listener.Close()
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o660 {
		t.Errorf("the socket is %v, %v", info, err)
	}
}

func TestPathInUseIsLeftAlone(t *testing.T) {
	for want, occupy := range map[string]func(path string) (io.Closer, error){
		"another daemon":  func(path string) (io.Closer, error) { return listenUnix(path) },
		"another program": func(path string) (io.Closer, error) { return net.Listen("unix", path) },
		"not a socket":    func(path string) (io.Closer, error) { return os.Create(path) },
	} {
		path := socketPath(t)
		owner, err := occupy(path)
		check(t, err)
		defer owner.Close()
		before, err := os.Stat(path)
		check(t, err)
		if _, err := listenUnix(path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		if after, err := os.Stat(path); err != nil || !os.SameFile(before, after) {
			t.Errorf("%s: the path was replaced: %v", want, err)
		}
	}
}
