package snowman

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/examples/backing"
	"github.com/tessellate/peersample/examples/chain/block"
	"github.com/tessellate/peersample/internal/knownbug"
)

func rollOf(prefixes, calls int) (hosts []backing.Host) {
	for i := range prefixes {
		hosts = append(hosts, backing.Host{Range: peerOf(i).Prefix.Range, Calls: calls})
	}
	return hosts
}

func TestReplacedValidatorsThatComeBackWaitForThoseWhoReplacedThem(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	n := newNetwork(t, 1)
	old, next := n.newNodes(24), n.newNodes(24)
	all := slices.Concat(old, next)
	n.run(old, nil, near, time.Minute, n.hasNewBlock())
	n.run(all, nil, near, time.Minute, func(v *node) bool { return v.joiner.Joined() && !v.joiner.Stranger })
	for _, v := range old {
		v.restart()
		v.joiner.Await(v.Roll().Hosts())
	}
	n.run(next, nil, near, time.Minute, n.hasNewBlock())
	end := n.now + time.Minute
	n.run(old, nil, near, 2*time.Minute, func(*node) bool { return n.now >= end })
	for _, v := range old {
		if v.joiner.Joined() || v.joiner.Doubt() == "" {
			t.Fatalf("one has joined, or the doubt is %q", v.joiner.Doubt())
		}
	}
	n.run(all, nil, near, time.Minute, n.hasNewBlock())
}

func TestARestartAwaitsOnlyThoseWhoCouldMeetTheFloorAlone(t *testing.T) {
	for name, c := range map[string]struct {
		required, voters int
		roll             []backing.Host
		launch, waits    bool
	}{
		"half are silent":          {20, 23, rollOf(47, 1), false, true},
		"the operator knows":       {20, 23, rollOf(47, 1), true, false},
		"they fell silent earlier": {20, 23, rollOf(47, 2), false, false},
		"a fifth are silent":       {106, 106, rollOf(131, 1), false, false},
		"a low floor, and a few":   {9, 23, rollOf(37, 1), false, false},
	} {
		s, j := New(branch(a)), &Joiner{Launch: c.launch}
		j.Await(c.roll)
		if j.pollAmong(1, s, c.required, group{c.voters, a, 0, 0}); (s.Final() == 0) != c.waits || j.Joined() == c.waits || (j.Doubt() == ChainAway) != c.waits {
			t.Errorf("%s: height %d is final, and the doubt is %q", name, s.Final(), j.Doubt())
		}
	}
}

// absentee has heard the first known prefixes under a floor. After a time away it hears 23 under one of 20,
// of which later hold a final block more.
type absentee struct {
	known, later, floor int
	away                time.Duration
}

// finalisesFirst says whether it then finalises a block that nobody calls final. While away it has refused polls, or none.
func (c absentee) finalisesFirst(t *testing.T, refused bool) bool {
	s, j, now := New(branch()), new(Joiner), time.Unix(0, 0)
	poll := func(prefixes, later, required int, blocks ...*block.Block) {
		for number := range 2 * longPolls {
			poll := votes(PollSize, blocks...)
			for i := range poll {
				peer := (number*PollSize + i) % prefixes
				if poll[i].Peer = peerOf(peer); peer < later {
					poll[i].Final = 1
				}
			}
			j.Record(s, poll, required, now)
		}
	}
	if poll(c.known, 0, c.floor); !j.Joined() {
		t.Fatalf("%+v has not joined", c)
	}
	for back := now.Add(c.away); now.Before(back); now = now.Add(time.Second) {
		if refused {
			j.Record(s, nil, 20, now)
		}
	}
	poll(23, c.later, 20, a)
	s.Offer(a)
	s.Offer(a2)
	poll(23, c.later, 20, a, a2)
	return s.Final() == 2
}

// A pause, a machine's sleep and a cut all show as a time without votes.
func TestAValidatorThatWasAwayWithoutARestartIsAsCarefulAsAfterOne(t *testing.T) {
	for name, c := range map[string]struct {
		absentee
		finalises bool
	}{
		"it went early":             {absentee{27, 4, 20, time.Hour}, false},
		"it went last":              {absentee{47, 0, 20, time.Hour}, false},
		"it went last, and briefly": {absentee{47, 0, 20, absence}, false},
		"the floor has drifted":     {absentee{47, 0, 23, time.Hour}, false},
		"the floor was lowered":     {absentee{47, 0, 38, time.Hour}, true},
		"all were away":             {absentee{27, 0, 20, time.Hour}, true},
		"liars say that it went on": {absentee{27, 2, 20, time.Hour}, true},
	} {
		for _, refused := range []bool{false, true} {
			if c.finalisesFirst(t, refused) != c.finalises {
				t.Errorf("%s, with refused polls (%t): want it to finalise first to be %t", name, refused, c.finalises)
			}
		}
	}
}

// The 24 who replaced its crowd are all away, and may have finalised another block.
func TestAReplacedCrowdGoesOnIfNothingShowsItThatTheChainDid(t *testing.T) {
	for name, c := range map[string]absentee{
		"no block became final during the turnover": {27, 0, 20, time.Hour},
		"it was away for only two minutes":          {27, 4, 20, RollLasts},
		"the last to go were away for under 20 s":   {47, 0, 20, absence - time.Second},
	} {
		knownbug.Shows(t, "joiners-few-founders", c.finalisesFirst(t, false), "%s, and it is the first to finalise a block", name)
	}
}
