package adversary

import (
	"math"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/scenario"
)

const (
	// longestHold is about the longest that an answer can wait and still count.
	longestHold = 2750 * time.Millisecond
	// Attackers pounce if the last instant was luckier than the last spell, and quit if that was luckier than usual.
	instant, spell, usual = time.Second, 20 * time.Second, 3 * time.Minute
	// quitGap is how long they answer between two silences, so that a node that stopped can start again.
	quitGap = 30 * time.Second
)

// timing tells attackers when they have been lucky. They can't see a node's draws of
// honest prefixes, but they see how often it draws theirs.
type timing struct {
	instant, spell, usual fading
	// silentUntil ends the latest silence, and is zero before the first.
	silentUntil time.Duration
}

// fading counts draws and seconds, and forgets both at the same pace.
type fading struct{ draws, seconds float64 }

func (f *fading) age(elapsed, memory time.Duration) {
	kept := math.Exp(-elapsed.Seconds() / memory.Seconds())
	f.draws, f.seconds = kept*f.draws, kept*f.seconds+elapsed.Seconds()
}

// ahead returns by about how many standard errors f has more draws than at the pace of another.
func (f *fading) ahead(of *fading) float64 {
	if of.draws == 0 || of.seconds == 0 {
		return 0
	}
	expected := of.draws / of.seconds * f.seconds
	return (f.draws - expected) / math.Sqrt(expected/2)
}

func (t *timing) age(elapsed time.Duration) {
	t.instant.age(elapsed, instant)
	t.spell.age(elapsed, spell)
	t.usual.age(elapsed, usual)
}

// see notes a packet from the victim, whether or not it will be answered.
func (t *timing) see(p *wire.Packet) {
	if p.Kind == wire.Challenge && p.Flags&wire.Seat != 0 {
		t.instant.draws++
		t.spell.draws++
		t.usual.draws++
	}
}

// quits reports whether attackers are silent. If that stops the node, its window keeps their lucky
// spell and lacks what would have evened it out. A node that has just begun to draw more looks lucky too.
func (g *Agent) quits(now time.Duration) bool {
	t := &g.timing
	if g.uses(now, scenario.QuitAhead) && now >= t.silentUntil+quitGap && t.spell.ahead(&t.usual) > 1 {
		t.silentUntil = now + g.army.attack.QuitFor.Duration
	}
	return now < t.silentUntil
}

// lurk returns how long to hold an answer back. A node that starts as soon as enough have answered should
// do so on the attackers' lucky draws, and wait for more on the others. A held answer still gets its seat.
func (g *Agent) lurk(now time.Duration) time.Duration {
	switch {
	case !g.attacking(now):
		return 0
	case g.army.attack.Uses(scenario.Pounce) && g.timing.instant.ahead(&g.timing.spell) < 0:
		return max(longestHold, g.army.attack.AnswerAfter.Duration)
	}
	return g.army.attack.AnswerAfter.Duration
}
