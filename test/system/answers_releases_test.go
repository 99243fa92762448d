//go:build linux

package system

import (
	"crypto/rand"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/test/system/internal/rig"
)

// challengeOften sends a daemon 400 challenges a second, until the test ends.
func challengeOften(t *testing.T, d *rig.Daemon) {
	target, err := prefix.Parse(d.Name)
	rig.Must(t, err)
	conn, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(target.AddrPort()))
	rig.Must(t, err)
	go func() {
		defer conn.Close()
		network, p := wire.NewNetwork("rig"), wire.Packet{Kind: wire.Challenge, Host: target}
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			for range 4 {
				_, _ = rand.Read(p.Nonce[:])
				_, _ = conn.Write(network.AppendMarshal(nil, &p)) // the daemon may be starting
			}
		}
	}()
}

// In these cases an Answer's path is the longest, and the shortest.
func TestBothReleasesVerifyEachOtherInAFloodAndBesideTheLongestServiceKey(t *testing.T) {
	slow(t)
	old, current := rig.Previous(t), rig.Current(t)
	l := newLoopback(t, old)
	for i, program := range []string{old, current} {
		d := l.nodes[1+i]
		d.Stop()
		d.Run(program, "--service-port", "9651", "--service-key", strings.Repeat("ab", wire.MaxServiceKey))
	}
	flooded := l.nodes[3]
	flooded.Stop()
	challengeOften(t, flooded)
	flooded.Run(current)
	for _, d := range l.nodes {
		d.AwaitServing(rig.Recovery)
	}
	l.awaitAllSampleAll()

	// The first handshakes may have been signed alone, before the flood was noticed.
	since := time.Now()
	awaitSampled(t, l.nodes[4:], flooded.Name, since)
	expectNoRefusals(t, l.nodes[4:]...)
}
