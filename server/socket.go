package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"github.com/gofrs/flock"

	"github.com/tessellate/peersample/internal/api/endpoint"
)

// socketMode lets the daemon's user and group call the API, and nobody else.
const socketMode = 0o660

// listen opens the API's listener.
func listen(at endpoint.Endpoint) (net.Listener, error) {
	if endpoint.Virtual != nil {
		if listener, err := endpoint.Virtual(at); listener != nil || err != nil {
			return listener, err
		}
	}
	if at.Network == "unix" {
		return listenUnix(at.Address)
	}
	return net.Listen(at.Network, at.Address)
}

// listenUnix takes over the path only from a daemon that is gone. The lock
// beside the socket makes the check and the takeover one step, so that two
// daemons that start together cannot both find the socket stale.
func listenUnix(path string) (net.Listener, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return nil, err
	}
	lock := flock.New(path + ".lock")
	held, err := lock.TryLock()
	if err != nil {
		return nil, err
	}
	if !held {
		return nil, errors.New("another daemon is using this socket; stop it, or give this one another api")
	}
	listener, err := bindUnix(path)
	if err != nil {
		return nil, errors.Join(err, lock.Unlock())
	}
	return &lockedListener{listener, lock}, nil
}

func bindUnix(path string) (net.Listener, error) {
	if err := removeStale(path); err != nil {
		return nil, err
	}
	config := net.ListenConfig{Control: closeToOthers}
	listener, err := config.Listen(context.Background(), "unix", path)
	if err != nil {
		return nil, err
	}
	// The umask may have taken the group's access away.
	if err := os.Chmod(path, socketMode); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	if err := shortenQueue(listener.(*net.UnixListener)); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// removeStale removes the path if it is a socket on which nobody listens.
func removeStale(path string) error {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if info.Mode().Type() != fs.ModeSocket {
		return errors.New("the path exists and is not a socket; choose another")
	}
	// Such a dial never waits for the listener, so a timeout could only catch a stall of this process.
	conn, err := net.Dial("unix", path)
	if err == nil {
		return errors.Join(errors.New("another program is listening on this socket"), conn.Close())
	}
	if !errors.Is(err, syscall.ECONNREFUSED) {
		return fmt.Errorf("the socket may be in use: %w", err)
	}
	return os.Remove(path)
}

// lockedListener holds the socket's lock until the socket is gone.
type lockedListener struct {
	net.Listener
	lock *flock.Flock
}

func (l *lockedListener) Close() error {
	return errors.Join(l.Listener.Close(), l.lock.Unlock())
}
