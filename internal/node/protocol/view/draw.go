package view

import (
	"cmp"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// An attacker picks when it answers, and wants that to buy it samples, or a place in certain
// rounds. So a seat's start and end are fixed when its prefix is drawn, and an answer only
// fills it. One that comes after the start is silence.
//
// The schedule does not depend on when the node's steps fall. A round that comes
// between two steps seats the successors whose time has come.

const (
	// notice is how long before a tenure ends its successor is sought. It outlasts a challenge.
	notice = MaxAge - tenure
	// firstNotice is that of a first view, for which a client waits. It only just outlasts a challenge.
	firstNotice = 4 * time.Second
	// slowNotice is added while most replies are late, since challenges then stay open longer.
	slowNotice = 2 * time.Second
	// A draw may be stepLag late without moving its seat, since it waits for a step.
	stepLag = time.Second
	// hedge is how long a prefix's best host has before the next is tried too. The second has
	// half of that and the third a third, so that dead hosts can't make a live prefix look silent.
	hedge = 1500 * time.Millisecond
	// Each turn waits for a step, and so does an answer. So all that are left are asked lastCall before an answer is too late.
	lastCall = 1750 * time.Millisecond
	// Under the floor, a prefix gets a challenge for each host and fewRepeats more.
	fewRepeats = 2
	// triesPerDraw keeps the view full while half of the remembered prefixes are silent.
	triesPerDraw = 2
	// thinTries apply while the view is thin. They are as many as the slots can keep open.
	thinTries = 6
)

// attempt is the asking of one prefix's hosts, in their rank order.
type attempt struct {
	hosts                [memory.Places + 1]prefix.Host
	count, asked, failed uint8
	// hasty is set if it was made in the hope of a proof. The slow and the silent of such a burst
	// all end last, which would look like a loss of hosts, so the outcomes of hidden.go leave it out.
	hasty bool
	// scout is set if it is for no seat: see scout.go.
	scout bool
	// repeated counts the repeats that skips has let through.
	repeated uint8
	// replies is the view's count of those when it began.
	replies uint32
	try     reach.Try
	// understudy is set if the first host has won such a contest.
	understudy *understudy
	// idle is the first answer, if that was on standby. It wins only if no other host votes.
	idle *exchange.Reply
}

// next returns the host to ask now, and when to ask the one after it too.
func (a *attempt) next(now time.Duration) (host prefix.Host, alarm time.Duration) {
	host = a.hosts[a.asked]
	if a.asked++; a.asked >= a.count {
		return host, never
	}
	rank := a.asked
	if a.understudy != nil {
		rank = max(rank-1, 1) // or fakes could cut the drawn host's time by entering one
	}
	return host, now + hedge/time.Duration(rank)
}

// skips reports whether to leave out a repeat to the nth host, when few can be spared. Under
// the floor a quarter of the prefixes or more are silent, and their repeats would be most of what a node sends.
func (a *attempt) skips(nth uint8) bool {
	if nth < a.asked || a.repeated == fewRepeats {
		return true
	}
	a.repeated++
	return false
}

// search is a slot's quest for its next holder.
type search struct {
	// attempt is nil between two prefixes, and once the successor is verified.
	attempt   *attempt
	successor *exchange.Reply
	// won is the attempt that gave the successor, and rank the successor's place in it.
	won  *attempt
	rank uint8
}

// successor returns the verified peer that waits for the slot, or nil.
func (s *slot) successor() *exchange.Reply {
	if s.search == nil {
		return nil
	}
	return s.search.successor
}

// Advance reseeds and seats the slots that are due.
func (v *View) Advance() {
	now := v.x.Now()
	elapsed := (now - v.advanced).Seconds()
	v.advanced = now
	v.catchUp(now)
	v.weighDemand()
	if v.gate.Open() {
		v.tries = min(v.tries+elapsed*float64(v.triesPerDraw()*standingDraws), float64(len(v.slots)))
	} else {
		v.drawForProof(elapsed)
	}
	if now < v.awaited.Read+firstNotice {
		v.askLateHosts()
	}
	v.noteThin()
	// Tries may run out, so a random standing slot goes first.
	start := v.x.Random.IntN(standingSlots)
	v.attendDue(start, standingSlots)
	v.attendDue(0, start)
	v.attendDue(standingSlots, len(v.slots))
	v.drawExtra(elapsed)
	v.dropFreeSlots()
	// A full link drops what comes last.
	v.sound()
}

func (v *View) attendDue(from, to int) {
	now := v.x.Now()
	for i := from; i < to; i++ {
		if v.alarms[i] <= now {
			v.attend(i)
		}
	}
}

func (v *View) attend(i int) {
	s := v.slots[i]
	switch {
	case s.successor() != nil:
		v.seat(i)
	case !v.gate.Open() && (s.search == nil || s.search.attempt == nil):
		// Without a proof there is no schedule, and silence is not made up for.
		s.search, v.alarms[i] = nil, never
	case s.search == nil && v.x.Now() < s.ends-notice:
		v.holdContest(i)
	case isExtra(i) && (s.search == nil || s.search.attempt == nil && v.tries < 1):
		// An extra slot has one seat, and does not queue for tries.
		s.search, v.alarms[i] = nil, never
	case s.search == nil:
		v.reseed(i)
	case s.search.attempt == nil:
		// A second choice is seated on a schedule too.
		s.ends = max(s.ends, v.x.Now()+v.notice())
		v.tryPrefix(i)
	case s.search.attempt.idle != nil && v.x.Now() >= s.ends-stepLag:
		v.award(i, s.search.attempt.idle, 0)
	default:
		v.tryHost(i)
	}
}

// reseed gives a slot a fresh secret, and tries the prefix that it ranks best.
func (v *View) reseed(i int) {
	s := v.slots[i]
	s.ranking, s.search = NewRanking(keyed.New(v.x.Random)), new(search)
	// A seat that has to start late still ends on time, or a pause would bunch the draws for good.
	// If it would be too short for that, the next seats make up the rest.
	if late := v.x.Now() + v.notice() - s.ends; late > stepLag {
		s.ends, s.behind = s.ends+late, (s.behind+late)%tenure
	}
	madeUp := min(s.behind, max(s.term-notice, 0))
	s.term, s.behind = s.term-madeUp, s.behind-madeUp
	v.tryPrefix(i)
}

// notice returns how long the hosts of a prefix that is drawn now have for their answers.
func (v *View) notice() time.Duration {
	if !v.gate.Open() || v.x.Now() <= v.firstDrawn {
		return v.slowed(firstNotice)
	}
	return v.slowed(notice)
}

func (v *View) slowed(wait time.Duration) time.Duration {
	if v.x.Slow() {
		wait += slowNotice
	}
	return wait
}

// tryPrefix leaves the alarm ringing if the slot has to wait for a try.
func (v *View) tryPrefix(i int) {
	if v.tries < 1 || v.memory.Len() == 0 {
		return
	}
	v.tries--
	s := v.slots[i]
	a := &attempt{hasty: v.hastens(), scout: v.sendsScout(i), replies: uint32(v.replies())}
	key, hosts := v.drawSounded(a.hosts[:0])
	if len(hosts) == 0 {
		key, hosts = s.ranking.Next(v.memory, hosts)
	}
	if !isExtra(i) {
		a.try = v.gate.Meter.Try(v.x.Now(), v.memory.Population())
	} else if v.isForNeed() {
		a.try = v.gate.Meter.Extra(v.x.Now(), v.memory.Population())
	}
	v.plan(a, key, hosts)
	s.search.attempt, s.drawn = a, v.x.Now()
	s.term = min(s.term, s.drawn+MaxAge-s.ends)
	v.tryHost(i)
}

// lastTurn returns when a slot asks all the hosts that are left. The meter takes a try
// for silent after as long as a first view waits, even if its seat starts later.
func (v *View) lastTurn(s *slot) time.Duration {
	return min(s.ends, s.drawn+v.slowed(firstNotice)) - lastCall
}

func (v *View) tryHost(i int) {
	s := v.slots[i]
	a := s.search.attempt
	v.askHost(i)
	for a.understudy == nil && v.x.Now() >= v.lastTurn(s) && a.asked < a.count && s.search != nil && s.search.attempt == a {
		v.askHost(i)
	}
}

func (v *View) askHost(i int) {
	s := v.slots[i]
	a := s.search.attempt
	host, alarm := a.next(v.x.Now())
	if alarm != never && a.understudy == nil {
		alarm = min(alarm, v.lastTurn(s))
	}
	v.awaitHosts(i, alarm)
	isOver := func() bool { return s.search == nil || s.search.attempt != a }
	// Insisting keeps a lossy prefix its share. That takes no more once one of its hosts has answered.
	nth := a.asked
	moot := func() bool { return isOver() || v.underFloor() && a.skips(nth) }
	done := func(r *exchange.Reply) {
		// If the node itself has stood still through the seat's start, the answer has waited for it.
		stoodStill := v.advanced < s.ends && v.x.Now()-v.advanced > stepLag
		inTime := r != nil && (v.x.Now() < s.ends || stoodStill) && !a.holdsBack(nth, r)
		switch {
		case isOver():
			// The seat is the best-ranked host's, though a quicker neighbour has answered first.
			if inTime && s.search != nil && s.search.won == a && nth < s.search.rank && !onStandby(r) {
				s.search.successor, s.search.rank = new(*r), nth
			}
		case inTime:
			v.memory.Prove(r.Peer.Prefix, r.Host)
			first := a.idle == nil
			switch {
			case a.scout:
				s.search.attempt, v.alarms[i] = nil, v.x.Now()
			case !onStandby(r) || !v.gate.Open():
				v.award(i, r, nth)
			default:
				a.idle = cmp.Or(a.idle, new(*r))
				v.passHost(i, host)
			}
			if first {
				v.noteAnswer(a, r)
				v.extra.noteAnswer(r)
				v.noteOutcome(a, r.Host)
				v.hooks.Drawn(s.drawn, r)
			}
		default:
			v.passHost(i, host)
		}
	}
	if r := v.recentAnswer(i, host); r != nil {
		done(r)
		return
	}
	// Attackers could save up the answers of many extra draws, and send so many in a row that the link seems slow.
	v.challenge(exchange.Request{To: host, Moot: moot, Aside: isExtra(i), Unchecked: a.scout}, isExtra(i), done)
}

func (v *View) underFloor() bool { return !v.gate.Hopeful() || v.gate.Close() || v.gate.Pressed() }

// awaitHosts sets an attempt's alarm. A host on standby must not miss its seat while the others are asked.
func (v *View) awaitHosts(i int, alarm time.Duration) {
	if s := v.slots[i]; s.search.attempt.idle != nil {
		alarm = min(alarm, s.ends-stepLag)
	}
	v.alarms[i] = alarm
}

// passHost goes on from a host that is silent or on standby.
func (v *View) passHost(i int, host prefix.Host) {
	s := v.slots[i]
	a := s.search.attempt
	switch a.failed++; {
	case a.failed < a.asked:
		v.awaitHosts(i, v.alarms[i])
	case a.failed < a.count:
		v.alarms[i] = v.x.Now()
	case a.idle != nil:
		v.award(i, a.idle, 0)
	default:
		s.search.attempt, v.alarms[i] = nil, v.x.Now()
		v.owe(i)
		v.noteOutcome(a, prefix.Host{})
		v.hooks.Missed(s.drawn, host)
	}
}

// award ends an attempt with the answer of the host of that rank.
func (v *View) award(i int, r *exchange.Reply, rank uint8) {
	s := v.slots[i]
	a := s.search.attempt
	s.search.attempt, v.alarms[i] = nil, v.x.Now()
	if a.idle != nil && a.understudy != nil && a.understudy.answer != nil {
		r = a.idle
	}
	r = v.standIn(a.understudy, r)
	admitted := v.admits(i, r)
	if a.idle != nil || !admitted {
		// Other voters of the prefix are still to get the places of its hosts on standby.
		v.seekUnderstudy(r.Peer.Prefix)
	}
	if admitted {
		*s.search, v.alarms[i] = search{successor: new(*r), won: a, rank: rank}, s.ends
		v.noteChange(i, s.ends)
		v.offerAnswer(i)
	} else {
		v.reserve(r, s.ends, s.ends+s.term)
	}
}

// noteAnswer tells the meter of an attempt's first answer.
func (v *View) noteAnswer(a *attempt, r *exchange.Reply) {
	v.gate.Meter.Answered(a.try)
	v.gate.Heard(a.try, r.Facts.Size, r.Facts == wire.Facts{} && r.Flags&wire.Warning != 0)
	v.scouts.noteAnswer(r)
	v.answers++
}

// replies counts those to the node's own requests.
func (v *View) replies() uint64 {
	return v.answers + v.x.Counters.PingsAnswered + v.x.Counters.PullsAnswered
}

// challenge calls done with the verified reply, or with nil if the host is silent
// or asks not to be returned. It insists until the request is moot.
func (v *View) challenge(ask exchange.Request, extra bool, done func(*exchange.Reply)) {
	host, sent, replies := ask.To, v.x.Now(), v.replies()
	ask.Kind, ask.Flags, ask.Tries = wire.Challenge, ask.Flags|v.hooks.Flags(), exchange.Insist
	if v.gate.Hopeful() {
		ask.Flags |= wire.Seat
	}
	ask.Done = func(r *exchange.Reply) {
		if r != nil && r.Flags&wire.NotServing == 0 {
			done(r)
			return
		}
		// If nobody has answered meanwhile, the link may be down, and the silence says nothing of this host.
		// Nor does it if the host itself has answered, and a small network may have no prefix to spare.
		if r == nil && (v.replies() == replies || v.gate.Overloaded() || v.answeredSince(host, sent)) {
			done(nil)
			return
		}
		// While the node lacks prefixes, the fault may be its own link, and it will need these hosts after a heal.
		// The same goes for a challenge that soundings or extra draws, or the repeats that they cause, may have crowded out.
		// And if extra draws could drop proven hosts, a few bad seconds would empty a small memory.
		silent := r == nil
		keepProven := silent && (extra || v.gate.Lacks() || v.gate.Scant() || sent < v.calledOff+notice || v.crowded())
		if silent {
			v.hooks.Silent(host, keepProven)
		} else {
			v.memory.Forget(v.x.Rules.Of(host), host, false)
		}
		done(nil)
	}
	v.x.Ask(ask)
}
