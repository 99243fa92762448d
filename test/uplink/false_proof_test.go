package uplink

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/test/harness"
)

// wantNoneShed wants the node to shed no query in the time to come.
func wantNoneShed(p *harness.Puppets, span time.Duration) {
	p.T.Helper()
	before := p.Status().Counters.Polling.ShedQueries
	time.Sleep(span)
	if shed := p.Status().Counters.Polling.ShedQueries - before; shed > 0 {
		p.T.Errorf("it sheds %d queries, on seed %d", shed, *harness.PuppetSeed)
	}
}

// lose has the link lose a share of the round trips.
func lose(p *harness.Puppets, share float64) {
	p.Locked(func() { p.Uplink = func(int) (time.Duration, bool) { return 0, p.Random.Float64() < share } })
}

// lieWithATenth has a tenth of the peers take so long over the two pings of each trial.
func lieWithATenth(p *harness.Puppets, first, second time.Duration) {
	last := map[prefix.Host]time.Time{}
	p.Locked(func() {
		p.PingLag = func(at prefix.Host) time.Duration {
			if at.Lo>>16%10 != 1 {
				return 0
			}
			isSecond := p.Now.Sub(last[at]) < 100*time.Millisecond
			if last[at] = p.Now; isSecond {
				return second
			}
			return first
		}
	})
}

func TestALinkWithRoomIsNotFullBecauseOfHeavyLoss(t *testing.T) {
	for name, lag := range map[string]time.Duration{"among honest peers": 0, "among liars": time.Hour} {
		t.Run(name, func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				voteFrom(p, 0)
				lieWithATenth(p, 0, lag)
				lose(p, 0.64) // 40% each way
				wantNoneShed(p, 30*time.Second)
				lose(p, 0.36)
				wantNoneShed(p, 90*time.Second)
				lose(p, 0.85)
				wantNoneShed(p, 30*time.Second)
			})
		})
	}
}

func TestALinkWithRoomIsNotFullBecauseOfFrequentOutages(t *testing.T) {
	for _, oneWay := range []bool{false, true} {
		t.Run(fmt.Sprint("one way: ", oneWay), func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				voteFrom(p, 0)
				var fail func()
				lost := false
				fail = func() {
					lost, p.Down = true, !oneWay
					p.After(400*time.Millisecond, func() { lost, p.Down = false, false })
					p.After(time.Duration(1400+p.Random.IntN(1000))*time.Millisecond, fail)
				}
				p.Locked(func() {
					p.Uplink = func(int) (time.Duration, bool) { return 0, lost }
					fail()
				})
				wantNoneShed(p, 2*time.Minute)
			})
		})
	}
}

func TestALinkThatIsSlowIsNotFullWhateverATenthOfThePeersDo(t *testing.T) {
	const added = 800 * time.Millisecond
	for _, s := range []swing{{added, 12 * time.Second, 18 * time.Second}, {added, time.Hour, time.Hour}, {2 * time.Second, 5 * time.Second, 9 * time.Second}} {
		for name, lags := range map[string][2]time.Duration{"silent": {time.Hour, time.Hour}, "late with the second ping": {0, 200 * time.Millisecond}} {
			t.Run(fmt.Sprint(s, ", ", name), func(t *testing.T) {
				harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
					voteFrom(p, 0)
					lieWithATenth(p, lags[0], lags[1])
					swingBy(p, s)
					wantNoneShed(p, 2*time.Minute)
				})
			})
		}
	}
}

func TestALinkThatIsSlowIsNotFullBecauseATenthOfThePeersFallSilent(t *testing.T) {
	harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
		voteFrom(p, 0)
		p.Locked(func() {
			p.Lag = func(at prefix.Host) time.Duration {
				if at.Lo>>16%10 == 1 && p.Distance > 0 {
					return time.Hour
				}
				return 0
			}
		})
		swingBy(p, swing{800 * time.Millisecond, 12 * time.Second, 18 * time.Second})
		wantNoneShed(p, 2*time.Minute)
	})
}

// The replies take under half of the link.
func TestALinkThatIsBusyIsNotFullBecauseItsDelayVaries(t *testing.T) {
	for _, megabits := range []float64{2.5, 4, 100} {
		t.Run(fmt.Sprint(megabits, " Mbit"), func(t *testing.T) {
			harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
				behind(p, &modem{bitsPerSecond: megabits * 1e6, queue: time.Second})
				time.Sleep(10 * time.Second)
				swingBy(p, wideSwing)
				wantVotes(p, time.Minute)
			})
		})
	}
}

func TestALinkThatIsTooThinIsFoundFullWhateverATenthOfThePeersDo(t *testing.T) {
	harness.AmongPuppets(t, 300, func(t *testing.T, p *harness.Puppets) {
		lieWithATenth(p, time.Hour, 0)
		behind(p, &modem{bitsPerSecond: 0.65e6, queue: time.Second})
		time.Sleep(30 * time.Second)
		const fits = 0.65
		if used := p.ShareIn(time.Minute) / fits; used < 0.7 {
			t.Errorf("%.0f%% of the votes that fit come in time", 100*used)
		}
	})
}
