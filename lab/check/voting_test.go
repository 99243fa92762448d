package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/lab/check/voting"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
	"github.com/tessellate/peersample/lab/snowball"
)

// votedOn judges two hosts of one node each, to which a question is put every 10 s for two minutes.
func votedOn(t *testing.T, play func(host int, v *voting.Tally, r *Recorder)) *Summary {
	w := flatWorld(50, 2*time.Minute)
	var parts []*Part
	for host := range 2 {
		j, v := New(w), voting.New(10*time.Second)
		r := j.Node(40 + host)
		r.Up(0, FirstStart)
		play(host, v, r)
		part := j.Part(0, w.Duration, HostInfo{Index: host, Count: 2})
		part.Voting = v.Clone()
		part, err := decodePart(part.File())
		if err != nil {
			t.Fatal(err)
		}
		parts = append(parts, part)
	}
	s, err := Summarize(w, parts...)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestAgreementIsJudgedAcrossHosts(t *testing.T) {
	for want, decisions := range map[Outcome][2]struct {
		question int
		colour   snowball.Colour
	}{
		Held:      {{3, snowball.Red}, {3, snowball.Red}},
		Broken:    {{3, snowball.Red}, {3, snowball.Blue}},
		NotJudged: {{3, snowball.Red}, {4, snowball.Blue}},
	} {
		s := votedOn(t, func(host int, v *voting.Tally, r *Recorder) {
			r.Decide(v, time.Minute, decisions[host].question, decisions[host].colour)
		})
		got := s.Verdicts[len(s.Verdicts)-1]
		failed := strings.Contains(strings.Join(got.Lines(), ""), "finalised red on question 3")
		if got.Promise != "agreement" || got.Outcome != want || failed != (want == Broken) {
			t.Errorf("want %s, got %+v", want, got)
		}
	}
}

func TestUndecidedQuestionsAndMissingVotesCount(t *testing.T) {
	s := votedOn(t, func(host int, v *voting.Tally, r *Recorder) {
		for _, vote := range [][2]bool{{true, true}, {false, true}, {false, false}, {false, false}} {
			peer := r.judge.world.Nodes[0].Host
			if vote[0] {
				peer = r.judge.world.Fakes[0]
			}
			r.Vote(v, time.Minute, peer, vote[1])
		}
		// Questions 6 to 9 are timed, and one node leaves the last undecided.
		for question := range 10 - host {
			r.Decide(v, time.Duration(question)*v.Every+4*time.Second, question, snowball.Red)
		}
	})
	row := s.Voting[0]
	if row.InTime != 0.5 || row.HostileSampled != 0.25 || row.HostileCounted != 0.5 {
		t.Errorf("got %+v", row)
	}
	if got := row.Agreed.String() + "; " + row.Contested.String(); got != "4.2s, 4.2s (0 of 4 undecided); 4.2s, never (1 of 4 undecided)" {
		t.Errorf("got %s", got)
	}
}

func TestTheNodesThatGetAndGiveTheFewestVotesAreNamed(t *testing.T) {
	var w *World
	s := votedOn(t, func(host int, v *voting.Tally, r *Recorder) {
		w = r.judge.world
		for i := range 1000 {
			r.Vote(v, Grace, w.Nodes[45].Host, true)
			r.Vote(v, Grace, w.Nodes[46].Host, host == 0 || i >= 100)
			// Neither attackers nor nodes that are starting count, and one query tells nothing.
			r.Vote(v, Grace, w.Fakes[0], false)
			r.Vote(v, Grace/2, w.Nodes[47].Host, false)
		}
		if host == 0 {
			r.Vote(v, Grace, w.Nodes[48].Host, false)
		}
	})
	got, gave := s.Voting[0].LeastGot, s.Voting[0].LeastGiven
	if got.InTime != 0.95 || !strings.HasPrefix(got.Node, w.Nodes[41].Host.String()) ||
		gave.InTime != 0.9 || !strings.HasPrefix(gave.Node, w.Nodes[46].Host.String()) {
		t.Error(printed(s))
	}
}

func TestADaemonWithoutAnApplicationIsCountedInRoundsAndNotJudged(t *testing.T) {
	w, p := plannedWorld(t, "voting-idle", scenario.Overrides{Nodes: 50}, 1)
	idle := slices.IndexFunc(p.Nodes, func(n plan.Node) bool { return n.NoClient })
	j, v := New(w), voting.New(10*time.Second)
	j.Node(idle).Up(0, FirstStart)
	j.Node(0).Vote(v, time.Minute, p.Nodes[idle].Addr, false)
	j.Node(0).Vote(v, time.Minute, p.Nodes[1].Addr, true)
	part := j.Part(0, w.Duration, HostInfo{})
	part.Voting = v
	if s := summarize(t, w, part); s.NodesJudged != 0 || s.Voting[0].NoClientSampled != 0.5 {
		t.Error(printed(s))
	}
}
