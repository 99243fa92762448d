package poller

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	ma "github.com/multiformats/go-multiaddr"

	"github.com/tessellate/peersample"
)

func TestAConnectionIsProtectedUntilKeepUntilAndThenClosed(t *testing.T) {
	a, b := newVoter(t, 1), newVoter(t, 2)
	a.expectVotes(a.announce(b.sample(), b.sample()), b, b)
	if a.tendAfter(time.Minute); !a.connected(b) || !a.host.ConnManager().IsProtected(b.host.ID(), "") {
		t.Error("the connection was not kept")
	}
	if a.tendAfter(2 * time.Hour); a.connected(b) || a.host.ConnManager().IsProtected(b.host.ID(), "") {
		t.Error("the connection was kept too long")
	}
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	if len(a.pool.links)+len(a.pool.holds)+a.pool.held > 0 {
		t.Errorf("the pool still has %v and %v", a.pool.links, a.pool.holds)
	}
}

func TestTheApplicationsConnectionsStayOpen(t *testing.T) {
	a, older, protected := newVoter(t, 1), newVoter(t, 2), newVoter(t, 3)
	must(t, a.host.Connect(t.Context(), peer.AddrInfo{ID: older.host.ID(), Addrs: older.host.Addrs()}))
	a.expectVotes(a.announce(older.sample(), protected.sample()), older, protected)
	a.host.ConnManager().Protect(protected.host.ID(), "gossip")
	if a.tendAfter(2 * time.Hour); !a.connected(older) || !a.connected(protected) {
		t.Errorf("connected: %t and %t", a.connected(older), a.connected(protected))
	}
}

func TestAConnectionThatItsOtherEndPollsOverStaysOpen(t *testing.T) {
	a, b := newVoter(t, 1), newVoter(t, 2)
	brief := b.sample()
	brief.KeepUntil = time.Now()
	round := a.announce(brief)
	eventually(t, "b is dialled", func() bool { return b.connected(a) && a.pool.lookUp(round.Peers)[0].Err == nil })
	b.expectVotes(b.announce(a.sample()), a)
	answered := time.Now()
	a.expectVotes(round, b)
	if a.tendAfter(0); !a.connected(b) && time.Since(answered) < answerHold/2 {
		t.Error("a closed the connection under b")
	}
}

func TestALostConnectionIsDialledAgain(t *testing.T) {
	a, b := newVoter(t, 1), newVoter(t, 2)
	round := a.announce(b.sample())
	eventually(t, "b is dialled", func() bool { return a.pool.lookUp(round.Peers)[0].Err == nil })
	must(t, a.host.Network().ClosePeer(b.host.ID()))
	a.expectVotes(round, b)
}

func TestEveryVoteComesWithinTightLimits(t *testing.T) {
	a := newVoter(t, 1, connectionLimit(t, 8, 4)) // room for three
	var others []*voter
	for i := range 10 {
		others = append(others, newVoter(t, 2+i))
	}
	var rounds []peersample.Round
	for _, v := range others {
		rounds = append(rounds, a.announce(v.sample()))
	}
	for i, round := range rounds {
		a.expectVotes(round, others[i])
		if open := len(a.host.Network().Conns()); open > 3 {
			t.Fatalf("%d connections are open", open)
		}
	}
}

func TestACrowdedVoterAnswersMoreCallersThanItHasConnections(t *testing.T) {
	b := newVoter(t, 1, connectionLimit(t, 64, 4))
	for i := range 8 {
		a := newVoter(t, 2+i)
		a.expectVotes(a.announce(b.sample()), b)
		eventually(t, "callers hang up", func() bool { return !b.room.crowded() })
	}
	if open := len(b.host.Network().Conns()); open == 0 {
		t.Error("callers hung up on a voter that had room")
	}
}

func TestPeersWithoutAHostAreMissingVotes(t *testing.T) {
	a, b, c := newVoter(t, 1), newVoter(t, 2), newVoter(t, 3)
	noPort, badKey, otherKey := b.sample(), b.sample(), b.sample()
	noPort.ServicePort, badKey.ServiceKey, otherKey.ServiceKey = 0, peersample.ServiceKey{}, c.sample().ServiceKey
	votes := a.poll(a.announce(noPort, badKey, otherKey))
	for i, want := range []error{ErrNoHost, ErrNoHost, ErrNotConnected} {
		if !errors.Is(votes[i].Err, want) {
			t.Errorf("vote %d is %+v, want %v", i, votes[i], want)
		}
	}
	if b.polled.Load() > 0 || len(a.host.Peerstore().Addrs(c.host.ID())) > 0 {
		t.Errorf("b was polled, or its address is kept as c's")
	}
}

func TestNamingAnothersPeerIDSendsItNoDialAndNoPoll(t *testing.T) {
	a, liar, named := newVoter(t, 1), newVoter(t, 2), newVoter(t, 3)
	claim := liar.sample()
	claim.ServiceKey = named.sample().ServiceKey

	a.host.Peerstore().AddAddrs(named.host.ID(), named.host.Addrs(), peerstore.PermanentAddrTTL)
	if vote := a.poll(a.announce(claim))[0]; vote.Err == nil || a.connected(named) {
		t.Errorf("with its address known, it was dialled: %+v", vote)
	}
	must(t, a.host.Connect(t.Context(), peer.AddrInfo{ID: named.host.ID()}))
	if vote := a.poll(a.announce(claim))[0]; vote.Err == nil || named.polled.Load() > 0 || !a.connected(named) {
		t.Errorf("while connected, it was polled or cut off: %+v", vote)
	}
}

func TestAPeerConnectedAtAnotherOfItsAddressesVotes(t *testing.T) {
	a, b := newVoter(t, 1), newVoter(t, 2)
	sample := b.sample()
	second := ma.StringCast("/ip4/127.3.0.1/udp/0/quic-v1")
	must(t, b.host.Network().Listen(second))
	for _, addr := range b.host.Network().ListenAddresses() {
		if strings.Contains(addr.String(), "/127.3.0.1/") {
			must(t, a.host.Connect(t.Context(), peer.AddrInfo{ID: b.host.ID(), Addrs: []ma.Multiaddr{addr}}))
		}
	}
	a.expectVotes(a.announce(sample), b)
	if conns := a.host.Network().Conns(); len(conns) != 1 || !strings.Contains(conns[0].RemoteMultiaddr().String(), "/127.3.0.1/") {
		t.Errorf("want the one connection that was open, got %v", conns)
	}
	a.tendAfter(2 * time.Hour)
	eventually(t, "the poller's own connection is closed", func() bool { return len(b.host.Network().Conns()) == 1 })
}

func TestADialThatHangsGivesBackItsRoom(t *testing.T) {
	a, b := newVoter(t, 1), newVoter(t, 2)
	silent, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.2.0.1:0")))
	must(t, err)
	defer silent.Close()
	sample := b.sample()
	sample.ServicePort = silent.LocalAddr().(*net.UDPAddr).AddrPort().Port()
	round := a.announce(sample)
	a.tendAfter(0)
	if peers := a.pool.lookUp(round.Peers); !errors.Is(peers[0].Err, ErrNotConnected) {
		t.Errorf("got %+v", peers)
	}
	a.tendAfter(2 * patience)
	eventually(t, "the dial is cancelled", func() bool { return errors.Is(a.pool.lookUp(round.Peers)[0].Err, context.Canceled) })
}

func TestARoundsDialsAreSpread(t *testing.T) {
	a, b, c := newVoter(t, 1), newVoter(t, 2), newVoter(t, 3)
	a.pool.expect(peersample.Round{DueAt: time.Now().Add(50 * time.Minute), Peers: []peersample.Peer{b.sample(), c.sample()}})
	dialled := func(v *voter) bool { return a.host.ConnManager().IsProtected(v.host.ID(), "") }
	if a.tendAfter(7 * time.Minute); !dialled(b) || dialled(c) {
		t.Errorf("after 7 of 50 minutes: dialled %t and %t", dialled(b), dialled(c))
	}
	if a.tendAfter(11 * time.Minute); !dialled(c) {
		t.Error("the last dial is over a fifth of the look-ahead late")
	}
}
