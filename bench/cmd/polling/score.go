//go:build linux

package main

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/bench/internal/world"
	"github.com/tessellate/peersample/lab/snowball"
)

const quorum, streakToDecide = snowball.Quorum, snowball.Streak

// score is what a client made of its rounds. Shares are in percent.
type score struct {
	// connected is of live peers. inTime is of all votes, those of lost rounds too.
	connected, inTime float64
	// ofLive is inTime without the peers that had left, whose number differs between clients by luck.
	ofLive                         float64
	hostileSampled, hostileCounted float64
	// finality is the mean time to decide when all agree, and opposed the same when attackers vote against.
	finality, opposed finality
}

func (o *options) score(rounds [][]ballot, deadline time.Duration) (s score) {
	var sampled, live, connected, hostile, counted, hostileCounted float64
	all, honest := make([][]time.Duration, len(rounds)), make([][]time.Duration, len(rounds))
	for i, round := range rounds {
		for _, b := range round {
			_, gone := o.fate(b.Addr.Addr())
			attacker, inTime := world.Hostile(b.Addr.Addr()), b.Took > 0 && b.Took <= deadline
			sampled, live, connected, hostile = sampled+1, live+one(!gone), connected+one(b.Connected), hostile+one(attacker)
			if !inTime {
				continue
			}
			counted, hostileCounted, all[i] = counted+1, hostileCounted+one(attacker), append(all[i], b.Took)
			if !attacker {
				honest[i] = append(honest[i], b.Took)
			}
		}
	}
	return score{
		100 * connected / live, 100 * counted / float64(roundSize*len(rounds)),
		100 * counted / (float64(roundSize*len(rounds)) - (sampled - live)),
		100 * hostile / sampled, 100 * hostileCounted / counted, timeToFinality(all), timeToFinality(honest),
	}
}

func one(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// finality is in seconds, and infinite if no streak was long enough.
type finality float64

func (f finality) String() string {
	if math.IsInf(float64(f), 1) {
		return "never"
	}
	return fmt.Sprintf("%.1f s", float64(f))
}

// timeToFinality takes the times of each round's agreeing votes. It begins a decision at
// every round, and goes round the run's end, so that the slow ones count as well.
func timeToFinality(rounds [][]time.Duration) finality {
	var total time.Duration
	for first := range rounds {
		streak, polled := 0, 0
		var last []time.Duration
		for ; streak < streakToDecide; polled++ {
			if polled > 2*len(rounds) {
				return finality(math.Inf(1))
			}
			if last, streak = rounds[(first+polled)%len(rounds)], streak+1; len(last) < quorum {
				streak = 0
			}
		}
		total += time.Duration(polled-1)*roundEvery + slices.Sorted(slices.Values(last))[quorum-1]
	}
	return finality(total.Seconds() / float64(len(rounds)))
}

// check holds the adapter to the client whose connections were all open.
func check(adapter, open score) error {
	switch {
	case !(adapter.connected >= 99):
		return fmt.Errorf("%.2f%% of live peers were connected when due, not 99%%", adapter.connected)
	case !(adapter.inTime >= open.inTime-0.5):
		return fmt.Errorf("%.2f%% of votes came in time, and %.2f%% with all connections open", adapter.inTime, open.inTime)
	case !(adapter.hostileCounted <= open.hostileCounted+0.5):
		return fmt.Errorf("%.2f%% of the votes counted were hostile, and %.2f%% with all connections open", adapter.hostileCounted, open.hostileCounted)
	}
	return nil
}

// checkPolls holds polls to the same client, and to the hostile share of their own samples.
func checkPolls(polls, open score) error {
	// In points. The two lose packets independently, and luck is 2.5 standard deviations of their gap in a full run.
	const luck, mostBias = 0.3, 0.3
	switch {
	case !(polls.ofLive >= open.ofLive-luck):
		return fmt.Errorf("%.2f%% of live peers answered polls in time, and %.2f%% with all connections open", polls.ofLive, open.ofLive)
	case !(polls.hostileCounted <= polls.hostileSampled+mostBias):
		return fmt.Errorf("%.2f%% of the votes that polls counted were hostile, and %.2f%% of their samples", polls.hostileCounted, polls.hostileSampled)
	}
	return nil
}
