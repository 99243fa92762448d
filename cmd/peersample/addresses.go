package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
)

// packagedSocket is where the systemd unit puts the API.
const packagedSocket = "/run/peersample/api.sock"

func defaultState() (string, error) {
	if dir := os.Getenv("XDG_STATE_HOME"); dir != "" {
		return filepath.Join(dir, "peersample"), nil
	}
	home, err := os.UserHomeDir()
	return filepath.Join(home, ".local", "state", "peersample"), err
}

func socketIn(state string) string { return filepath.Join(state, "api.sock") }

// defaultAPI finds the daemon that "run" would start in this environment, or
// else the packaged one.
func defaultAPI() string {
	if api := os.Getenv(variable("api")); api != "" {
		return api
	}
	if state := os.Getenv(variable("state")); state != "" {
		return "unix:" + socketIn(state)
	}
	if state, err := defaultState(); err == nil {
		return "unix:" + ownOrPackaged(socketIn(state), packagedSocket)
	}
	return "unix:" + packagedSocket
}

// ownOrPackaged passes over the user's own socket if it is missing, or is what a killed daemon has left beside a packaged one.
func ownOrPackaged(own, packaged string) string {
	if _, err := os.Stat(own); err != nil {
		return packaged
	}
	if _, err := os.Stat(packaged); errors.Is(err, os.ErrNotExist) {
		return own
	}
	conn, err := net.Dial("unix", own)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return packaged
	}
	if err == nil {
		conn.Close()
	}
	return own
}

func checkMetrics(address string) error {
	if address == "" {
		return nil
	}
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = net.LookupPort("tcp", port)
	}
	if err != nil {
		return fmt.Errorf("metrics %q: want HOST:PORT, such as 127.0.0.1:9946: %w", address, err)
	}
	return nil
}
