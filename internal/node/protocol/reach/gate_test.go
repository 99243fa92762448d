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

// usualStock is that of the usual view.
var usualStock = Stock{Draws: 367, Keeps: 23500 * time.Millisecond}

// rig draws for a gate at a view's paces: 20 times a second while it serves, 10 while it has no hope, and
// otherwise 60, or up to 120 among ghosts. While it serves it makes up for silence, with up to 20 more a second, or wholly if it is pressed.
// It also makes the soundings that the gate asks for.
type rig struct {
	*Gate
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	// Of population prefixes, live answer, after roundTrip.
	population, live float64
	roundTrip        time.Duration
	answers          map[time.Duration][]Try
	// due draws are still to be made, and made counts all. missed holds the silent ones of the last 4 s.
	due, made, sounded float64
	missed             [patience]float64
	// proofs counts the starts, and proofFrom is the first draw of the latest.
	proofs    int
	proofFrom time.Duration
}

func newRig(t *testing.T, seed uint64, floor int, population, live float64) *rig {
	return &rig{
		Gate: NewGate(time.Hour, NewSize(Floors{All: floor}, usualShare, Usual{}, 0)), t: t, random: rand.New(rand.NewPCG(seed, 1)), now: time.Hour,
		population: population, live: live, roundTrip: step, answers: map[time.Duration][]Try{},
	}
}

func (r *rig) pace() float64 {
	switch {
	case r.Pressed():
		return r.Wanted(0) * r.population / r.live
	case r.Open():
		return 20 + min(r.missed[r.now/step%patience]/step.Seconds(), 20)
	case r.Hopeful():
		return min(max(60, 20/r.Meter.Share()), 120)
	}
	return 10
}

func (r *rig) draw() float64 { return r.random.Float64() * r.population }

func (r *rig) step() {
	r.now += step
	for _, try := range r.answers[r.now] {
		r.Meter.Answered(try)
	}
	delete(r.answers, r.now)
	if begins, from := r.Advance(r.now, r.population, false, usualStock); begins {
		r.proofs, r.proofFrom = r.proofs+1, from
	}
	r.due += r.pace() * step.Seconds()
	missed := &r.missed[r.now/step%patience]
	for *missed = 0; r.due >= 1; r.due-- {
		r.made++
		try := r.Meter.Try(r.now, r.population)
		if r.draw() < r.live {
			r.answers[r.now+r.roundTrip] = append(r.answers[r.now+r.roundTrip], try)
		} else {
			*missed++
		}
	}
	r.Spend(int(soundingCost*float64(r.Soundings())), 0)
	for range r.Soundings() {
		r.sounded++
		if try := r.Meter.Sound(r.now, r.population); r.draw() < r.live {
			r.answers[r.now+r.roundTrip] = append(r.answers[r.now+r.roundTrip], try)
		}
	}
}

// until fails the test unless the gate serves, or refuses, within the limit.
func (r *rig) until(serving bool, limit time.Duration) time.Duration {
	r.t.Helper()
	start := r.now
	for ; r.Open() != serving; r.step() {
		if r.now-start >= limit {
			r.t.Fatalf("with %v of %v live, serving is not %v after %v", r.live, r.population, serving, limit)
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
			newRig(t, seed, 667, population, 1000).until(true, time.Minute)
		}
	}
}

func TestSmallNetworkIsCountedExactly(t *testing.T) {
	r := newRig(t, 1, 20, 20, 20)
	r.until(true, 20*time.Second)
	r.while(true, 5*time.Minute)
	newRig(t, 1, 20, 19, 19).while(false, 5*time.Minute)
}

func TestDeeperCutIsNoticedSooner(t *testing.T) {
	for left, limit := range map[float64]time.Duration{100: 7 * time.Second, 500: 12 * time.Second, 600: 45 * time.Second} {
		var sum time.Duration
		for seed := range uint64(50) {
			r := newRig(t, seed, 667, 1000, 1000)
			r.until(true, ordinaryJoin)
			r.while(true, 70*time.Second)
			r.live = left
			sum += r.until(false, 2*limit)
		}
		if sum/50 > limit {
			t.Errorf("a cut to %v is noticed after %v on average", left, sum/50)
		}
	}
}

func TestNoiseStopsNobody(t *testing.T) {
	for seed := range uint64(10) {
		r := newRig(t, seed, 667, 1100, 850)
		r.until(true, 30*time.Second)
		r.while(true, time.Hour)
	}
}

func TestSlowAnswersAreNoCut(t *testing.T) {
	r := newRig(t, 1, 667, 1000, 1000)
	r.until(true, ordinaryJoin)
	r.roundTrip = 3500 * time.Millisecond
	r.while(true, 5*time.Minute)
}

// The floor is stale, and is met long before the memory is whole.
func TestProofIsFromAMemoryThatIsUpToDate(t *testing.T) {
	r := newRig(t, 1, 100, 200, 200)
	for range 10 {
		r.while(false, 2*time.Second)
		r.population, r.live = 1.2*r.population, 1.2*r.live
	}
	grown := r.now
	if r.until(true, ordinaryJoin); r.proofFrom < grown {
		t.Errorf("it deals from draws that were made %v before the memory last grew", grown-r.proofFrom)
	}
}

// The first draws answer, which would be a proof by themselves, and then comes a cut. Attackers would get the later slots.
func TestFirstBitOfAViewIsNoProof(t *testing.T) {
	for seed := range uint64(20) {
		for _, left := range []float64{100, 500} {
			for _, whole := range []time.Duration{time.Second, 2 * time.Second} {
				r := newRig(t, seed, 667, 850, 850)
				r.while(false, whole)
				r.live = left
				r.while(false, time.Minute)
			}
		}
	}
}

func TestAnswersToTriesFromBeforeARestartDoNotCount(t *testing.T) {
	r := newRig(t, 1, 667, 850, 100)
	r.step()
	for range 1000 {
		r.answers[r.now+step] = append(r.answers[r.now+step], r.Meter.Try(r.now, 850))
	}
	r.Restart(r.now)
	r.while(false, time.Minute)
}

// The winners of old draws have left the view, so a proof from those would have nothing to deal.
func TestLowerFloorTakesFreshDraws(t *testing.T) {
	r := newRig(t, 1, 1200, 1000, 1000)
	r.while(false, time.Minute)
	r.live = 600
	r.while(false, time.Minute)
	r.Size.SetFloors(Floors{All: 300})
	r.while(false, 2*time.Second)
	r.until(true, ordinaryJoin)
}

// Cuts can be timed to each start, and a node that is not pressed notices them much sooner. Any other must bear the loss.
func TestNodeStopsOverItsLineOnlyJustAfterAShortSpell(t *testing.T) {
	for _, c := range []struct {
		cut           bool
		spell, served time.Duration
		stops         bool
	}{{true, 0, 0, true}, {true, shortSpell / 2, probation / 2, true}, {true, 0, probation, false}, {true, shortSpell, 0, false}, {false, 0, 0, false}} {
		r := newRig(t, 1, 800, 1000, 1000)
		r.SetDrawn(1)
		if r.until(true, ordinaryJoin); c.cut {
			r.while(true, c.spell)
			r.live = 100
			r.until(false, 10*time.Second)
			r.while(false, 30*time.Second)
			// A heal takes 2 s to notice, and the rig does not sprint.
			r.live = 1000
			r.until(true, 2*time.Second+time.Duration(usualStock.Draws)*time.Second/60+step)
		}
		r.while(true, c.served)
		if r.live = 755; c.stops {
			r.until(false, probation/2)
			r.until(true, time.Minute)
		}
		r.while(true, time.Minute)
	}
}

func TestProofLapsesInAStall(t *testing.T) {
	r := newRig(t, 1, 667, 1000, 1000)
	r.until(true, ordinaryJoin)
	if !r.Serving(r.now+longestStall) || r.Serving(r.now+longestStall+step) {
		t.Error("the proof does not last for just the longest stall")
	}
	r.now += longestStall
	r.step()
	if r.until(true, ordinaryJoin); r.proofs != 2 {
		t.Errorf("it made %d proofs", r.proofs)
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
	r.until(true, ordinaryJoin)
	r.live = 100
	if r.until(false, 8*time.Second); !r.CutOff() {
		t.Error("a node that has served is not cut off")
	}
}

func TestOnlyAProofEndsACut(t *testing.T) {
	r := newRig(t, 1, 8000, 12000, 12000)
	r.until(true, 10*time.Second)
	r.live = 3000
	r.until(false, 20*time.Second)
	r.while(false, 10*time.Second)
	for r.live = 12000; !r.Hopeful(); {
		r.step()
	}
	r.live = 3000
	for range 10 * time.Second / step {
		if r.step(); !r.CutOff() {
			t.Fatal("a hope has ended the cut")
		}
	}
	r.live = 12000
	if r.until(true, 20*time.Second); r.CutOff() {
		t.Error("it serves, and is cut off")
	}
}

// On a link that comes and goes, the estimate is often over the requirement while the proof is lacking.
func TestShortIsUnderTheRequirementWhileANodeIsCutOff(t *testing.T) {
	r, recovering := newRig(t, 1, 19, 24, 24), 0
	r.until(true, ordinaryJoin)
	for range 10 * time.Minute / step {
		if r.live = 24; r.now%(40*time.Second) < 10*time.Second {
			r.live = 12
		}
		if r.step(); r.CutOff() && r.Meter.Short() >= 19 {
			t.Fatalf("it is cut off by a count of %.1f", r.Meter.Short())
		}
		if r.CutOff() && r.Meter.Live() >= 19 {
			recovering++
		}
	}
	if recovering == 0 {
		t.Error("the estimate never rose before the proof")
	}
}

func TestHopeIsRareInACut(t *testing.T) {
	const steps = int(time.Hour / step)
	r, hopes := newRig(t, 1, 8000, 10_000, 5500), 0
	for range steps {
		if r.step(); r.Hopeful() {
			hopes++
		}
	}
	if hopes > steps/50 {
		t.Errorf("it hopes at %d of %d steps", hopes, steps)
	}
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
	r.while(false, 2*time.Second)
	r.live = 61
	if r.until(true, ordinaryJoin); r.Meter.Live() < 52 {
		t.Errorf("it counts %.1f prefixes after its proof of 52", r.Meter.Live())
	}
}

func TestEstimateIsNeverOverTheMemory(t *testing.T) {
	r := newRig(t, 1, 16, 19, 19)
	r.until(true, time.Minute)
	r.while(true, 30*time.Second)
	r.population, r.live = 11, 11
	r.until(false, time.Second)
	if live := r.Meter.Live(); live > 11 {
		t.Errorf("it remembers 11 prefixes, and counts %v", live)
	}
}

func TestNewcomerThatIsMakingItsProofIsNotCutOff(t *testing.T) {
	r := newRig(t, 1, 800, 500, 500)
	r.while(false, joinTime-time.Second)
	for r.population, r.live = 1000, 1000; !r.Open(); r.step() {
		if r.CutOff() {
			t.Fatal("it is cut off")
		}
	}
}

func TestProofOutlastsALongStepOnlyWhileItsTriesAreRecent(t *testing.T) {
	for length, proofs := range map[time.Duration]int{longestStall + time.Second: 1, recentTime + time.Second: 2} {
		r := newRig(t, 1, 667, 1000, 1000)
		r.until(true, ordinaryJoin)
		r.while(true, time.Minute)
		waiting, began := r.answers[r.now+step], r.now
		for ; r.now < began+length; r.now += step {
			if r.Awake(r.now); r.Serving(r.now) && r.now > r.shown+recentTime || !r.Serving(r.now) && proofs == 1 {
				t.Fatalf("%v into a step, serving is %v", r.now-began, r.Serving(r.now))
			}
		}
		r.answers[r.now+step] = waiting
		r.step()
		if r.until(true, ordinaryJoin); r.proofs != proofs {
			t.Errorf("after a step of %v it has made %d proofs", length, r.proofs)
		}
	}
}

// The tries that press a node are few, and were picked for being the worst of many runs.
func TestLostAnswersOfAMomentStateNoDeepCut(t *testing.T) {
	pressed := 0
	for seed := range uint64(300) {
		r := newRig(t, seed, 800, 1000, 1000)
		r.SetDrawn(1)
		r.until(true, ordinaryJoin)
		r.while(true, 40*time.Second)
		lossy, left := int(4+seed%8), float64(seed%5*100)
		for n := range 60 {
			if r.live = 1000; n < lossy {
				r.live = left
			}
			if r.step(); r.Pressed() {
				if pressed++; r.Reach() < unfairShare {
					t.Fatalf("seed %d: it serves, and states a reach of %.2f", seed, r.Reach())
				}
			}
		}
	}
	if pressed == 0 {
		t.Error("no node was pressed")
	}
}
