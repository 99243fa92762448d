// Package endpoint holds what the local API's server and its client must agree on, besides the messages.
package endpoint

import (
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"
)

const (
	// ClientHeader carries the name under which a client's rounds are kept independent.
	ClientHeader = "Peersample-Client"
	// HeartbeatHeader asks a stream of neighbours for a message at once, and then after each HeartbeatEvery.
	HeartbeatHeader = "Peersample-Heartbeat"
	HeartbeatEvery  = 3 * time.Second
	// MaxOpenPolls bounds the calls of Poll that one process has under way.
	MaxOpenPolls = 256
	// RefusalDelay is how long a call that finds no place waits for its refusal.
	RefusalDelay = 250 * time.Millisecond
)

// Dial is how a client connects. Tests in virtual time replace it.
var Dial = new(net.Dialer).DialContext

// Virtual, if a test sets it, gives a server its listener in virtual time, and nil otherwise.
var Virtual func(Endpoint) (net.Listener, error)

// maxSocketPath is the longest path that Linux fits in a socket address.
const maxSocketPath = 107

// Endpoint holds the arguments of net.Listen and net.Dial.
type Endpoint struct {
	// Network is "unix" or "tcp".
	Network string
	Address string
}

// Parse reads "unix:PATH" or "tcp:HOST:PORT", with or without a URL's two slashes.
func Parse(text string) (Endpoint, error) {
	scheme, address, _ := strings.Cut(text, ":")
	at := Endpoint{strings.ToLower(scheme), strings.TrimPrefix(address, "//")}
	problem := ""
	switch {
	case at.Network == "tcp":
		problem = checkTCP(at.Address)
	case at.Network != "unix" || at.Address == "":
		problem = "want unix:PATH or tcp:HOST:PORT"
	case at.Address[0] == '@' || at.Address[0] == 0:
		problem = "an abstract socket has no permissions; give a file's path"
	case len(at.Address) > maxSocketPath:
		problem = fmt.Sprintf("the path has %d bytes and a socket's may have %d", len(at.Address), maxSocketPath)
	}
	if problem != "" {
		return Endpoint{}, fmt.Errorf("api address %q: %s", text, problem)
	}
	return at, nil
}

func checkTCP(address string) (problem string) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" {
		return "want tcp:HOST:PORT, such as tcp:127.0.0.1:7947"
	}
	if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 {
		return "the port must be from 1 to 65535"
	}
	return ""
}

// String returns the form that Parse reads.
func (e Endpoint) String() string { return e.Network + ":" + e.Address }

// MaxRequestBytes has room for the longest answers to a batch of queries, as JSON.
const MaxRequestBytes = 16 << 10
