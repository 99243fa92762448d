package reach

import (
	"math/rand/v2"
	"testing"
	"time"
)

const (
	step = 250 * time.Millisecond
	// ordinaryJoin is how long a proof and a view may take in a whole network.
	ordinaryJoin = 8 * time.Second
)

// rig draws for a gate as a view would: 20 times a second, and three times as often for the first 7 s of a new view.
type rig struct {
	*Gate
	t      *testing.T
	random *rand.Rand
	// filling is until when a new view is being drawn.
	now, filling time.Duration
	// Of population prefixes, live answer, after roundTrip.
	population, live  float64
	roundTrip         time.Duration
	progress          Progress
	redraws, surveyed int
	answers           map[time.Duration][]Try
	// onlySurveyed more prefixes answer surveys, but no draws.
	onlySurveyed float64
}

func newRig(t *testing.T, seed uint64, floor int, population, live float64) *rig {
	return &rig{
		Gate: NewGate(time.Hour, NewSize(Floors{All: floor}, usualShare, Usual{}, 0)), t: t, random: rand.New(rand.NewPCG(seed, 1)), now: time.Hour,
		population: population, live: live, roundTrip: step, progress: Progress{Filled: true}, answers: map[time.Duration][]Try{},
	}
}

func (r *rig) step() {
	r.now += step
	for _, try := range r.answers[r.now] {
		r.Meter.Answered(try, false)
	}
	delete(r.answers, r.now)
	if r.Advance(r.now, r.progress) {
		r.redraws, r.filling = r.redraws+1, r.now+7*time.Second
	}
	draws := 5
	if r.now < r.filling {
		draws = 15
	}
	survey := r.Survey(r.now, r.population)
	r.surveyed += survey
	for range survey {
		r.ask(r.Meter.Survey(r.now, r.population), r.live+r.onlySurveyed)
	}
	for range draws {
		r.ask(r.Meter.Try(r.now, r.population), r.live)
	}
}

func (r *rig) ask(try Try, live float64) {
	if r.random.Float64() < live/r.population {
		r.answers[r.now+r.roundTrip] = append(r.answers[r.now+r.roundTrip], try)
	}
}

// until fails the test unless the gate is in a phase within the limit.
func (r *rig) until(phase Phase, limit time.Duration) time.Duration {
	r.t.Helper()
	start := r.now
	for ; r.Phase() != phase; r.step() {
		if r.now-start >= limit {
			r.t.Fatalf("with %v of %v live it is in phase %d, not %d, after %v", r.live, r.population, r.Phase(), phase, limit)
		}
	}
	return r.now - start
}

// while fails the test unless the gate serves, or refuses, throughout.
func (r *rig) while(serving bool, duration time.Duration) {
	r.t.Helper()
	for start := r.now; r.now-start < duration; r.step() {
		if r.Serving(r.now) != serving {
			r.t.Fatalf("with %v of %v live, serving is %v after %v", r.live, r.population, !serving, r.now-start)
		}
	}
}

func TestGhostsNeitherMakeUpTheFloorNorHideIt(t *testing.T) {
	for seed := range uint64(20) {
		for _, population := range []float64{1000, 2000, 5000} {
			newRig(t, seed, 667, population, 520).while(false, 5*time.Minute)
			newRig(t, seed, 667, population, 1000).until(Serving, time.Minute)
		}
	}
}

func TestSmallNetworkIsCountedExactly(t *testing.T) {
	r := newRig(t, 1, 20, 20, 20)
	r.until(Serving, 20*time.Second)
	r.while(true, 5*time.Minute)
	newRig(t, 1, 20, 19, 19).while(false, 5*time.Minute)
}

func TestDeeperCutIsNoticedSooner(t *testing.T) {
	for left, limit := range map[float64]time.Duration{100: 7 * time.Second, 500: 11 * time.Second, 600: 45 * time.Second} {
		var sum time.Duration
		for seed := range uint64(50) {
			r := newRig(t, seed, 667, 1000, 1000)
			r.until(Serving, ordinaryJoin)
			r.while(true, 70*time.Second)
			r.live = left
			sum += r.until(Unproven, 2*limit)
		}
		if sum/50 > limit {
			t.Errorf("a cut to %v is noticed after %v on average", left, sum/50)
		}
	}
}

func TestNoiseStopsNobody(t *testing.T) {
	for seed := range uint64(10) {
		r := newRig(t, seed, 667, 1100, 850)
		r.until(Serving, 30*time.Second)
		r.while(true, time.Hour)
	}
}

func TestSlowAnswersAreNoCut(t *testing.T) {
	r := newRig(t, 1, 667, 1000, 1000)
	r.until(Serving, ordinaryJoin)
	r.roundTrip = 3500 * time.Millisecond
	r.while(true, 5*time.Minute)
}

func TestProgressCanOnlyDelay(t *testing.T) {
	r := newRig(t, 1, 667, 850, 850)
	r.progress = Progress{Learning: true}
	r.until(Proven, 5*time.Second)
	if waited := r.until(Filling, longestWait+step); waited < longestWait {
		t.Errorf("it waited %v for a memory that still grows", waited)
	}
	r.while(false, time.Minute)
	r.progress.Filled = true
	if r.until(Serving, step); r.redraws != 1 {
		t.Errorf("it drew %d views", r.redraws)
	}
}

// The cut comes between the proof and the view.
func TestViewMustBearOutTheProof(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(t, seed, 667, 850, 850)
		r.progress.Learning = true
		r.until(Proven, 5*time.Second)
		r.while(false, longestWait-2*step)
		r.live = 500
		r.while(false, time.Minute)
	}
}

func TestAnswersToEarlierTriesDoNotCountForANewView(t *testing.T) {
	r := newRig(t, 1, 667, 850, 850)
	r.progress.Learning = true
	r.until(Proven, 5*time.Second)
	r.now += step
	for range 1000 {
		r.answers[r.now+step] = append(r.answers[r.now+step], r.Meter.Try(r.now, 850))
	}
	r.now -= step
	r.progress.Learning, r.live = false, 100
	r.while(false, time.Minute)
}

// The first draws of a view answer, and then comes a cut. Attackers would get all the later slots.
func TestFirstBitOfAViewIsNoProof(t *testing.T) {
	r := newRig(t, 1, 800, 1000, 1000)
	r.until(Filling, ordinaryJoin)
	r.while(false, time.Second)
	r.live = 100
	r.while(false, time.Minute)
}

func TestProofLapsesInAStall(t *testing.T) {
	r := newRig(t, 1, 667, 1000, 1000)
	r.until(Serving, ordinaryJoin)
	if !r.Serving(r.now+longestStall) || r.Serving(r.now+longestStall+step) {
		t.Error("the proof does not last for just the longest stall")
	}
	r.now += longestStall
	r.step()
	if r.until(Serving, ordinaryJoin+wholeViewSpan-firstViewSpan); r.redraws != 2 {
		t.Errorf("it drew %d views", r.redraws)
	}
}

func TestShortfallIsTakenForYouthOnlyAtFirst(t *testing.T) {
	r := newRig(t, 1, 667, 1000, 100)
	if r.while(false, joinTime-time.Second); r.CutOff() {
		t.Error("a newcomer is cut off")
	}
	if r.while(false, 2*time.Second); !r.CutOff() {
		t.Error("it is still not cut off")
	}
	r = newRig(t, 1, 667, 1000, 1000)
	r.until(Serving, ordinaryJoin)
	r.live = 100
	if r.until(Unproven, 8*time.Second); !r.CutOff() {
		t.Error("a node that has served is not cut off")
	}
}

func TestLuckyProofDoesNotEndACut(t *testing.T) {
	r := newRig(t, 1, 8000, 12000, 12000)
	r.until(Serving, 10*time.Second)
	r.live = 3000
	r.until(Unproven, 20*time.Second)
	r.live, r.progress.Filled = 12000, false
	r.until(Filling, 20*time.Second)
	r.live = 3000
	for range 10 * time.Second / step {
		if !r.CutOff() {
			t.Fatalf("it is not cut off in phase %d", r.Phase())
		}
		r.step()
	}
	r.live, r.progress.Filled = 12000, true
	if r.until(Serving, 20*time.Second); r.CutOff() {
		t.Error("it serves, and is cut off")
	}
}

func TestBusyHostPutsOffItsView(t *testing.T) {
	r := newRig(t, 1, 800, 1000, 1000)
	r.progress.BacksOff = true
	r.while(false, 20*time.Second)
	if r.redraws > 0 {
		t.Error("it drew a view")
	}
	r.progress.BacksOff = false
	r.until(Serving, ordinaryJoin)
}

// A node that is cut off deals partial rounds as soon as it has holders, and each states a reach.
func TestReachIsStatedBeforeAnyTryHasSettled(t *testing.T) {
	r := newRig(t, 1, 1000, 600, 600)
	r.while(false, 2500*time.Millisecond)
	if live := r.Meter.Live(); live != 600 {
		t.Errorf("it counts %v of 600 prefixes", live)
	}
}

func TestFirstEstimateTakesInTheTriesThatMadeAProof(t *testing.T) {
	r := newRig(t, 1, 52, 61, 45)
	r.progress.Learning = true
	r.while(false, 2*time.Second)
	r.live = 61
	var before float64
	for r.Phase() == Unproven {
		before = r.Meter.Live()
		r.step()
	}
	if live := r.Meter.Live(); live <= before || live < 52 {
		t.Errorf("it counted %.1f prefixes before its proof of 52, and %.1f after", before, live)
	}
}

func TestEstimateIsNeverOverTheMemory(t *testing.T) {
	r := newRig(t, 1, 16, 19, 19)
	r.until(Serving, time.Minute)
	r.while(true, 30*time.Second)
	r.population, r.live = 11, 11
	r.until(Unproven, time.Second)
	if live := r.Meter.Live(); live > 11 {
		t.Errorf("it remembers 11 prefixes, and counts %v", live)
	}
}
