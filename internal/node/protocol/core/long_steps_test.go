package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// burden is a siege on a host that may be too slow. The victim is then at work all the time, and its steps are far apart.
type burden struct {
	*siege
	client Client
	// mean is that of a step's length, or zero on an idle host. If they vary, one may last up to 12 s.
	mean   time.Duration
	varies bool
	// stepped is when the last one ended.
	stepped Instant
	got     share
}

func newBurden(t *testing.T, seed uint64) *burden {
	b := &burden{siege: newSiege(t, []int{300, 1000, 3000}[seed%3], seed), varies: seed%2 == 0}
	b.loss = 0.02
	b.honest = func(int, *wire.Packet, *wire.Packet) time.Duration { return Step * time.Duration(b.random.IntN(4)) }
	return b
}

// ask lets a quarter of a second pass, and reports whether the victim has dealt a round.
func (b *burden) ask() bool {
	before := b.advanced
	if b.step(); b.advanced != before {
		length := b.mean
		if b.varies && b.mean > 0 {
			length = min(time.Second+time.Duration(b.random.ExpFloat64()*float64(b.mean-time.Second)), 12*time.Second)
		}
		b.victim.SetLate(length / 4)
		b.stepped, b.advanced = b.now, b.now+max(length.Truncate(Step)-b.victim.Pause(), 0)
	}
	b.victim.Awake(b.now)
	round, err := b.victim.Sample(b.now, Request{Count: 20, Client: &b.client}, nil)
	b.got.add(round.Peers, b.isHostile)
	return err == nil
}

func (b *burden) await(what string, limit time.Duration) {
	b.t.Helper()
	for began := b.now; !b.ask(); {
		if b.now-began > limit {
			b.t.Fatalf("with steps of %v it does not serve %v after %s: %s", b.mean, limit, what, b.describe())
		}
	}
}

// measure returns the share of a minute's rounds that were dealt, and the packets that were sent in it.
func (b *burden) measure() (dealt, sent float64) {
	before := b.victim.x.Counters.Sent
	for range time.Minute / Step {
		if b.ask() {
			dealt += float64(Step) / float64(time.Minute)
		}
	}
	return dealt, float64(b.victim.x.Counters.Sent - before)
}

func TestNodeWithLongStepsStartsServesStopsAndHealsForLittleMoreWork(t *testing.T) {
	t.Parallel()
	onSeeds(t, "", 18, func(t *testing.T, seed uint64) {
		b := newBurden(t, seed)
		load := 2*time.Second + Step*time.Duration(b.random.IntN(13))
		b.mean = load
		b.join(Config{})
		b.await("its start", 2*time.Minute)
		// Two long steps in a row leave it no recent tries, so it refuses for a while. But it keeps its proof.
		dealt, loaded := b.measure()
		if dealt < 0.6 || !b.victim.gate.Open() {
			t.Errorf("with steps of %v it deals %.0f%% of its rounds: %s", load, 100*dealt, b.describe())
		}

		b.blocked = b.prefixes * 45 / 100
		for cut := b.now; b.now-cut < 45*time.Second; {
			// A stream's rounds are dealt up to 3 s early. The word can change only at a step.
			if served := b.ask(); served && b.now-cut > 17*time.Second || b.stepped > cut+20*time.Second && !b.victim.cutOff() {
				t.Fatalf("with steps of %v, %v into a split: %s", load, b.now-cut, b.describe())
			}
		}
		b.blocked = 0
		b.await("a heal", 2*time.Minute)

		b.mean = 0
		b.measure()
		if dealt, idle := b.measure(); dealt < 0.999 || loaded > 1.3*idle {
			t.Errorf("a minute after steps of %v it deals %.0f%% of its rounds, and sends %.0f packets, for %.0f then", load, 100*dealt, idle, loaded)
		}
		b.got.wantAtMost(t, 12.5)
	})
}

// The step after such a one comes at once, since it is overdue.
func TestChallengesThatLeaveLateAreNeitherRepeatedNorLost(t *testing.T) {
	t.Parallel()
	onSeeds(t, "", 6, func(t *testing.T, seed uint64) {
		b := newBurden(t, seed)
		b.join(Config{})
		b.await("its start", time.Minute)
		b.measure()
		late, before := SendTime+Step*time.Duration(1+2*(seed%6)), b.victim.x.Counters
		for began := b.now; b.now-began < time.Minute; {
			for b.step(); b.advanced != b.now || b.victim.asked != b.now; {
				b.step()
			}
			b.pause(late)
			if b.victim.SentLate(b.now); !b.serving() {
				t.Fatalf("its challenges leave %v late, and it refuses: %s", late, b.describe())
			}
		}
		after := b.victim.x.Counters
		if sent, seated := after.Challenges-before.Challenges, after.Seatings-before.Seatings; 4*sent > 5*seated {
			t.Errorf("its challenges leave %v late, and it sends %d for %d seats", late, sent, seated)
		}
	})
}
