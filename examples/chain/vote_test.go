package main

import (
	"context"
	"iter"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/finality"
)

// scripted is a sampler whose polls have these results.
type scripted struct {
	sampler
	events  []peersample.PollEvent
	standby bool
	expiry  time.Duration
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

func (s *scripted) SetStandby(_ context.Context, on bool, expiry time.Duration) error {
	s.standby, s.expiry = on, expiry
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

// pacedPolls gives four empty polls a second, and then stalls.
type pacedPolls struct {
	scripted
	count int
}

func (p *pacedPolls) Polls(ctx context.Context, _ peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error] {
	return func(yield func(peersample.PollEvent, error) bool) {
		for i := 0; i < p.count && ctx.Err() == nil && yield(peersample.PollEvent{}, nil); i++ {
			time.Sleep(peersample.DefaultInterval)
		}
		<-ctx.Done()
	}
}

func TestAHaltIsLoggedEachMinuteWithWhatItWaitsFor(t *testing.T) {
	for polls, awaited := range map[int]string{1000: "3 signers to agree", 10: "the sampler", 0: "the sampler"} {
		v := openValidator(t)
		_, err := v.ledger.Propose(time.Now(), nil)
		must(t, err)
		v.sampler = &pacedPolls{count: polls}
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute+time.Second/2)
			defer cancel()
			go v.reportHalts(ctx) //nolint:errcheck // it ends with ctx
			must(t, v.vote(ctx))
		})
		if strings.Count(v.logged.String(), awaited) != 3 {
			t.Errorf("three minutes with %d polls have logged:\n%s", polls, v.logged)
		}
	}
}

func TestAValidatorStaysOffStandbyOnlyByALease(t *testing.T) {
	v, node := openValidator(t), &scripted{events: make([]peersample.PollEvent, 1)}
	v.sampler = node
	if must(t, v.vote(t.Context())); node.standby || node.expiry == 0 {
		t.Errorf("standby is %t, for %v", node.standby, node.expiry)
	}
}
