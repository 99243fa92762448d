package poll

import (
	"bytes"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// Neither delay nor loss says that the node's own replies fill its link. A trial does, and costs no reply. The node
// gathers its replies for a moment and sends them together, between two pings to each of its witnesses. A link with
// room carries the second ping as it did the first, however far or lossy it is. On a full link the second
// is lost, or waits about as long as the replies were gathered for.
//
// Chance favours either ping alike, and a peer that is silent has no say. One that lies has one pair's.

const (
	// trialTime is how long replies are gathered for, or mostGathered are. That is more than the quotas let in meanwhile.
	trialTime, mostGathered = 7 * GatherTime, 8192
	// A ping fares worse than its pair if it is answered apartTime later, or never. Both ends' reading
	// and the node's own spacing of its packets part them by less.
	apartTime = trialTime * 3 / 5
	// pairTime is longer than a ping is waited for.
	pairTime = 5 * time.Second

	// Each pair adds to the score, by how its second ping has fared.
	faredWorse, faredAlike, faredBetter = 2, -1, -4
	// The link is full from when the score reaches provingScore, which takes two trials, until it is back
	// at zero. Meanwhile it is at most keptScore, so that one trial can show that there is room again.
	provingScore, keptScore = 3 * Witnesses, 2 * Witnesses / 3
	// A proof ends no sooner than verdictTime after a trial began, since the nearest peers may be liars.
	verdictTime = 1500 * time.Millisecond
	// Each point under zero puts the next trial off by alertPause, down to leastScore.
	leastScore = -16
	// A score is forgotten after scoreTime without a trial.
	scoreTime = 15 * time.Second
)

// trial finds out whether the node's replies fill its link.
type trial struct {
	full  bool
	score int
	// began is when the last trial did, which is gathering until its replies have been sent.
	began     time.Duration
	gathering bool
	gathered  []letter
	// heard is when a first ping was last answered.
	heard time.Duration
	// pairs are those that have yet to be scored.
	pairs []*pair
}

type letter struct {
	from, to prefix.Host
	packet   []byte
}

// pair has when the two pings to a witness were sent, and when each was answered, or Never.
type pair struct{ sent, first, second time.Duration }

// pause is how long the score puts off the next trial.
func (t *trial) pause() time.Duration { return time.Duration(-t.score) * alertPause }

// begin starts to gather.
func (t *trial) begin(now time.Duration) {
	if now-t.began > scoreTime && !t.full {
		t.score = 0
	}
	t.began, t.gathering = now, true
}

// gather keeps a reply if a trial wants it.
func (t *trial) gather(from, to prefix.Host, packet []byte) (kept bool) {
	if kept = t.gathering && len(t.gathered) < mostGathered; kept {
		t.gathered = append(t.gathered, letter{from, to, bytes.Clone(packet)})
	}
	return kept
}

// delayed reports whether the last trial or the one just before it may have delayed a reply of that time.
func (t *trial) delayed(at time.Duration) bool {
	return t.began-alertPause <= at && at < t.began+trialTime
}

// due returns when the gathered replies must leave, or Never.
func (t *trial) due() time.Duration {
	if !t.gathering {
		return Never
	}
	return t.began + trialTime
}

// send lets the gathered replies go, between the pings.
func (t *trial) send(now time.Duration, config *Config) {
	witnesses := config.Witnesses(Witnesses)
	pairs := make([]*pair, len(witnesses))
	for i, witness := range witnesses {
		pairs[i] = &pair{now, Never, Never}
		config.Ping(now, witness, func(took time.Duration) { pairs[i].first, t.heard = now+took, now+took })
	}
	for _, l := range t.gathered {
		config.Outbox.Send(l.from, l.to, l.packet)
	}
	for i, witness := range witnesses {
		config.Ping(now, witness, func(took time.Duration) { pairs[i].second = now + took })
	}
	t.gathering, t.gathered, t.pairs = false, nil, append(t.pairs, pairs...)
}

// judge scores the pairs whose outcome is known.
func (t *trial) judge(now time.Duration) {
	t.pairs = slices.DeleteFunc(t.pairs, func(p *pair) bool {
		switch early, late := min(p.first, p.second), max(p.first, p.second); {
		case early == Never:
			return now-p.sent > pairTime
		case late-early < apartTime:
			t.add(faredAlike)
		case now-early < apartTime:
			return false
		case early == p.first:
			t.add(faredWorse)
		default:
			t.add(faredBetter)
		}
		return true
	})
	t.full = t.full && (t.score > 0 || now-t.began < verdictTime)
}

func (t *trial) add(points int) {
	t.score = max(t.score+points, leastScore)
	if t.full = t.full || t.score >= provingScore; t.full {
		t.score = min(t.score, keptScore)
	}
}

// acquit ends the proof. One more trial can renew it.
func (t *trial) acquit() {
	if t.full {
		t.full, t.score = false, provingScore/2
	}
}
