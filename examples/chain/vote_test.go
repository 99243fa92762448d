package main

import (
	"context"
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/finality"
)

// scripted is a sampler whose polls have these results.
type scripted struct {
	sampler
	events  []peersample.PollEvent
	standby bool
}

func (s *scripted) Polls(context.Context, peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error] {
	return func(yield func(peersample.PollEvent, error) bool) {
		for _, event := range s.events {
			if !yield(event, nil) {
				return
			}
		}
	}
}

func (s *scripted) SetStandby(_ context.Context, on bool, _ time.Duration) error {
	s.standby = on
	return nil
}

func TestAValidatorIsOnStandbyOnlyWhileMostOfItsPeersAreAhead(t *testing.T) {
	dirs := fourDirs(t)
	ahead, v := openAll(t, fileOf(t, output(t, "key", dirs...)), dirs...), openValidator(t)
	extend(t, ahead...)
	reply, _ := ahead[0].ledger.Answer(v.ledger.Query())
	polls := func(count, peers int) []peersample.PollEvent {
		votes := slices.Repeat([]peersample.Vote{{Reply: reply}}, peers)
		return slices.Repeat([]peersample.PollEvent{{PollResult: peersample.PollResult{Votes: votes}}}, count)
	}
	const half = finality.PollSize / 2
	for name, c := range map[string]scripted{
		"most, for long":      {events: polls(syncPolls, half+1), standby: true},
		"most, briefly":       {events: polls(syncPolls-1, half+1)},
		"half":                {events: polls(syncPolls, half)},
		"most, and then none": {events: append(polls(syncPolls, half+1), peersample.PollEvent{Refusal: peersample.ErrTooFewPeers})},
	} {
		node := &scripted{events: c.events, standby: !c.standby}
		v.sampler = node
		if must(t, v.vote(t.Context())); node.standby != c.standby {
			t.Errorf("%s: standby is %t", name, node.standby)
		}
	}
}

func TestAHaltIsLoggedEachMinuteWithWhatItWaitsFor(t *testing.T) {
	v := openValidator(t)
	_, err := v.ledger.Propose(time.Now(), nil)
	must(t, err)
	v.sampler = &scripted{events: make([]peersample.PollEvent, 3*haltPolls+1)}
	if must(t, v.vote(t.Context())); strings.Count(v.logged.String(), "3 signers to agree") != 3 {
		t.Errorf("three minutes have logged:\n%s", v.logged)
	}
}
