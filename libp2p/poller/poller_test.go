package poller

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/network"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/api/daemon"
)

func TestRoundsGoOnAfterARefusalOrALostDaemonAndEndWithClose(t *testing.T) {
	a, b := newVoter(t, 1), newVoter(t, 2)
	next, stop := iter.Pull2(a.Rounds(t.Context()))
	defer stop()

	a.script.events <- peersample.Event{Refusal: peersample.ErrCutOff}
	if round, err, _ := next(); err != nil || !errors.Is(round.Refusal, peersample.ErrCutOff) {
		t.Fatalf("got %+v, %v", round, err)
	}
	a.script.faults <- io.ErrUnexpectedEOF
	if round, err, _ := next(); err != nil || !errors.Is(round.Refusal, io.ErrUnexpectedEOF) {
		t.Fatalf("got %+v, %v", round, err)
	}
	due := time.Now().Add(time.Second)
	a.script.events <- peersample.Event{Round: peersample.Round{DueAt: due, Peers: []peersample.Peer{b.sample()}}}
	if round, err, _ := next(); err != nil || len(round.Peers) != 1 || round.Peers[0].ID != b.host.ID() || time.Now().Before(due) {
		t.Fatalf("got %+v, %v", round, err)
	}
	eventually(t, "b is dialled", func() bool { return a.connected(b) })
	must(t, a.Close())
	if _, err, _ := next(); !errors.Is(err, peersample.ErrClosed) || a.connected(b) {
		t.Errorf("after Close: error %v, connected %t", err, a.connected(b))
	}
}

func TestTheLeaseFollowsTheApplication(t *testing.T) {
	expect := func(v *voter, term time.Duration, when string) {
		eventually(t, fmt.Sprint("a lease of ", term, " ", when), func() bool { return v.script.lease.Load() == int64(term) })
	}
	a, b := newVoter(t, 1), newVoter(t, 2)
	expect(a, leaseTerm, "at the start")
	a.script.lease.Store(0)
	expect(a, leaseTerm, "again")
	a.SetServing(false)
	eventually(t, "standby during a sync", a.script.standby.Load)
	eventually(t, "an offer that does not lapse, during a sync too", a.script.offered.Load)
	a.SetServing(true)
	eventually(t, "no standby after it", func() bool { return !a.script.standby.Load() })
	must(t, a.Close())
	expect(a, -1, "after Close")
	must(t, b.host.Close())
	expect(b, -1, "once the host is closed")
}

func TestASilentOrEndlessReplyIsAMissingVote(t *testing.T) {
	a, silent, endless := newVoter(t, 1), newVoter(t, 2), newVoter(t, 3)
	endless.host.SetStreamHandler("/test/1", func(s network.Stream) { _, _ = s.Write(bytes.Repeat([]byte{0}, 2*MaxMessage)) })
	if vote := a.poll(a.announce(endless.sample()))[0]; vote.Err == nil || !strings.Contains(vote.Err.Error(), "more than") {
		t.Errorf("got %v", vote.Err)
	}
	silent.host.SetStreamHandler("/test/1", func(network.Stream) {})
	a.options.Wait = 50 * time.Millisecond
	a.now = func() time.Time { return time.Time{} } // or a stall of the test would expire the poll
	if vote := a.poll(a.announce(silent.sample()))[0]; !errors.Is(vote.Err, context.DeadlineExceeded) {
		t.Errorf("got %v", vote.Err)
	}
}

func TestAPollThatHasStoodStillGivesNoVotes(t *testing.T) {
	a, b := newVoter(t, 1), newVoter(t, 2)
	a.expectVotes(a.announce(b.sample()), b)
	expired := b.sample()
	expired.ExpiresAt = time.Now()
	if vote := a.poll(a.announce(expired))[0]; !errors.Is(vote.Err, peersample.ErrExpired) || b.polled.Load() != 1 {
		t.Errorf("an expired peer gave %+v", vote)
	}
	a.now = func() time.Time { // it stands still once b has voted
		return time.Now().Add(time.Duration(b.polled.Load()-1) * (a.options.Wait + staleAfter))
	}
	if vote := a.poll(a.announce(b.sample()))[0]; !errors.Is(vote.Err, peersample.ErrExpired) || vote.Reply != nil {
		t.Errorf("got %+v", vote)
	}
}

func TestBadSettingsNameTheCause(t *testing.T) {
	deaf, err := libp2p.New(libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"))
	must(t, err)
	defer deaf.Close()
	config := peersample.Config{Network: "test", Private: true, Listen: "127.0.0.1:0", Logger: quiet}
	good := new(voter).testOptions()
	late := good
	late.Stream.Ahead = time.Minute
	fails := func(_ *Poller, err error) error { return err }
	for want, err := range map[string]error{
		"does not take QUIC": fails(Start(t.Context(), deaf, config, good)),
		"needs a Protocol":   fails(Start(t.Context(), newHost(t, 1), config, Options{})),
		"ahead is 1m0s":      fails(Start(t.Context(), newHost(t, 1), config, late)),
		"poller.Limits()":    fails(Start(t.Context(), newHost(t, 1, connectionLimit(t, 4, 2)), config, good)),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestLimitsHoldAWholeViewEachWay(t *testing.T) {
	if room := newVoter(t, 1, Limits()).room; room.outbound < 4*450 || room.inbound/2 < 4*450 {
		t.Errorf("room for %d out and %d in", room.outbound, room.inbound)
	}
}

func TestEmbeddedNodesAndADaemonPollEachOther(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	defer cancel()
	const embeddedNodes = 12
	config := peersample.Config{Network: "test", Private: true, Logger: quiet}
	var first *voter
	for i := range embeddedNodes {
		config.Listen = fmt.Sprintf("127.%d.0.1:0", 1+i)
		v := &voter{t: t}
		var err error
		v.Poller, err = Start(ctx, newHost(t, 1+i), config, v.testOptions())
		must(t, err)
		defer v.Close()
		if i == 0 {
			first, config.Seeds = v, []string{v.Node().Status().Listen.String()}
		}
	}

	h, api := newHost(t, 100), "unix:"+filepath.Join(t.TempDir(), "s")
	flags, err := DaemonFlags(h)
	must(t, err)
	config.Listen, config.NotServing = "127.100.0.1:0", slices.Contains(flags, "--not-serving")
	config.ServicePort, config.ServiceKey, err = Service(h)
	must(t, err)
	stopped := make(chan error)
	go func() { stopped <- daemon.Run(ctx, daemon.Options{Node: config, API: api}) }()
	defer func() { cancel(); must(t, <-stopped) }()
	c, err := client.New(api)
	must(t, err)
	defer c.Close()
	last := &voter{t: t}
	if _, err := Attach(ctx, newHost(t, 100), c, last.testOptions()); err == nil || !strings.Contains(err.Error(), "--service-key") {
		t.Errorf("attaching another host: %v", err)
	}
	if status, err := c.Status(ctx); err != nil || status.GetOffered() {
		t.Errorf("the daemon is offered with no application: %v, %v", status, err)
	}
	last.Poller, err = Attach(ctx, h, c, last.testOptions())
	must(t, err)
	defer last.Close()

	for from, to := range map[*voter]*voter{first: last, last: first} {
		from.options.Stream.Count = embeddedNodes
		for round, err := range from.Rounds(ctx) {
			must(t, err)
			if from.Poll(ctx, round, nil); to.polled.Load() > 0 {
				break
			}
		}
	}
}

func TestTheLeaseIsNotGivenToADaemonThatNoLongerPublishesTheHost(t *testing.T) {
	h, api := newHost(t, 1), "unix:"+filepath.Join(t.TempDir(), "s")
	port, key, err := Service(h)
	must(t, err)
	run := func(config peersample.Config) (stop func()) {
		config.Network, config.Private, config.Logger, config.Listen = "test", true, quiet, "127.1.0.1:0"
		ctx, cancel := context.WithCancel(t.Context())
		stopped := make(chan error)
		go func() { stopped <- daemon.Run(ctx, daemon.Options{Node: config, API: api}) }()
		return func() { cancel(); must(t, <-stopped) }
	}
	c, err := client.New(api)
	must(t, err)
	defer c.Close()
	await := func(offered bool) {
		eventually(t, fmt.Sprint("offered is ", offered), func() bool {
			status, err := c.Status(t.Context())
			return err == nil && status.GetOffered() == offered
		})
	}
	right := peersample.Config{ServicePort: port, ServiceKey: key, NotServing: true}
	stop := run(right)
	p, err := Attach(t.Context(), h, c, (&voter{t: t}).testOptions())
	must(t, err)
	defer p.Close()
	await(true)
	for _, wrong := range []peersample.Config{{}, {ServicePort: port, ServiceKey: []byte("an old key")}, {ServicePort: port + 1, ServiceKey: key}} {
		stop()
		stop = run(wrong)
		await(false)
		if err := newLease(h, p.sampler, true, quiet).tell(true); err == nil || !strings.Contains(err.Error(), "--service-key") {
			t.Errorf("a renewal gives %v", err)
		}
		stop()
		stop = run(right)
		await(true)
	}
	stop()
}
