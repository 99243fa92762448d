package poller

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/peer"
	ma "github.com/multiformats/go-multiaddr"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/api/daemon"
)

func TestARenewalUndoesNoLeave(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	config := peersample.Config{Network: "test", Private: true, Logger: quiet, Listen: "127.0.0.1:0", NotServing: true, ServicePort: 1, ServiceKey: []byte("key")}
	node, err := peersample.Start(ctx, config)
	must(t, err)
	defer node.Close()
	api, stopped := "unix:"+filepath.Join(t.TempDir(), "s"), make(chan error)
	go func() { stopped <- daemon.Run(ctx, daemon.Options{Node: config, API: api}) }()
	defer func() { cancel(); must(t, <-stopped) }()
	c, err := client.New(api)
	must(t, err)
	defer c.Close()

	for s, offered := range map[sampler]func() bool{
		embedded{node}: func() bool { return node.Status().Offered },
		&attached{c, config.ServicePort, config.ServiceKey}: func() bool {
			status, err := c.Status(ctx)
			must(t, err)
			return status.GetOffered()
		},
	} {
		l := newLease(newHost(t, 1), s, true, quiet)
		eventually(t, "an offer", func() bool { return l.tell(true) == nil && offered() })
		must(t, s.SetServing(ctx, false, 0))
		for range 3 {
			if must(t, l.tell(true)); offered() {
				t.Errorf("%T is offered again", s)
			}
		}
	}
}

func TestARestartOfTheDaemonUndoesNoLeave(t *testing.T) {
	h, api := newHost(t, 1), "unix:"+filepath.Join(t.TempDir(), "s")
	config := peersample.Config{Network: "test", Private: true, Logger: quiet, Listen: "127.1.0.1:0", ServicePort: 1, ServiceKey: []byte("key")}
	c, err := client.New(api)
	must(t, err)
	defer c.Close()
	attach := func() *lease { return newLease(h, attached{c, config.ServicePort, config.ServiceKey}, true, quiet) }
	// offeredBy starts a daemon, renews a lease, calls Leave and stops the daemon.
	offeredBy := func(l *lease, notServing bool) bool {
		ctx, cancel := context.WithCancel(t.Context())
		stopped, options := make(chan error), daemon.Options{Node: config, API: api}
		options.Node.NotServing = notServing
		go func() { stopped <- daemon.Run(ctx, options) }()
		defer func() { cancel(); must(t, <-stopped) }()
		eventually(t, "a renewal", func() bool { return l.tell(true) == nil })
		status, err := c.Status(ctx)
		must(t, err)
		brief, stop := context.WithTimeout(ctx, 100*time.Millisecond)
		defer stop()
		_ = c.Leave(brief) // which is cut short
		return status.GetOffered()
	}
	l := attach()
	if got := [...]bool{offeredBy(l, true), offeredBy(l, true), offeredBy(l, false), offeredBy(attach(), true)}; got != [...]bool{true, false, false, true} {
		t.Errorf("at first, after two restarts, and with a new poller, offered is %v", got)
	}
}

func TestAHostOnAWildcardListensInEachFamilyOfItsNode(t *testing.T) {
	probe, err := net.ListenPacket("udp6", "[::1]:0")
	if err != nil {
		t.Skip("needs IPv6: ", err)
	}
	must(t, probe.Close())
	h, err := libp2p.New(libp2p.ListenAddrStrings("/ip4/0.0.0.0/udp/0/quic-v1"))
	must(t, err)
	defer h.Close()
	node := new(script)
	l := newLease(h, node, true, quiet)
	if must(t, l.tell(true)); len(h.Addrs()) == 0 || strings.Contains(fmt.Sprint(h.Network().ListenAddresses()), "ip6") {
		t.Fatalf("with IPv4 alone the host listens on %v", h.Network().ListenAddresses())
	}
	node.ipv6.Store(true)
	must(t, l.tell(true))
	port, _, err := Service(h)
	must(t, err)
	addr := ma.StringCast(fmt.Sprintf("/ip6/::1/udp/%d/quic-v1", port))
	must(t, newHost(t, 1).Connect(t.Context(), peer.AddrInfo{ID: h.ID(), Addrs: []ma.Multiaddr{addr}}))

	if err := newLease(newHost(t, 2), node, true, quiet).tell(true); err == nil || !strings.Contains(err.Error(), "/ip6/::") {
		t.Errorf("a host on one address gives %v", err)
	}
}

func TestASamplerThatFallsSilentGivesRefusals(t *testing.T) {
	v := newVoter(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	next, stop := iter.Pull2(v.Rounds(ctx))
	defer stop()
	if round, err, _ := next(); err != nil || !errors.Is(round.Refusal, errStalled) {
		t.Fatalf("got %+v, %v", round, err)
	}
	v.script.events <- peersample.Event{Refusal: peersample.ErrCutOff}
	if round, err, _ := next(); err != nil || !errors.Is(round.Refusal, peersample.ErrCutOff) {
		t.Errorf("once it is back: %+v, %v", round, err)
	}
}
