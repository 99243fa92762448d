package judge

import (
	"testing"

	"github.com/tessellate/peersample/audit/record"
)

func TestAQueryMayBeAskedBeforeItsCallReturnsButNotAfterTheNextHas(t *testing.T) {
	poll := func(at float64) record.Event {
		return record.Event{T: at + 0.1, Kind: record.Poll, Query: "b", Call: &record.Call{Asked: at, Answer: record.Answer{Votes: make([]record.Vote, 1)}}}
	}
	set := func(at float64, query string) record.Event {
		return record.Event{T: at, Kind: record.Ask, Query: query}
	}
	n := new(node)
	for _, e := range []record.Event{set(1, "a"), poll(2), poll(3), set(4, "b"), poll(5), set(6, "c"), poll(7)} {
		n.events = append(n.events, &e)
	}
	if v := (&run{nodes: []*node{n}}).queriesChange(); v.Failures != 1 || v.first < 7 {
		t.Errorf("only the last poll is wrong: %v", v)
	}
}
