package poll

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// The node can't see the queue in its modem, so it pings peers that its sampler has drawn. It
// believes only what half or more of them show. A tenth of the prefixes are seven of twelve once in 20,000.

const (
	// Witnesses is how many peers are pinged together.
	Witnesses = 12
	majority  = Witnesses/2 + 1
	// scatter is how far two witnesses differ by when they and the node happen to read their packets.
	scatter = 70 * time.Millisecond
)

// volley is a ping to each witness, all sent at once.
type volley struct {
	sent time.Duration
	// took has the round trips, or Never, and answers counts the former.
	took    [Witnesses]time.Duration
	answers int
}

func sendVolley(now time.Duration, config *Config, witnesses []prefix.Host, patience time.Duration) *volley {
	v := &volley{sent: now}
	for i, witness := range witnesses {
		v.took[i] = Never
		config.Ping(now, witness, patience, func(took time.Duration) { v.took[i], v.answers = took, v.answers+1 })
	}
	return v
}

// until returns how long so many answers took, or Never.
func (v *volley) until(answers int) time.Duration {
	sorted := v.took
	slices.Sort(sorted[:])
	return sorted[answers-1]
}

func (v *volley) median() time.Duration { return v.until(Witnesses / 2) }

// behind returns how much longer it took than another volley to the same witnesses, if a majority of them agree on that.
func (v *volley) behind(other *volley) (by time.Duration, agreed bool) {
	var gaps []time.Duration
	for i, took := range v.took {
		if took != Never && other.took[i] != Never {
			gaps = append(gaps, took-other.took[i])
		}
	}
	if len(gaps) < majority {
		return 0, false
	}
	slices.Sort(gaps)
	median := gaps[len(gaps)/2]
	gaps = slices.DeleteFunc(gaps, func(gap time.Duration) bool { return (gap - median).Abs() > scatter })
	for _, gap := range gaps {
		by += gap / time.Duration(len(gaps))
	}
	return by, len(gaps) >= majority
}

// gained reports whether it was quicker than an earlier one by so much. A delay that fell by more than the time between them was no queue.
func (v *volley) gained(earlier *volley, least time.Duration) bool {
	by, agreed := earlier.behind(v)
	return agreed && by >= least && by < v.sent-earlier.sent+scatter
}
