// Package reach decides whether a node may serve.
//
// Draws are uniform over the prefixes in the memory, so attackers in A prefixes get A/live of the draws that are
// answered, whatever else they do. A node can only estimate live. It holds its draws to two marks, the floor and the line:
//
//	A run of the latest tries shows on which side of a mark the node is, if it lies on that side and rules out, at long odds,
//	a network a few points to the other. A node refuses until a run shows that it meets a mark, and then deals only from those
//	draws and later ones. It is pressed when a run shows it under the floor, and stops when one shows it under the line. The same
//	happens once its draws have lacked 48 answers for the floor, or about twice as many for the line, over any span.
//
// So a node may serve for a while under its line: for seconds after a deep cut, and for minutes at 99% of it. What the rule
// bounds is the harm. Over any span that it serves, attackers get on average at most A/line of the draws, and the same
// share of those that it may lack and of those of the last 6 seconds, or 8 on a slow link.
//
// line.go derives the marks, verdict.go has the rule, first.go what a start needs besides, recent.go what serving does, and sound.go
// the tries that speed them.
//
// [Meter] keeps the draws and [Size] the requirement. Seeds and lists can only make a node wait.
// Only a size that the node or its peers have seen moves the requirement, and only to over the floor.
package reach

import "time"

const (
	// Every spell of serving ends in a cut that has yet to be noticed. Once is no matter, but cuts can be timed
	// to each start. So after a spell of under shortSpell, the next begins with probation, in which a fall halfway to the line stops it.
	shortSpell, probation = time.Minute, 30 * time.Second
	// A size is counted from the settled tries of recentTicks.
	recentTicks = 12
	// A proof lapses when the node has not run for longestStall. Waits of up to shortStall are usual on a full host.
	shortStall, longestStall = 4 * time.Second, 8 * time.Second
	// A stall keeps lost challenges from being repeated, and lets a flood crowd answers out. That silences whole steps, where a
	// split leaves a share of each. So a node that stops just after one, on a count of under stalledShare, says that it is catching up.
	stalledShare = 0.4
	// joinTime is how long a node that falls short may be merely catching up.
	joinTime = 20 * time.Second
)

// Gate applies the rule.
type Gate struct {
	Meter Meter
	Size  Size
	need  need
	choke choke

	// advanced is the last step. The node has not stood still from then until awake.
	advanced, awake time.Duration
	// began is when it last started to serve, and wary says that the last spell to end was short.
	began time.Duration
	wary  bool
	// joining is until when a shortfall is taken for a node's youth.
	joining time.Duration
	// A node makes no start under its floor until learning, since it may not yet know the whole network.
	learning time.Duration
	// full is until when its link counts as too full for soundings.
	full time.Duration
	// hampered is until when it counts as unable to make all the soundings that it wants.
	hampered time.Duration
	// shown is when the latest tries began that rule out a deep cut: see recent.go. Reused is as in SetReused.
	shown, reused time.Duration
	// Until stalled, a shortfall may be of tries that a stall has cost their answers.
	stalled time.Duration
	// soundings are due at this step, and spent is how much of their budget has yet to be earned back.
	soundings int
	spent     float64
	// calm is the end of a break from them.
	calm           time.Duration
	hopeful, close bool
	// cutOff is set from a shortfall in a node that is past joining, until it serves again.
	cutOff bool
}

// NewGate returns the gate of a node that has proved nothing.
func NewGate(now time.Duration, size Size) *Gate {
	g := &Gate{Size: size, advanced: now, awake: now, joining: now + joinTime, learning: now + joinTime, full: now, hampered: now, stalled: now, calm: now}
	g.shown = now - recentTime - tick
	g.choke = choke{until: now}
	g.Meter.moveTo(now)
	g.Meter.barred, g.Meter.keptBefore = g.Meter.newest-1, g.Meter.newest
	g.Meter.decide(undecided, g.Meter.newest)
	return g
}

// Restart forgets the proof, and every draw so far.
func (g *Gate) Restart(now time.Duration) { g.Meter.restart(now) }

// Awake says that the node is at work on its next step. On a full host that can take longer than a stall may.
// Its proof then lasts for as long as its tries are recent: a new one would only add to the work.
func (g *Gate) Awake(now time.Duration) {
	if !g.lapsed(now) {
		g.awake = now
	}
}

func (g *Gate) lapsed(now time.Duration) bool {
	return now-g.awake > longestStall || now-g.advanced > recentTime
}

// Afresh is Restart for a new memory. The dead of the last one delayed answers as a full link does, so a choke is forgotten too.
func (g *Gate) Afresh(now time.Duration) {
	g.Restart(now)
	g.choke.hold, g.choke.until = 0, now
}

// Advance applies the rule, among so many remembered prefixes. Slow says that most replies are late.
// If the node begins to serve, it must drop the winners of all draws from before proofFrom.
func (g *Gate) Advance(now time.Duration, population float64, slow bool, stock Stock) (begins bool, proofFrom time.Duration) {
	elapsed, lapsed := now-g.advanced, g.lapsed(now)
	g.advanced, g.awake = now, now
	g.Size.pass(elapsed)
	if lapsed {
		g.Restart(now)
		g.Size.rest(elapsed)
	}
	if elapsed > shortStall {
		g.stalled = now + (slowPatience+lateTicks)*tick
	}
	m, wasOpen := &g.Meter, g.Open()
	m.observe(now, population, slow)
	g.listen()
	m.learnt = int64(stock.From / tick)
	if g.judge(); wasOpen && !g.Open() && now < g.stalled && m.short < stalledShare*g.Size.known() {
		g.Restart(now)
		g.joining = now + joinTime/2
	}
	if begins = !g.Open() && g.seekStart(stock); begins {
		g.began, g.joining, proofFrom = now, now, time.Duration(m.oldest)*tick
		// However dear the proof was, the next cut must be noticed.
		g.spent = min(g.spent, g.budget()/2)
	}
	if g.Open() {
		g.renew()
	}
	g.aim(elapsed)
	m.estimate(g.Needed(), g.lineWith(1))
	g.planSoundings(elapsed)
	g.hopeful = g.Open() || g.Close() && g.spent < g.budget() || m.seemsEnough(g.Needed())
	fallsShort := m.verdict == tooFew && (wasOpen || !g.hopeful && now >= g.joining)
	g.cutOff = !g.Open() && (g.cutOff || fallsShort)
	g.watchLink()

	if recent := m.latest(m.patience, recentTicks); m.verdict == enough && recent.tries > 0 {
		g.Size.see(elapsed, reading{recent.live(), recent.variance() * (recentTicks * tick).Seconds()})
	}
	return begins, proofFrom
}

// Needed lies between the numbers of live prefixes that do and do not meet the requirement.
func (g *Gate) Needed() float64 { return threshold(g.Size.Required()) }

// Open reports whether the node had its proof at the last step.
func (g *Gate) Open() bool { return g.Meter.verdict.serves() }

// Serving reports whether the node may serve at a time, which may be between steps.
func (g *Gate) Serving(now time.Duration) bool {
	return g.Open() && !g.lapsed(now) && now <= g.shown+recentTime
}

// Hopeful reports whether draws are worth making now, because they are likely to be part of
// a proof. It sets only their rate, so attackers gain nothing by a false hope.
func (g *Gate) Hopeful() bool { return g.hopeful }

// HopedShare returns the share of the tries that will answer if that hope is right. The estimate lags
// behind a cut, and more tries for its sake would only prolong one that a full router has caused.
func (g *Gate) HopedShare() float64 {
	return max(g.Meter.Share(), min(g.neededToStart()/g.Meter.population, 1))
}

func (g *Gate) onProbation() bool { return g.wary && g.advanced < g.began+probation }

// Lacks reports whether the node is likely to be missing prefixes that it needs.
func (g *Gate) Lacks() bool { return !g.Open() && g.Meter.Live() < g.neededToStart() }

// Scant reports whether the node serves from a memory that is under its floor. One prefix that it drops in error could then stop it.
func (g *Gate) Scant() bool { return g.Pressed() && g.Meter.population < g.Needed() }

// CutOff reports whether the draws have shown too few prefixes, in a node that is past
// joining. Only a proof ends that.
func (g *Gate) CutOff() bool { return g.cutOff }

// Reach returns the live prefixes as a share of the network, at most 1.
func (g *Gate) Reach() float64 { return min(1, g.Meter.Stated()/g.Size.Whole()) }
