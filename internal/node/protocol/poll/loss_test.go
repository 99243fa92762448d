package poll

import (
	"errors"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// internet has one caller, and peers of which every tenth is an attacker's. Those reply
// first and lose nothing. Round trips to the others are spread evenly from 20 ms up.
type internet struct {
	*world
	caller *node
	peers  []*node
}

const (
	internetPeers    = 1000
	fastestRoundTrip = 20 * time.Millisecond
)

func peerNumber(h prefix.Host) int { return int(h.Lo-public(0).Lo) >> 16 }

func isHostile(h prefix.Host) bool { return peerNumber(h)%10 == 0 }

func newInternet(t *testing.T, slowest time.Duration, loss float64) *internet {
	w := &internet{world: newWorld(t)}
	w.caller = w.start(public(internetPeers))
	for i := range internetPeers {
		w.peers = append(w.peers, w.start(public(i)))
	}
	w.carry = func(d datagram) {
		peer := d.to
		if peerNumber(peer) == internetPeers {
			peer = d.from
		}
		roundTrip := fastestRoundTrip + (slowest-fastestRoundTrip)*time.Duration(peerNumber(peer))/(internetPeers-1)
		switch {
		case isHostile(peer):
			w.deliverAfter(fastestRoundTrip/2, d)
		case w.random.Float64() >= loss:
			w.deliverAfter(roundTrip/2, d)
		}
	}
	return w
}

// tally is what a number of polls came to, as shares of the peers that were drawn.
type tally struct {
	votes, hostile, repeats float64
	// bias is the hostile share of the votes, less that of the peers.
	bias float64
}

// vote makes polls of 20. Change is called between the drawing of each round and its poll.
func (w *internet) vote(polls int, timeout time.Duration, change func(round []*node)) tally {
	var drawn, drawnHostile, votes, hostileVotes float64
	for range polls {
		round := make([]*node, 20)
		for i := range round {
			round[i] = w.peers[i*internetPeers/20+w.random.IntN(internetPeers/20)]
		}
		dealt := w.caller.sampled(round...)
		change(round)
		p := w.caller.poll(Request{Peers: dealt, Timeout: timeout})
		w.finish()
		for i := range p.Ballots {
			b := &p.Ballots[i]
			drawn++
			drawnHostile += oneIf(isHostile(b.peer.Host))
			votes += oneIf(b.isTrueVote())
			hostileVotes += oneIf(b.isTrueVote() && isHostile(b.peer.Host))
		}
	}
	result := tally{votes / drawn, hostileVotes / drawn, float64(w.caller.Counters.RepeatedQueries) / drawn, hostileVotes/votes - drawnHostile/drawn}
	w.t.Logf("%.2f%% of votes, hostile share %+.2f points, %.1f%% of queries repeated", 100*result.votes, 100*result.bias, 100*result.repeats)
	return result
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func unchanged([]*node) {}

// Connections that are already open give 98.6%. Asking only once would give 98.3%.
func TestLossCostsFewVotesAndGivesAttackersLittle(t *testing.T) {
	got := newInternet(t, 300*time.Millisecond, 0.01).vote(2000, testTimeout, unchanged)
	if got.votes < 0.986 || got.bias > 0.003 {
		t.Errorf("%+v", got)
	}
}

func TestALongerTimeoutOutlastsHeavyLoss(t *testing.T) {
	got := newInternet(t, 300*time.Millisecond, 0.1).vote(1000, time.Second, unchanged)
	if got.votes < 0.986 || got.bias > 0.003 {
		t.Errorf("%+v", got)
	}
}

// Heavy loss looks like a split, in which the peers that are left must be asked again.
func TestARoundThatStaysMostlySilentIsAskedAgainOnlyOnce(t *testing.T) {
	for _, timeout := range []time.Duration{700 * time.Millisecond, MaxTimeout} {
		for _, w := range []*internet{newInternet(t, 300*time.Millisecond, 0.7), newInternet(t, time.Minute, 0.01)} {
			if got := w.vote(200, timeout, unchanged); got.repeats > 1 {
				t.Errorf("at a timeout of %v: %+v", timeout, got)
			}
		}
	}
}

func TestACallerWhoseLinkIsFullAsksNoHarder(t *testing.T) {
	usual := newInternet(t, 300*time.Millisecond, 0.01).vote(200, MaxTimeout, unchanged)
	for _, w := range []*internet{newInternet(t, 300*time.Millisecond, 0.6), newInternet(t, 5*time.Second, 0.01)} {
		if got := w.vote(200, MaxTimeout, func([]*node) { w.caller.uplink.shortAt = w.now + MaxTimeout }); got.repeats > max(usual.repeats, 0.05) {
			t.Errorf("%+v, and usually %+v", got, usual)
		}
	}
}

func TestAVoidCookieCostsARoundTripAndNoVote(t *testing.T) {
	for name, change := range map[string]func(*internet, []*node){
		"the peers restart": func(_ *internet, round []*node) {
			for _, peer := range round {
				peer.restart()
			}
		},
		"the caller's router maps it anew": func(w *internet, _ []*node) {
			delete(w.nodes, w.caller.host)
			w.caller.host.Port++
			w.nodes[w.caller.host] = w.caller
		},
	} {
		w := newInternet(t, 300*time.Millisecond, 0)
		if got := w.vote(100, 2*300*time.Millisecond+1, func(round []*node) { change(w, round) }); got.votes != 1 {
			t.Errorf("when %s: %+v", name, got)
		}
	}
}

func TestAPollEndsWithItsLastReplyAndTellsOfEachOnlyIfEager(t *testing.T) {
	for eager, want := range map[bool]int{false: 1, true: 3} {
		w := newInternet(t, 300*time.Millisecond, 0)
		began, changes, ended := w.now, 0, time.Duration(0)
		p := w.caller.poll(Request{Peers: w.caller.sampled(w.peers[999], w.peers[0], w.peers[501]), Timeout: time.Second, Eager: eager, Changed: func() {
			changes++
			ended = w.now
		}})
		w.finish()
		if changes != want || ended-began != 300*time.Millisecond || p.Settled[0] != 1 {
			t.Errorf("%d changes, the last after %v; settled %v", changes, ended-began, p.Settled)
		}
	}
}

func TestOpenPollsAreBoundedAndLeaveNothingBehind(t *testing.T) {
	w := newWorld(t)
	caller := w.start(public(0))
	request := Request{Peers: caller.sampled(w.start(public(1))), Places: maxPlaces, Timeout: time.Second, Changed: func() {}}
	first, _ := caller.Start(w.now, request)
	if _, err := caller.Start(w.now, request); !errors.Is(err, ErrBusy) {
		t.Errorf("got %v", err)
	}
	caller.Cancel(w.now, first)
	w.finish()
	caller.fits(w.now+AbandonedTime, 0)
	if *caller.asked != (unsettled{}) || len(caller.open)+caller.places != 0 || first.Done() || caller.Counters.Dropped != 1 {
		t.Errorf("once cancelled the poll is held, or has counted a reply: %+v", caller.Counters)
	}
}

func TestAnApplicationAnswersEachQueryOnceAndInTime(t *testing.T) {
	w := newWorld(t)
	n, sent := w.start(public(0)), w.capture()
	n.Take(w.now)
	for i := range maxWaiting + 5 {
		w.now += time.Microsecond
		n.receive(n.queryFrom(public(1 + i)))
	}
	taken := n.Take(w.now)
	n.Answer(w.now, taken[mostTaken-1].ID+1, []byte("not yet taken"), false)
	n.Answer(w.now, taken[0].ID+maxWaiting, []byte("unknown"), false)
	n.Answer(w.now, taken[0].ID, []byte("yes"), false)
	n.Answer(w.now, taken[0].ID, []byte("again"), false)
	n.Answer(w.now, taken[1].ID, []byte("not sent"), true)
	if len(*sent) != 2 || n.Counters.ShedQueries != 5 {
		t.Fatalf("%d packets, %+v", len(*sent), n.Counters)
	}
	yes, declined := n.voteIn((*sent)[0]), n.voteIn((*sent)[1])
	if (*sent)[0].to != public(1) || string(yes.Data) != "yes" || declined.Flags != wire.Declined || len(declined.Data) != 0 {
		t.Errorf("sent %+v and %+v", yes, declined)
	}
	w.now += MaxTimeout + 1
	n.Answer(w.now, taken[2].ID, []byte("too late"), false)
	if stale := n.Take(w.now); len(stale) != 0 || len(*sent) != 2 || n.Counters.ShedQueries != maxWaiting+6-mostTaken {
		t.Errorf("%d stale queries, %d packets, %+v", len(stale), len(*sent), n.Counters)
	}
}

// voteThroughNewMappings has the caller's router map it anew in the midst of each poll, at the default timeout.
func voteThroughNewMappings(t *testing.T, slowest time.Duration) tally {
	w := newInternet(t, slowest, 0)
	w.vote(1, testTimeout, unchanged)
	return w.vote(20, 700*time.Millisecond, func([]*node) {
		w.after(fastestRoundTrip/2+1, func() {
			delete(w.nodes, w.caller.host)
			w.caller.host.Port++
			w.nodes[w.caller.host] = w.caller
		})
	})
}

func TestANewMappingInTheMidstOfAPollCostsNoVoteOfANearPeer(t *testing.T) {
	if got := voteThroughNewMappings(t, 180*time.Millisecond); got.votes != 1 {
		t.Errorf("%+v", got)
	}
}

// The silence is noticed after one round trip, and two more must follow.
func TestANewMappingInTheMidstOfAPollCostsTheVotesOfFarPeers(t *testing.T) {
	got := voteThroughNewMappings(t, 300*time.Millisecond)
	if got.votes < 0.55 {
		t.Errorf("%+v", got)
	}
	knownbug.Shows(t, "new-mapping-costs-a-round", got.votes < 1, "%.0f%% of the votes come", 100*got.votes)
}

// No reply comes before its round trip ends, and attackers are nearest. So only a tally against the round's size is safe.
func TestAShortTimeoutGivesAttackersMoreOfTheVotesButNoMoreOfTheRound(t *testing.T) {
	got := newInternet(t, 300*time.Millisecond, 0.1).behindPoorLink(225*time.Millisecond).vote(100, testTimeout, unchanged)
	if got.bias < 0.05 || got.hostile > 0.11 {
		t.Errorf("%+v", got)
	}
}

// behindPoorLink adds a delay to each packet.
func (w *internet) behindPoorLink(delay time.Duration) *internet {
	carry := w.carry
	w.carry = func(d datagram) { w.after(delay, func() { carry(d) }) }
	return w
}

// Most of each round is silent when the first repeat is due.
func TestACallerOnAPoorLinkGetsItsVotesIfItWaitsLongEnough(t *testing.T) {
	for timeout, least := range map[time.Duration]float64{2 * time.Second: 0.96, MaxTimeout: 0.98} {
		w := newInternet(t, 300*time.Millisecond, 0.1).behindPoorLink(250 * time.Millisecond)
		if got := w.vote(300, timeout, unchanged); got.votes < least || got.bias > 0.005 {
			t.Errorf("at a timeout of %v: %+v", timeout, got)
		}
	}
}

func TestPollsThatEndBeforeTheirRepliesCanComeAreBounded(t *testing.T) {
	const callers, beat = 240, 10 * time.Millisecond
	for name, timeout := range map[string]time.Duration{"timed out": beat, "cancelled": time.Second} {
		w := newInternet(t, 300*time.Millisecond, 0)
		request := Request{Peers: w.caller.sampled(w.peers[:20]...), Places: 20, Timeout: timeout, Changed: func() {}}
		sent := w.capture()
		for end := w.now + longestPatience - 2*GatherTime; w.now < end; {
			var open []*Poll
			for range callers {
				if p, err := w.caller.Start(w.now, request); err == nil {
					open = append(open, p)
				}
			}
			w.now += beat
			w.caller.Advance(w.now)
			for _, p := range open {
				w.caller.Cancel(w.now, p)
			}
		}
		if len(*sent) > maxPlaces || len(*sent) < maxPlaces-20 {
			t.Errorf("%s: %d queries were sent within a round trip", name, len(*sent))
		}
		if err := w.caller.HasRoom(w.now+longestPatience, Request{Places: maxPlaces, Timeout: beat}); err != nil {
			t.Errorf("%s: a round trip later: %v", name, err)
		}
	}
}

// A split silences most of a round until the node notices it, and the peers that are left still lose packets.
func TestOneLostPacketCostsNoVoteHoweverManyPeersAreSilent(t *testing.T) {
	for _, reachable := range []int{1, 5, 9, 20} {
		w := newInternet(t, 300*time.Millisecond, 0)
		carry, dropped := w.carry, map[wire.Nonce]bool{}
		w.carry = func(d datagram) {
			switch nonce := parse(t, d).Nonce; {
			case d.from == w.caller.host && peerNumber(d.to) < (20-reachable)*internetPeers/20:
			case !dropped[nonce] && w.random.IntN(2) == 0:
				dropped[nonce] = true
			default:
				carry(d)
			}
		}
		if got := w.vote(50, 700*time.Millisecond, unchanged); got.votes != float64(reachable)/20 {
			t.Errorf("with %d of 20 in reach: %+v", reachable, got)
		}
	}
}

// A split silences most of a reading too. But a queue would delay all of it.
func TestARepeatIsAnsweredUnlessTheWholeReadingWasLate(t *testing.T) {
	for prompt, want := range map[int]int{0: 1, 1: 2, Witnesses/2 - 1: 2} {
		w := newWorld(t)
		n, sent := w.start(public(0)), w.capture()
		reading := &volley{sent: w.now, answers: prompt}
		for i := range reading.took {
			reading.took[i] = Never
		}
		n.uplink.gauge.usual, n.uplink.gauge.open = 300*time.Millisecond, reading
		if w.now += time.Second; !n.uplink.gauge.finish(w.now, false) {
			t.Fatal("the reading is not high")
		}
		query := n.queryFrom(public(1))
		n.receive(query)
		w.now += longestPatience
		if n.receive(query); len(*sent) != want {
			t.Errorf("with %d prompt pings it replies %d times, want %d", prompt, len(*sent), want)
		}
	}
}
