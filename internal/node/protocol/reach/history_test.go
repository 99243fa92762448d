package reach

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

var (
	firstHistory = flag.Uint64("history-seed", 0, "the seed of the first history")
	histories    = flag.Uint64("histories", 4, "how many histories to run")
)

const (
	members = 9
	// An era is the time between two events. A node is judged once it has had settling of it.
	era, settling = 150 * time.Second, 60 * time.Second
	// Under fairReach, attackers in a tenth are due over 15% of the samples. Under thinReach they are due over 14.3%. That takes longer
	// to tell, so a node has the whole era to stop, but may not start. Under lineReach it may serve, but only pressed, and in no
	// short spells. From borneReach it must serve.
	fairReach, thinReach, lineReach, borneReach = 2.0 / 3, 0.70, 0.735, 0.78
	// A proof may rest on the tries of the era before for so long.
	proofLag = 10 * time.Second
	// A node that is in no hurry rests for restSteps.
	restSteps = 3
)

// A member is a real gate that draws at a view's paces, and stands for a ninth of the honest prefixes.
type member struct {
	*Gate
	side int
	// The file in force has yet to reach it at fileDue.
	fileDue time.Duration
	answers []answer
	due     float64
	// stepped is its last step, and starts counts those of the era.
	stepped time.Duration
	starts  int
	// seen is the size that it has truly had in reach for an era, as the publishers have since lowered it.
	seen float64
}

type answer struct {
	Try
	size uint16
	at   time.Duration
}

// A network has a history of events. Days pass only in the dates of its files, since time lowers nothing.
type network struct {
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	date   time.Time
	file   Floors
	nodes  [members]*member
	// Attackers cross every cut, unless they hide, and state the lie. A memory holds ghosts times the network.
	honest, hostile, ghosts float64
	hiding                  bool
	lie                     uint16
	// peak is the largest size that anybody can have seen, as the publishers have since lowered it.
	peak float64
	// quiet is the least that the timer's node has reached in an era since the timer last ran.
	quiet float64
	log   []string
	// These count the eras in which a node had to refuse for its own size or only for its peers', was just under its line, had to serve, or was cured.
	ownHalts, toldHalts, nearLine, serves, cures int
}

func newNetwork(t *testing.T, seed uint64) *network {
	h := &network{t: t, random: rand.New(rand.NewPCG(seed, 72)), date: launch}
	h.ghosts = 1.02 + h.random.Float64()/2
	h.resize([]float64{120, 1000, 11_000}[seed%3])
	h.file = Floors{All: RightFloor(int(h.size())), Confirmed: launch, Serial: 1}
	for i := range h.nodes {
		h.nodes[i] = new(member)
		h.start(h.nodes[i], Usual{})
	}
	return h
}

func (h *network) size() float64 { return h.honest + h.hostile }

func (h *network) resize(size float64) {
	size = min(max(size, 60), 40_000)
	h.honest, h.hostile = 0.9*size, 0.1*size
}

func (h *network) start(n *member, saved Usual) {
	n.Gate, n.answers, n.stepped = NewGate(h.now, NewSize(h.file, FloorShare, saved, time.Minute)), nil, h.now
	n.Size.SetWallClock(h.date)
	n.SetDrawn(1)
}

// reached returns the members on a node's side, and how many of its live prefixes are honest and hostile.
func (h *network) reached(n *member) (peers []*member, honest, hostile float64) {
	peers = slices.DeleteFunc(slices.Clone(h.nodes[:]), func(p *member) bool { return p.side != n.side })
	if !h.hiding {
		hostile = h.hostile
	}
	return peers, h.honest * float64(len(peers)) / members, hostile
}

// step lets attackers answer within a step, and honest peers in two.
func (h *network) step(n *member, peers []*member, honest, hostile float64) {
	if h.now >= n.fileDue && n.Size.floors != h.file {
		n.Size.SetFloors(h.file)
	}
	seconds := (h.now - n.stepped).Seconds()
	if rests := n.Open() && !n.Pressed() || n.CutOff() && !n.Hopeful(); rests && h.now-n.stepped < restSteps*step {
		return
	}
	n.stepped, n.answers = h.now, slices.DeleteFunc(n.answers, func(a answer) bool {
		if a.at <= h.now {
			n.Meter.Answered(a.Try)
			n.Heard(a.Try, a.size, false)
		}
		return a.at <= h.now
	})
	population := h.ghosts * h.size()
	if begins, _ := n.Advance(h.now, population, false, usualStock); begins && h.now%era > proofLag {
		n.starts++
	}
	ask := func(try Try) {
		drawn := h.random.Float64() * population
		switch {
		case drawn < hostile:
			n.answers = append(n.answers, answer{try, h.lie, h.now + step})
		case drawn < hostile+honest:
			var size uint16
			if peer := &peers[h.random.IntN(len(peers))].Size; peer.ShrunkAt() >= n.Size.ShrunkAt() {
				size = uint16(peer.Own())
			}
			n.answers = append(n.answers, answer{try, size, h.now + 2*step})
		}
	}
	const mostTries = 120
	pace, extra := 10.0, 0.0
	if n.Open() {
		pace, extra = 20/n.Meter.Share(), max(n.Wanted(0)-20, 0)/n.Meter.Share()
	} else if n.Hopeful() {
		pace = max(60, 20/n.HopedShare())
	}
	for n.due += min(pace, mostTries) * seconds; n.due >= 1; n.due-- {
		ask(n.Meter.Try(h.now, population))
	}
	for range int(min(extra, 200) * seconds) {
		ask(n.Meter.Extra(h.now, population))
	}
	n.Spend(int(soundingCost*float64(n.Soundings())), 0)
	for range n.Soundings() {
		ask(n.Meter.Sound(h.now, population))
	}
}

// pass runs an era, and judges each node by what is true.
func (h *network) pass(event string, args ...any) {
	h.log = append(h.log, fmt.Sprintf(event, args...))
	var served, unpressed [members]float64
	var steps [members]func()
	for i, n := range h.nodes {
		peers, honest, hostile := h.reached(n)
		n.starts, steps[i] = 0, func() { h.step(n, peers, honest, hostile) }
	}
	for since := step; since <= era; since += step {
		h.now += step
		for i, n := range h.nodes {
			if steps[i](); since > settling && n.Open() {
				served[i] += float64(step) / float64(era-settling)
				if !n.Pressed() {
					unpressed[i] += float64(step) / float64(era-settling)
				}
			}
		}
	}
	for _, n := range h.nodes {
		_, honest, hostile := h.reached(n)
		h.peak = max(h.peak, honest+hostile)
	}
	_, honest, hostile := h.reached(h.nodes[0])
	h.quiet = min(cmp.Or(h.quiet, math.Inf(1)), honest+hostile)
	for i, n := range h.nodes {
		if n.fileDue <= h.now {
			h.judge(n, served[i], unpressed[i])
		}
	}
	for i, n := range h.nodes {
		if _, honest, hostile := h.reached(n); unpressed[i] > 0.99 {
			n.seen = max(n.seen, honest+hostile)
		}
	}
}

func (h *network) judge(n *member, served, unpressed float64) {
	peers, honest, hostile := h.reached(n)
	live, informed := honest+hostile, 0.0
	for _, peer := range peers {
		if live < fairReach*peer.seen {
			informed += honest / float64(len(peers))
		}
	}
	fail := func(promise string) {
		h.t.Fatalf("%s: a node that reaches %.0f served %.0f%% of the time. It has seen %.0f, keeps %.0f, is told %.0f and has the floor %d. The peak is %.0f, and %.0f%% of its memory answers.\n%s",
			promise, live, 100*served, n.seen, n.Size.Usual(), n.Size.stated, n.Size.Floor(), h.peak, 100*n.Meter.Share(), strings.Join(h.log, "\n"))
	}
	switch {
	case live < fairReach*n.seen:
		if h.ownHalts++; served > 0 {
			fail("unfair at a size that it has seen")
		}
	case live < thinReach*n.seen && (n.Open() || n.starts > 0):
		fail("has no margin at a size that it has seen")
	case live < lineReach*n.seen && informed < live/3:
		if h.nearLine++; unpressed > 0 || n.starts > 1 {
			fail("has too little margin just under its line")
		}
	case informed >= live/3:
		if h.toldHalts++; served > 0 && !n.Size.kept.Accepted {
			fail("unfair at a size that a third of its peers have seen")
		}
	// A network can grow on the other side of a cut, and attackers with it.
	case live >= borneReach*max(h.peak, float64(h.file.All)/FloorShare) && hostile <= live*attackerShare/LeastShare:
		if h.serves++; served < 0.99 {
			fail("halted in a loss that can be borne")
		}
	}
}

// publish spreads a file within 10 s. It lowers what has been seen to a share.
func (h *network) publish(floor int, share float64) {
	h.file.All, h.file.Serial, h.peak = floor, h.file.Serial+1, share*h.peak
	for _, n := range h.nodes {
		n.fileDue, n.seen = h.now+time.Duration(h.random.Int64N(int64(10*time.Second))), share*n.seen
	}
}

// Timer is the real timer's step at a node that serves, for its counts now and at its quietest. An external test sets it, since it imports this package.
var Timer func(floor, usual, live, quiet int) (next int, confirmed bool, err error)

// runTimer lets days pass, and then runs the timer at the first node.
func (h *network) runTimer(days int) {
	h.date = h.date.AddDate(0, 0, days)
	for _, n := range h.nodes {
		n.Size.SetWallClock(h.date)
	}
	n := h.nodes[0]
	_, honest, hostile := h.reached(n)
	floor, confirmed, err := Timer(h.file.All, int(math.Round(n.Size.Usual())), int(honest+hostile), int(h.quiet))
	switch h.quiet = 0; {
	case err != nil || !n.Open() || n.Pressed():
	case confirmed:
		h.file.Confirmed = h.date
		h.publish(floor, 1-max(1.0/stepParts, 1/FloorShare/h.peak))
	case floor != h.file.All:
		h.publish(floor, 1)
	}
}

// accept is a person's word, in a network that is whole. A newcomer starts, and one node takes no file for an era.
func (h *network) accept() {
	h.hiding = false
	for _, n := range h.nodes {
		if n.side = 0; !n.Open() {
			h.cures++
		}
	}
	h.wipe(h.nodes[1])
	h.publish(RightFloor(int(h.size())), 0)
	h.file.Confirmed, h.file.ShrunkAt, h.nodes[2].fileDue = h.date, h.file.Serial, h.now+era+step
	h.pass("a person accepts %.0f", h.size())
}

func (h *network) wipe(n *member) {
	h.start(n, Usual{})
	n.seen = 0
}

func (h *network) happen() {
	r := h.random
	h.lie = []uint16{0, 1, uint16(1.4 * h.size()), math.MaxUint16}[r.IntN(4)]
	switch factor := 1 + r.Float64(); r.IntN(11) {
	case 0:
		h.resize(factor * h.size())
		h.pass("it grows to %.0f", h.size())
		fallthrough
	case 1, 2:
		h.runTimer([]int{1, 30}[r.IntN(2)])
		apart := 1 + r.IntN(members/2)
		for i, nth := range r.Perm(members) {
			h.nodes[nth].side = min(max(apart-i, 0), 1)
		}
		h.pass("%d of %d are cut off, just as the timer leaves %+v", apart, members, h.file)
		fallthrough
	case 3:
		// Those that keep their disks can be as few as a third.
		wiped := r.IntN(1 + 2*members/3)
		for i, nth := range r.Perm(members) {
			if n := h.nodes[nth]; i < wiped {
				h.wipe(n)
			} else {
				h.start(n, n.Size.Lasting())
			}
		}
		h.pass("all restart, %d without their disks", wiped)
	case 4:
		before := h.size()
		h.resize(factor * before)
		h.pass("a crowd makes it %.0f", h.size())
		h.resize(before)
		h.pass("the crowd leaves")
	case 5:
		h.resize(h.size() / factor)
		h.pass("it shrinks to %.0f", h.size())
	case 6, 7:
		for _, n := range h.nodes {
			n.side = 0
		}
		h.hiding = r.IntN(2) == 0
		h.pass("it heals, and attackers hide: %v", h.hiding)
	case 8, 9:
		h.accept()
	case 10:
		h.resize(h.peak * (0.66 + 0.075*(factor-1)))
		h.pass("it has just too few, with %.0f", h.size())
	}
}

func TestNoHistoryMakesANodeUnfairOrHaltsItBeyondOneWord(t *testing.T) {
	t.Parallel()
	var sum network
	tame := func() bool {
		return min(sum.ownHalts, sum.toldHalts, sum.nearLine, sum.serves, sum.cures) < int(*histories)
	}
	// A few histories can lack one kind of era by chance. More are then judged.
	for seed, end := *firstHistory, *firstHistory+*histories; seed < end || tame() && seed < end+4; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			h := newNetwork(t, seed)
			h.pass("it is launched with %.0f", h.size())
			for range 20 {
				h.happen()
			}
			h.accept()
			sum.nearLine += h.nearLine
			sum.ownHalts, sum.toldHalts, sum.serves, sum.cures = sum.ownHalts+h.ownHalts, sum.toldHalts+h.toldHalts, sum.serves+h.serves, sum.cures+h.cures
		})
	}
	t.Logf("nodes had to refuse for their own size %d times and for their peers' %d, and to serve %d; %d were just under their line, and %d were cured", sum.ownHalts, sum.toldHalts, sum.serves, sum.nearLine, sum.cures)
	if tame() {
		t.Error("the histories are too tame")
	}
}

// Attackers hide every other day. One node is off all the while.
func TestANetworkThatShrinksAtTheTimersPaceNeedsNoPerson(t *testing.T) {
	t.Parallel()
	for seed := *firstHistory; seed < *firstHistory+3; seed++ {
		h := newNetwork(t, seed)
		h.lie = math.MaxUint16
		h.pass("it is launched with %.0f", h.size())
		saved := h.nodes[1].Size.Lasting()
		for day := range 20 {
			h.resize(h.size() - float64(TimerStep(h.file.All))/FloorShare)
			h.hiding = day%2 == 0
			h.runTimer(1)
			h.pass("it has %.0f, under %+v", h.size(), h.file)
		}
		h.start(h.nodes[1], saved)
		if h.pass("a node returns"); h.serves != 22*members {
			t.Errorf("seed %d: only %d times did a node have to serve, and the floor is %d for %.0f", seed, h.serves, h.file.All, h.size())
		}
	}
}
