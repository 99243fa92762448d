package view

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
)

// A node that lacks its proof draws its slots one after another, round and round. The latest
// draws become the proof and their winners the first view, so no handshake is made twice.
//
// Twenty independent rounds take a whole view, and a client takes them in five seconds. So a start has to draw faster
// than usual. It is the only burst of a node's life, and after a launch or a heal every node's comes at once. So a node sprints
// only while its host is idle, and hardly hastens while the cores are full, since those that already serve would lose rounds.

const (
	// fillTime is how long a whole view takes to draw in haste, and sprintTime in a sprint.
	fillTime, sprintTime = 7 * time.Second, 2 * time.Second
	hastyDraws           = float64(standingSlots * time.Second / fillTime)
	sprintDraws          = float64(standingSlots * time.Second / sprintTime)
	// A sprint has time for some draws that are of no use. Each second of it is earned back by a proof, or in sprintRest seconds.
	longestSprint, sprintRest = 3 * time.Second, 60
	// A step makes at most the draws of sprintStep.
	sprintStep = 250 * time.Millisecond
	// A host is idle while it has idleSpare of its room.
	idleSpare = 0.9
	// On a full host a first view gets leastHaste draws a second. That is hardly more than
	// the node will make anyway, and still fills a view before its first winners expire.
	leastHaste = 24
	// A step makes those of longestDrawn at most. If no daemon of a host gave way, its steps would grow until none had a proof.
	longestDrawn = 4 * time.Second
	// A node may begin once it has made firstDraws. The rest are seated before a client of 80 samples a second needs them.
	firstDraws = standingSlots * 7 / 8
	// Winners that were drawn over keptTime ago have too little of their seats left to count.
	keptTime = MaxAge - 3*time.Second
	// savings are the tries that, beside the usual ones, draw two views in haste. A node starts
	// with them all. One that begins to hope too soon spends the first while it learns the rest.
	savings = float64(2 * (standingSlots - standingDraws*fillTime/time.Second))
	// A host that the memory gains up to lateHost after a draw can still answer for it.
	lateHost = 2 * time.Second
	// idleDraws are enough to notice a heal within two seconds.
	idleDraws = 10
)

// Stock returns the draws that a proof must span, for its rounds to be independent.
func (v *View) Stock() reach.Stock {
	stock := reach.Stock{Draws: firstDraws, Keeps: keptTime}
	if stock.Least = v.awaited.Prefixes; !v.awaited.Lists {
		stock.From = v.awaited.Read - lateHost
	}
	if v.hooks.Witnessed != nil {
		stock.From = max(stock.From, v.hooks.Witnessed())
	}
	for i := 0; i < standingSlots && !v.gate.Open(); i++ {
		if v.keeps(i) {
			stock.Draws--
		}
	}
	stock.Draws += v.scoutsFrom(stock.From)
	return stock
}

// keeps reports whether a slot has a winner from before a short cut. A link that is often down for a moment then needs no whole view each time.
func (v *View) keeps(i int) bool {
	now := v.x.Now()
	if s := v.slots[i]; v.gate.KeptBefore() > now-keptTime && s.drawn < v.gate.KeptBefore() {
		return s.successor() != nil || s.search == nil && v.until[i] > now+MaxAge-keptTime
	}
	return false
}

// Awaited is what a first view waits for.
type Awaited struct {
	// Lists says that some have yet to come, and Long that they will take longer than its draws. That was last so at Read.
	Lists, Long bool
	Read        time.Duration
	// Prefixes is the smallest memory that its draws may be from.
	Prefixes float64
}

// Await sets that.
func (v *View) Await(a Awaited) { v.awaited = a }

// askLateHosts gives the draws that have had no answer the hosts that lists have named since. Liars may have named the first ones.
func (v *View) askLateHosts() {
	now := v.x.Now()
	for i, s := range v.slots[:standingSlots] {
		if s.search == nil || s.search.attempt == nil || now < s.drawn+hedge || s.search.attempt.asked < s.search.attempt.count {
			continue
		}
		a := s.search.attempt
		var places [memory.Places]prefix.Host
		for _, host := range v.memory.AppendHosts(places[:0], v.x.Rules.Of(a.hosts[0])) {
			if int(a.count) < len(a.hosts) && !slices.Contains(a.hosts[:], host) && v.x.Rules.SameAS(host, a.hosts[0]) {
				a.hosts[a.count], v.alarms[i] = host, now
				a.count++
			}
		}
	}
}

func (v *View) hastens() bool { return v.gate.Hopeful() && !v.gate.Open() }

// haste returns how many draws a second the host's cores and link leave for a first view.
func (v *View) haste() float64 {
	if v.gate.Choked() && v.x.Repeating() || v.gate.Crowded() && len(v.sounded) == 0 {
		return leastHaste
	}
	return leastHaste + v.x.Spare()*(hastyDraws-leastHaste)
}

// Sprinting reports whether the node expects to serve within seconds, and so should not rest.
func (v *View) Sprinting() bool { return v.early.sprints && (!v.gate.Open() || v.outrun()) }

// WantPartial has a node that is cut off draw at the usual rate for a while, since a client takes what it finds.
func (v *View) WantPartial(now time.Duration) { v.partial = now + tenure }

// drawRates returns how many draws a node without a proof makes in a second, and
// how many it earns. So it hastens only with what it has saved, however often it hopes in vain.
func (v *View) drawRates() (made, earned float64) {
	usual := float64(standingDraws)
	if v.gate.Hopeful() && !v.awaited.Long {
		if says(v.hooks.VotesLackRoom) { // more would be lost, and look like the dead
			return leastHaste, leastHaste
		}
		// A proof takes answers, so a memory full of the dead takes more tries.
		earned = min(usual/v.gate.HopedShare(), triesPerDraw*hastyDraws)
		return max(v.haste(), earned), earned
	}
	made = idleDraws
	if v.x.Now() < v.partial {
		made = usual
	}
	// A few hosts must not get all of its tries.
	return min(made, v.memory.Population()/2), usual
}

// sprint returns for how many of the last seconds the node may draw at sprintDraws. That
// is on top of its savings, so a sprint that brings no proof leaves it no worse off.
func (v *View) sprint(seconds float64) float64 {
	s := &v.early
	// Open draws make a hope seem less than it is, so a sprint that has begun goes on with any.
	hope := (s.sprints && v.gate.Hopeful() || v.gate.Ample()) && !v.awaited.Long && (v.gate.Sized() || v.hurriesUnsized())
	s.sprinted = max(s.sprinted-seconds/sprintRest, 0)
	seconds = min(seconds, sprintStep.Seconds())
	s.sprints = hope && s.sprinted+seconds <= longestSprint.Seconds() && v.x.Spare() >= idleSpare && !v.x.Repeating() && !v.gate.Crowded() && !says(v.hooks.VotesLackRoom)
	if !s.sprints {
		return 0
	}
	s.sprinted += seconds
	return seconds
}

// hurriesUnsized reports whether the node may sprint in a network that is too young to state its size. Only the floor then shows
// what lists have left out, so it must be a right one. And behind a NAT a node needs peers that it has yet to call.
func (v *View) hurriesUnsized() bool {
	return says(v.hooks.Latecomer) && v.gate.FloorFits() && !v.scouts.translated
}

// drawForProof draws the next slots. It passes over one that is still being drawn, so the slots bound the open requests.
func (v *View) drawForProof(seconds float64) {
	usable, free := min(v.gate.Usable(v.Stock()), v.x.Now()-earlyNotice), 0.0
	isFree := func(i int) bool {
		s := v.slots[i]
		return (s.search == nil || s.successor() != nil && s.drawn < usable) && !v.keeps(i)
	}
	for i := range standingSlots {
		if isFree(i) {
			free++
		}
	}
	// Once the slots are full of winners that wait for their seats, more draws only replace those. But only draws notice a freeze.
	made, earned := v.drawRates()
	if v.awaited.Read == v.x.Now() {
		// These draws may all be in vain.
		v.tries, v.early.sprinted = savings, 0
	}
	full, sprinted := free < seconds*float64(standingDraws), 0.0
	if full {
		made = min(made, float64(standingDraws))
	} else {
		sprinted = v.sprint(seconds) * (sprintDraws - hastyDraws)
	}
	v.tries = min(v.tries+seconds*earned, max(savings, seconds*earned+1)) + sprinted
	// A long step makes no more than a second's haste. But with fewer than leastHaste a second, the winners would leave before they were a view.
	v.due += min(seconds*made, max(made, hastyDraws, min(seconds, longestDrawn.Seconds())*leastHaste)) + sprinted
	for passed := 0; v.due >= 1 && v.tries >= 1 && passed < standingSlots; passed++ {
		if isFree(v.next) || full && v.slots[v.next].successor() != nil {
			v.due--
			v.vacate(v.next, v.x.Now()+v.notice())
			v.reseed(v.next)
		}
		v.next = (v.next + 1) % standingSlots
	}
	v.due = min(v.due, 1)
}

// Begin makes a view of the draws from a time on, and has the other slots drawn in time for a client.
// The first tenures are cut to different lengths, so that the reseedings follow on at the usual rate.
func (v *View) Begin(proofFrom time.Duration) {
	now, n := v.x.Now(), standingSlots
	for i := n; i < len(v.slots); i++ {
		v.vacate(i, now)
	}
	v.extra.rate, v.extra.owed = 0, 0
	v.dropSpares(v.gate.KeptBefore(), proofFrom)
	spare := v.sparePart(proofFrom)
	var kept, empty []int
	for k := range n {
		i := (v.next + k) % n
		s, keeps := v.slots[i], v.keeps(i)
		if s.search != nil || s.holder.Challenged < proofFrom && !keeps {
			v.endSeat(i)
		}
		if keeps || s.drawn >= proofFrom && (s.search != nil || now < v.until[i]) && !v.passOver(i, spare) {
			kept = append(kept, i)
		} else {
			empty = append(empty, i)
		}
	}
	// Those from before a cut come first, the oldest foremost.
	drawn := func(i int) time.Duration { return min(v.slots[i].drawn, proofFrom) }
	slices.SortStableFunc(kept, func(a, b int) int { return cmp.Compare(drawn(a), drawn(b)) })
	seated := now + firstNotice
	for _, i := range empty {
		v.vacate(i, seated)
		seated += fillTime / standingSlots
	}
	v.stagger(append(kept, empty...), seated+notice-firstNotice)
	v.tries, v.firstDrawn, v.thin = float64(n), seated-firstNotice+stepLag, true
	v.early = early{shown: proofFrom, last: now + earlyTime, sprints: v.early.sprints}
}

// stagger has the slots' first tenures end one after another from a time on. Winners that were drawn before
// a pause can't last until their place in that row, so the row moves up, and the others catch up in later tenures.
func (v *View) stagger(slots []int, from time.Duration) {
	usual, mostEarly := tenure/time.Duration(len(slots)), time.Duration(0)
	early := make([]time.Duration, len(slots))
	for k, i := range slots {
		end := from + usual*time.Duration(k+1)
		early[k] = end - v.endBy(i, end)
		mostEarly = max(mostEarly, early[k])
	}
	for k, i := range slots {
		v.slots[i].behind = mostEarly - early[k]
	}
}

// endBy shortens a slot's present tenure, or its coming one if it has no holder, and returns when that ends.
func (v *View) endBy(i int, end time.Duration) time.Duration {
	s := v.slots[i]
	if s.search != nil || v.until[i] == vacant {
		s.term = min(s.term, end-s.ends)
		return s.ends + s.term
	}
	s.ends = min(s.ends, end)
	v.put(i, s.answer())
	v.awaitContest(i)
	return s.ends
}

// vacate empties a slot, whose next holder is to sit from a time.
func (v *View) vacate(i int, from time.Duration) {
	v.endSeat(i)
	*v.slots[i], v.alarms[i] = slot{ends: from, term: tenure}, from-firstNotice
}
