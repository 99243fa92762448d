// Package reach decides whether a node may serve.
//
// Draws are uniform over the prefixes in the memory, so attackers in A prefixes get A/live
// of the draws that are answered, whatever else they do. A node can only estimate live,
// so the rule has a half for starting and a half for stopping:
//
//	A node starts to serve once its tries have proved that live >= required, and a view
//	drawn after that has proved it again. It stops once its draws, over any span, have
//	had 48 fewer answers than the required prefixes would have given, or sooner if
//	its tries disprove it.
//
// So a node may serve for a while with fewer live prefixes than it requires: for seconds
// after a deep cut, and for minutes at 99%. What the rule bounds is the harm. Over any span
// that it serves, attackers get on average at most A/required of the draws, and the same
// share of those 48 and of the draws that are still open: the last 4 seconds, or 6 on a slow link.
//
// [Meter] keeps the tries and [Size] the requirement. Seeds, lists and peers' flags can only
// make a node wait. Two things from outside do move the requirement. The saved usual size can
// raise it over the floor. And while one address family is silent, the other's floor applies, if
// the network has set one; attackers who are all in that family then get their share of that floor.
package reach

import "time"

const (
	// longestWait bounds how long a node that has its proof waits to learn more. The right
	// floor needs no wait. It is for a stale one, which is met while most of the network is unknown.
	longestWait = 4 * time.Second
	// A view is drawn over wholeViewSpan, faster than usual, so a cut in that time does more harm
	// before it is noticed. Once is no matter, and a first view is proved by its firstViewSpan.
	// But cuts can be repeated, so every later view is proved whole.
	firstViewSpan = 3 * time.Second
	wholeViewSpan = 7 * time.Second
	// A proof lapses when the node has not run for longestStall.
	longestStall = 8 * time.Second
	// joinTime is how long a node that falls short may be merely catching up.
	joinTime = 20 * time.Second
)

// Phase is how far a node is from serving.
type Phase uint8

// The phases, in their order.
const (
	// Unproven: the draws do not show that enough prefixes answer.
	Unproven Phase = iota
	// Proven: they do. Attackers are found first, so a node that served at once would
	// draw the most that the floor allows. It waits while the memory still grows.
	Proven
	// Filling: every slot is being drawn afresh.
	Filling
	// Serving: those draws are a proof too.
	Serving
)

// Progress is what the gate is told at each step. None of it can stand in for the proof.
type Progress struct {
	// Learning says that the memory is still growing, and Filled that a new view
	// has enough holders to deal from.
	Learning, Filled bool
	// Slow says that most replies are late, so that tries must be given longer.
	Slow bool
	// BacksOff says that the host is too busy for a new view just now.
	BacksOff bool
}

// Gate applies the rule.
type Gate struct {
	Meter Meter
	Size  Size

	phase Phase
	// entered is when the proof came, and advanced the last step.
	entered, advanced time.Duration
	// joining is until when a shortfall is taken for a node's youth.
	joining time.Duration
	// viewSpan is how much of the next view must be in its proof.
	viewSpan time.Duration
	// cutOff is set from a later shortfall until the node serves again.
	cutOff bool
	// surveysLeft may be made from nextSurvey on.
	surveysLeft float64
	nextSurvey  time.Duration
}

// NewGate returns the gate of a node that has proved nothing.
func NewGate(now time.Duration, size Size) *Gate {
	g := &Gate{Size: size, advanced: now, joining: now + joinTime, viewSpan: firstViewSpan, surveysLeft: mostSurveys, nextSurvey: now}
	g.Restart(now)
	return g
}

// Restart forgets the proof.
func (g *Gate) Restart(now time.Duration) {
	g.Meter.restart(now)
	g.phase = Unproven
}

// Advance moves to the next phase, if it is due. It reports whether the node has
// begun to fill, and so must drop its view and draw another.
func (g *Gate) Advance(now time.Duration, p Progress) (redraw bool) {
	elapsed := now - g.advanced
	g.advanced = now
	if elapsed > longestStall {
		g.Restart(now)
	}
	g.earnSurveys(elapsed)

	required := g.Size.Required()
	g.Meter.judge(now, required, p.Slow)
	switch {
	case g.Meter.verdict != enough:
		g.phase = Unproven
	case g.phase == Unproven:
		g.phase, g.entered = Proven, now
	}
	learned := !p.Learning || now-g.entered >= longestWait
	switch {
	case g.phase == Proven && learned && !p.BacksOff:
		g.phase, redraw = Filling, true
		g.Meter.discard(now)
		// The view's own draws are usually proof enough, so they get their time first.
		g.nextSurvey = now + patience*tick
	case g.phase == Filling && p.Filled && g.Meter.bearsOut(required, g.viewSpan):
		g.phase, g.joining, g.viewSpan = Serving, now, wholeViewSpan
		// What the proof has cost must not slow a refusal.
		g.surveysLeft = mostSurveys
	}
	if g.phase != Proven {
		// A proof is picked for being the best of many runs, so an estimate from it would be too high.
		g.Meter.estimate()
	}
	fallsShort := g.Meter.verdict == tooFew && now >= g.joining
	g.cutOff = g.phase != Serving && (g.cutOff || fallsShort)

	g.Size.fade(elapsed)
	recent := g.Meter.latest(g.Meter.patience, recentTicks)
	if g.phase == Serving && recent.tries > 0 {
		g.Size.see(elapsed, recent.count())
	}
	return redraw
}

// Serving reports whether the node may serve at a time, which may be between steps.
func (g *Gate) Serving(now time.Duration) bool {
	return g.phase == Serving && now-g.advanced <= longestStall
}

// Phase returns the phase at the last step.
func (g *Gate) Phase() Phase { return g.phase }

// CutOff reports whether the draws have shown too few prefixes, in a node that is past
// joining. A lucky proof does not end that: only a view that bears it out.
func (g *Gate) CutOff() bool { return g.cutOff }

// Reach returns the live prefixes as a share of the network, at most 1.
func (g *Gate) Reach() float64 { return min(1, g.Meter.Live()/g.Size.Whole()) }
