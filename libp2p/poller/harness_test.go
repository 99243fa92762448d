package poller

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"log/slog"
	"net/netip"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	rcmgr "github.com/libp2p/go-libp2p/p2p/host/resource-manager"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/libp2p/internal/dial"
)

const patience = time.Minute

var quiet = slog.New(slog.DiscardHandler)

// script is a sampler that deals what the test tells it to.
type script struct {
	events chan peersample.Event
	faults chan error
	// lease is the last term for which standby was ended, or -1 after SetServing(false).
	lease   atomic.Int64
	standby atomic.Bool
	// offered says that it is so for good.
	offered atomic.Bool
	ipv6    atomic.Bool
}

func (s *script) id() peersample.ID { return sha256.Sum256(fmt.Appendf(nil, "%p", s)) }

func (s *script) Stream(ctx context.Context, _ peersample.StreamRequest) iter.Seq2[peersample.Event, error] {
	return func(yield func(peersample.Event, error) bool) {
		for {
			var event peersample.Event
			var err error
			select {
			case event = <-s.events:
			case err = <-s.faults:
			case <-ctx.Done():
				err = ctx.Err()
			}
			if !yield(event, err) || err != nil {
				return
			}
		}
	}
}

func (s *script) SetServing(_ context.Context, serving bool, expiry time.Duration) error {
	if !serving {
		s.lease.Store(-1)
	}
	s.offered.Store(serving && expiry == 0)
	return nil
}

func (s *script) SetStandby(_ context.Context, standby bool, expiry time.Duration) error {
	if !standby {
		s.lease.Store(int64(expiry))
	}
	s.standby.Store(standby)
	return nil
}

func (s *script) describe(context.Context) (facts, error) {
	return facts{s.id(), time.Hour, peersample.Families{IPv4: true, IPv6: s.ipv6.Load()}, false}, nil
}

func (*script) close() error { return nil }

// voter is a host whose vote is its ID and the query.
type voter struct {
	*Poller
	t      *testing.T
	script *script
	polled atomic.Int32
}

// newHost listens in 127.second.0.0/16.
func newHost(t *testing.T, second int, options ...libp2p.Option) host.Host {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8")
	}
	h, err := libp2p.New(append(options, libp2p.ListenAddrStrings(fmt.Sprintf("/ip4/127.%d.0.1/udp/0/quic-v1", second)))...)
	must(t, err)
	t.Cleanup(func() { _ = h.Close() })
	return h
}

func (v *voter) testOptions() Options {
	return Options{
		Protocol: "/test/1", Wait: patience, Logger: quiet,
		Stream: peersample.StreamRequest{Request: peersample.Request{Count: 1}},
		Answer: func(_ peer.ID, query []byte) []byte {
			v.polled.Add(1)
			return append([]byte(v.host.ID()), query...)
		},
	}
}

func newVoter(t *testing.T, second int, options ...libp2p.Option) *voter {
	t.Helper()
	v := &voter{t: t, script: &script{events: make(chan peersample.Event, 8), faults: make(chan error, 1)}}
	var err error
	v.Poller, err = newPoller(newHost(t, second, options...), v.script, v.testOptions())
	must(t, err)
	t.Cleanup(func() { must(t, v.Close()) })
	return v
}

func connectionLimit(t *testing.T, total, inbound rcmgr.LimitVal) libp2p.Option {
	limits := rcmgr.PartialLimitConfig{System: rcmgr.ResourceLimits{Conns: total, ConnsInbound: inbound}}
	manager, err := rcmgr.NewResourceManager(rcmgr.NewFixedLimiter(limits.Build(rcmgr.DefaultLimits.AutoScale())))
	must(t, err)
	return libp2p.ResourceManager(manager)
}

// sample is what a sampler would say of the voter, with a KeepUntil an hour away.
func (v *voter) sample() peersample.Peer {
	port, id, err := Service(v.host)
	must(v.t, err)
	key, err := peersample.NewServiceKey(id)
	must(v.t, err)
	ip, err := manet.ToIP(v.host.Addrs()[0])
	must(v.t, err)
	later := time.Now().Add(time.Hour)
	return peersample.Peer{Addr: netip.AddrPortFrom(netip.MustParseAddr(ip.String()), 1), ServicePort: port, ServiceKey: key, ExpiresAt: later, KeepUntil: later}
}

// announce tells the pool of a round, which is due when the test says so.
func (v *voter) announce(samples ...peersample.Peer) peersample.Round {
	round := peersample.Round{DueAt: time.Now(), Peers: samples}
	v.pool.expect(round)
	return round
}

// poll waits for the dials of an announced round to end, and polls it.
func (v *voter) poll(round peersample.Round) []Vote {
	v.t.Helper()
	eventually(v.t, "dials end", func() bool {
		v.pool.mu.Lock()
		defer v.pool.mu.Unlock()
		for i := range round.Peers {
			t, _ := dial.TargetOf(&round.Peers[i])
			if l := v.pool.links[t]; l != nil && (l.conn == nil || l.conn.IsClosed()) && (l.cancel != nil || l.dialsLeft > 0) {
				return false
			}
		}
		return true
	})
	return v.Poll(v.t.Context(), Round{DueAt: round.DueAt, Peers: v.pool.lookUp(round.Peers)}, []byte("?"))
}

// expectVotes polls an announced round, whose peers are these voters.
func (v *voter) expectVotes(round peersample.Round, from ...*voter) {
	v.t.Helper()
	for i, vote := range v.poll(round) {
		if vote.Err != nil || string(vote.Reply) != string(from[i].host.ID())+"?" {
			v.t.Fatalf("vote %d is %+v", i, vote)
		}
	}
}

func (v *voter) connected(to *voter) bool {
	return v.host.Network().Connectedness(to.host.ID()) == network.Connected
}

// tendAfter lets the pool see a time that has not come.
func (v *voter) tendAfter(d time.Duration) { v.pool.tend(v.open, time.Now().Add(d)) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > patience {
			t.Fatal("never happened: ", what)
		}
	}
}
