package peersample

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// wantNoneShed wants the node to shed no query in the time to come.
func (p *puppets) wantNoneShed(span time.Duration) {
	p.t.Helper()
	before := p.Status().Counters.Polling.ShedQueries
	time.Sleep(span)
	if shed := p.Status().Counters.Polling.ShedQueries - before; shed > 0 {
		p.t.Errorf("it sheds %d queries, on seed %d", shed, *puppetSeed)
	}
}

// lose has the link lose a share of the round trips.
func (p *puppets) lose(share float64) {
	p.locked(func() { p.uplink = func(int) (time.Duration, bool) { return 0, p.random.Float64() < share } })
}

// lieWithATenth has a tenth of the peers take so long over the two pings of each trial.
func (p *puppets) lieWithATenth(first, second time.Duration) {
	last := map[prefix.Host]time.Time{}
	p.locked(func() {
		p.pingLag = func(at prefix.Host) time.Duration {
			if at.Lo>>16%10 != 1 {
				return 0
			}
			isSecond := p.now.Sub(last[at]) < 100*time.Millisecond
			if last[at] = p.now; isSecond {
				return second
			}
			return first
		}
	})
}

func TestALinkWithRoomIsNotFullBecauseOfHeavyLoss(t *testing.T) {
	for name, lag := range map[string]time.Duration{"among honest peers": 0, "among liars": time.Hour} {
		t.Run(name, func(t *testing.T) {
			amongPuppets(t, 50, func(t *testing.T, p *puppets) {
				p.voteFrom(0)
				p.lieWithATenth(0, lag)
				p.lose(0.64) // 40% each way
				p.wantNoneShed(30 * time.Second)
				p.lose(0.36)
				p.wantNoneShed(90 * time.Second)
				p.lose(0.85)
				p.wantNoneShed(30 * time.Second)
			})
		})
	}
}

func TestALinkWithRoomIsNotFullBecauseOfFrequentOutages(t *testing.T) {
	for _, oneWay := range []bool{false, true} {
		t.Run(fmt.Sprint("one way: ", oneWay), func(t *testing.T) {
			amongPuppets(t, 50, func(t *testing.T, p *puppets) {
				p.voteFrom(0)
				var fail func()
				lost := false
				fail = func() {
					lost, p.down = true, !oneWay
					p.after(400*time.Millisecond, func() { lost, p.down = false, false })
					p.after(time.Duration(1400+p.random.IntN(1000))*time.Millisecond, fail)
				}
				p.locked(func() {
					p.uplink = func(int) (time.Duration, bool) { return 0, lost }
					fail()
				})
				p.wantNoneShed(2 * time.Minute)
			})
		})
	}
}

func TestALinkThatIsSlowIsNotFullWhateverATenthOfThePeersDo(t *testing.T) {
	const added = 800 * time.Millisecond
	for _, s := range []swing{{added, 12 * time.Second, 18 * time.Second}, {added, time.Hour, time.Hour}, {2 * time.Second, 5 * time.Second, 9 * time.Second}} {
		for name, lags := range map[string][2]time.Duration{"silent": {time.Hour, time.Hour}, "late with the second ping": {0, 200 * time.Millisecond}} {
			t.Run(fmt.Sprint(s, ", ", name), func(t *testing.T) {
				amongPuppets(t, 50, func(t *testing.T, p *puppets) {
					p.voteFrom(0)
					p.lieWithATenth(lags[0], lags[1])
					p.swingBy(s)
					p.wantNoneShed(2 * time.Minute)
				})
			})
		}
	}
}

func TestALinkThatIsSlowIsNotFullBecauseATenthOfThePeersFallSilent(t *testing.T) {
	amongPuppets(t, 50, func(t *testing.T, p *puppets) {
		p.voteFrom(0)
		p.locked(func() {
			p.lag = func(at prefix.Host) time.Duration {
				if at.Lo>>16%10 == 1 && p.distance > 0 {
					return time.Hour
				}
				return 0
			}
		})
		p.swingBy(swing{800 * time.Millisecond, 12 * time.Second, 18 * time.Second})
		p.wantNoneShed(2 * time.Minute)
	})
}

// The replies take under half of the link.
func TestALinkThatIsBusyIsNotFullBecauseItsDelayVaries(t *testing.T) {
	for _, megabits := range []float64{2.5, 4, 100} {
		t.Run(fmt.Sprint(megabits, " Mbit"), func(t *testing.T) {
			amongPuppets(t, 300, func(t *testing.T, p *puppets) {
				p.behind(&modem{bitsPerSecond: megabits * 1e6, queue: time.Second})
				time.Sleep(10 * time.Second)
				p.swingBy(wideSwing)
				p.wantVotes(time.Minute)
			})
		})
	}
}

func TestALinkThatIsTooThinIsFoundFullWhateverATenthOfThePeersDo(t *testing.T) {
	amongPuppets(t, 300, func(t *testing.T, p *puppets) {
		p.lieWithATenth(time.Hour, 0)
		p.behind(&modem{bitsPerSecond: 0.65e6, queue: time.Second})
		time.Sleep(30 * time.Second)
		const fits = 0.65
		if used := p.shareIn(time.Minute) / fits; used < 0.7 {
			t.Errorf("%.0f%% of the votes that fit come in time", 100*used)
		}
	})
}
