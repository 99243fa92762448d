//go:build !portableudp

package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

func loopbackConfig(listen string, seeds ...string) peersample.Config {
	return peersample.Config{Network: "test", Private: true, Listen: listen, Seeds: seeds, Logger: slog.New(slog.DiscardHandler)}
}

// startLoopback starts nodes on real sockets, spread over 250 prefixes.
func startLoopback(t testing.TB, count int, seeds ...string) (nodes []*peersample.Node) {
	t.Helper()
	for i := range count {
		nodes = append(nodes, startReal(t, loopbackConfig(fmt.Sprintf("127.%d.%d.1:0", 1+i%250, i/250), seeds...)))
		if len(seeds) == 0 {
			seeds = []string{nodes[0].Status().Listen.String()}
		}
	}
	for _, n := range nodes {
		harness.WaitReady(t, n, time.Minute)
	}
	return nodes
}

// Left to itself the kernel would answer from 127.0.0.1, and no handshake with
// the advertised address would complete.
func TestWildcardAnswersFromTheContactedAddress(t *testing.T) {
	t.Parallel()
	seed := startReal(t, loopbackConfig("0.0.0.0:0"))
	contacted := netip.AddrPortFrom(netip.MustParseAddr("127.252.3.4"), seed.Status().Listen.Port())
	nodes := startLoopback(t, 10, contacted.String())
	harness.Await(t, time.Minute, "the seed is returned at the address that was contacted", func() bool {
		return slices.ContainsFunc(nodes, func(n *peersample.Node) bool {
			peers, _ := n.Sample(20)
			return slices.ContainsFunc(peers, func(p peersample.Peer) bool { return p.ID == seed.ID() && p.Addr == contacted })
		})
	})
}

// A node on loopback has no router to ask, so nothing is sent.
func TestPortMappingReportsItsProblem(t *testing.T) {
	t.Parallel()
	var logs harness.LogBuffer
	config := loopbackConfig("127.0.0.1:0")
	config.PortMapping, config.Logger = true, slog.New(slog.NewTextHandler(&logs, nil))
	startReal(t, config)
	harness.Await(t, time.Minute, "the problem is logged", func() bool { return strings.Contains(logs.String(), "port mapping has failed") })
}

func TestStreamOnTheSystemsTimerEndsWithItsContextOrNode(t *testing.T) {
	t.Parallel()
	n := startReal(t, loopbackConfig("127.0.0.1:0"))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, c := range []struct {
		ctx  context.Context
		end  func()
		want error
	}{{ctx, cancel, context.Canceled}, {t.Context(), func() { _ = n.Close() }, peersample.ErrClosed}} {
		next := pull(t, n.Stream(c.ctx, peersample.StreamRequest{Request: peersample.Request{Count: 1}, Interval: peersample.MaxInterval}))
		_, first := next()
		time.AfterFunc(10*time.Millisecond, c.end)
		if _, err := next(); first != nil || !errors.Is(err, c.want) {
			t.Errorf("got %v and %v, want nil and %v", first, err, c.want)
		}
	}
}
