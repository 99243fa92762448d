package snowman

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/examples/backing"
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
