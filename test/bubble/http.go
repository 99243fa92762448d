package bubble

import (
	"net/http"
	"testing"
)

// Serve serves a handler over TCP until the test ends, and returns its address.
func Serve(t *testing.T, handler http.Handler) (address string) {
	listener, err := Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }() // until Close
	t.Cleanup(func() { _ = server.Close() })
	return listener.Addr().String()
}

// HTTPClient returns one that reaches what Serve serves.
func HTTPClient(t *testing.T) *http.Client {
	transport := &http.Transport{DialContext: DialContext}
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}
