//go:build linux

package main

import (
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"
)

// steppedDaemon answers with a round as it looks after the wall clock was stepped
// while the round was on its way, which takes 50 ms.
func steppedDaemon(t *testing.T, age, step time.Duration) (socket string) {
	socket = filepath.Join(t.TempDir(), "s")
	listener, err := net.Listen("unix", socket)
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		expiresAt := time.Now().Add(30*time.Second - age - step).UTC().Format(time.RFC3339Nano)
		time.Sleep(50 * time.Millisecond)
		fmt.Fprintf(w, `{"peers":[{"id":"00","address":"192.0.2.1:7946","ageMs":%d,"expiresAt":%q}]}`, age.Milliseconds(), expiresAt)
	})}
	go func() { _ = server.Serve(listener) }() // it ends with Close
	t.Cleanup(func() { server.Close() })
	return socket
}

func TestPythonIgnoresClockSteps(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		execute(t, "python3", pythonExample, steppedDaemon(t, 29950*time.Millisecond, step)).expect(t, 1, "expired")
		execute(t, "python3", pythonExample, steppedDaemon(t, time.Second, step)).expect(t, 0, "192.0.2.1:7946")
	}
}
