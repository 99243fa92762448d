package server

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// The idle connections need over four seconds to pass the door.
func TestProbeIsAnsweredBesideIdleConnectionsOfAFewAddresses(t *testing.T) {
	address := serveMetrics(t)
	for n := range 600 {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 99, 0, byte(1+n%4))}}).Dial("tcp", address)
		check(t, err)
		defer conn.Close()
	}
	reply, err := (&http.Client{Timeout: time.Second}).Get("http://" + address + "/healthz")
	if err == nil {
		reply.Body.Close()
	}
	knownbug.Shows(t, "metrics-few-addresses", err != nil, "the probe's error is %v", err)
}
