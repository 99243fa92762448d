package netfile

import (
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

var launched = time.Date(2027, 1, 4, 3, 0, 0, 0, time.UTC)

// confirmedAtLaunch returns a first file with a map, and some more lines.
func confirmedAtLaunch(t testing.TB, floor int, more string) *File {
	unit := "family = 'ipv4'\nasmap = 'a.map'\nasmap-sha256 = '" + strings.Repeat("a", 64) + "'\nas-cap = 25.0\n"
	return parsed(t, signedBy(t, unit+"confirmed = '"+string(DateOf(launched))+"'\n"+more+trio.text(1, floor), alice, bob))
}

func chainAt(t testing.TB, local *File, now *time.Time) *Chain {
	c := chainOf(t, local.Text)
	c.Clock = func() time.Time { return *now }
	return c
}

const inMarch = "next-date = '2027-03-01T12:00:00Z'\nnext-min-prefixes = 2000\nnext-asmap-sha256 = 'none'\n"

func TestATimersKeyChangesNothingButTheFloorAndItsDate(t *testing.T) {
	now := launched.Add(time.Hour)
	thefts := map[string]any{
		"min-prefixes": 8, "confirmed": DateOf(now.Add(30 * day)), "shrunk-at": 2, "seeds": []string{"192.0.2.9:1"}, "votes": true,
		"asmap": "b.map", "asmap-sha256": strings.Repeat("b", 64), "as-cap": 50.0, "family": "ipv6", "private": true, "ipv4-prefix": 24, "ipv6-prefix": 48,
		"unit-since": DateOf(now), "moved-min-prefixes": 8, "next-date": DateOf(now), "next-min-prefixes": 8, "next-family": "ipv6", "next-as-cap": 900.0,
	}
	first := confirmedAtLaunch(t, 1000, inMarch)
	files := []*File{
		made(t, first.Turned().Step, nil, trio.timer), made(t, first.Step, map[string]any{"next-date": nil}, trio.timer),
		made(t, first.Step, floorOf(1100), trio.timer), made(t, first.Step, map[string]any{"confirmed": nil}, trio.timer),
	}
	for key, value := range thefts {
		files = append(files, made(t, first.Next, map[string]any{key: value}, trio.timer), made(t, first.Step, map[string]any{key: value}, trio.timer))
	}
	// He may also claim that his settings are older than the node's, or leave his file beside a later one.
	liar := *first
	liar.origins = [len(topics)]origin{}
	files = append(files, made(t, liar.Step, floorOf(8), trio.timer))
	later := made(t, first.Next, map[string]any{"serial": 5}, alice, bob)
	for _, theft := range files {
		for _, node := range []*Chain{chainAt(t, first, &now), chainAt(t, later, &now)} {
			node.private = true
			before := node.InForce().Settings
			_, _ = node.Take(theft.Signed), node.Publish(theft)
			if changes := restarted(t, node.files[0].Text, node).InForce().changesFrom(&before); len(changes) > 0 {
				t.Errorf("he has changed %v", changes)
			}
		}
	}
}

func TestNoRunOfAThiefsFilesOutpacesTheTimer(t *testing.T) {
	for seed := range uint64(8) {
		random, now := rand.New(rand.NewPCG(seed, 0)), launched
		first, sign, moved := confirmedAtLaunch(t, 1000, inMarch), 1-2*int(seed%2), 0
		node := chainAt(t, first, &now)
		for range 60 {
			now = now.Add(time.Duration(random.Int64N(int64(8 * time.Hour))))
			f := parsed(t, node.InForce().Text)
			key := oneOf(random, []string{"min-prefixes", "next-min-prefixes"})
			was, _ := f.values()[key].(int)
			values := map[string]any{key: was + sign*random.IntN(3)*reach.TimerStep(was)}
			if random.IntN(2) == 0 {
				values["confirmed"] = DateOf(now.Add(time.Duration(random.Int64N(int64(6*day))) - 3*day))
			}
			if node.Take(made(t, f.Step, values, trio.timer).Signed) == nil {
				moved++
			}
			got, most := node.InForce(), math.Pow(1/0.98, float64(now.Sub(launched)+StepLead)/float64(day))
			for _, ratio := range []float64{float64(got.Floor()) / 1000, float64(got.NextMinPrefixes) / 2000} {
				if max(ratio, 1/ratio) > most || got.Confirmed.Time().After(now.Add(StepLead)) {
					t.Fatalf("seed %d: after %v the node goes by\n%s", seed, now.Sub(launched), got.Text)
				}
			}
		}
		if moved == 0 {
			t.Errorf("seed %d: the node took no file", seed)
		}
	}
}

// The timer runs at any hour of each day, through an announced date. People publish now and then, and nodes are off for weeks.
func TestEveryNodeFollowsAnHonestTimerWhateverItHasMissed(t *testing.T) {
	for seed := range uint64(6) {
		random, now := rand.New(rand.NewPCG(seed, 1)), launched
		first := confirmedAtLaunch(t, oneOf(random, []int{30, 1000}), inMarch)
		own, others := chainAt(t, first, &now), []*Chain{chainAt(t, first, &now), chainAt(t, first, &now)}
		for days := range 70 {
			now = launched.Add(time.Duration(days)*day + time.Duration(random.Int64N(int64(day))))
			f := parsed(t, own.InForce().Text).At(now)
			next := made(t, f.Step, map[string]any{"min-prefixes": f.Floor() + oneOf(random, []int{-1, 0, 1, 1})*reach.TimerStep(f.Floor()), "confirmed": DateOf(now)}, trio.timer)
			if random.IntN(12) == 0 {
				next = made(t, f.Next, oneOf(random, []map[string]any{
					{"min-prefixes": 20 + f.Floor()/2, "shrunk-at": f.Serial + 1, "confirmed": DateOf(now)}, {"votes": !f.Votes}, nil,
				}), alice, bob)
			}
			if err := own.Publish(next); err != nil {
				t.Fatalf("seed %d, day %d: %v", seed, days, err)
			}
			if random.IntN(10) == 0 {
				own = restarted(t, first.Text, own)
				own.Clock = others[0].Clock
			}
			for i, node := range append(others, chainAt(t, first, &now)) {
				if i > 0 && random.IntN(10) > 0 {
					continue
				}
				if catchUp(node, own); node.Version() != own.Version() {
					t.Fatalf("seed %d, day %d: node %d has stayed at serial %d: %v", seed, days, i, node.Newest().Serial, node.Take(next.Signed))
				}
			}
		}
	}
}

func TestATimerWritesDownTheCapThatAFileOfAnEarlierReleaseLacks(t *testing.T) {
	first := parsed(t, signedBy(t, "asmap = 'a.map'\n"+trio.text(1, 1000), alice, bob))
	if err := chainOf(t, first.Text).Take(made(t, first.Step, map[string]any{"as-cap": 50.0}, trio.timer).Signed); !errors.Is(err, wire.ErrNeedsPublishers) {
		t.Errorf("twice the usual cap: %v", err)
	}
	if got := chainOf(t, first.Text, made(t, first.Step, floorOf(1020), trio.timer).Text).InForce().ASCap; got != 25 {
		t.Errorf("the cap is %v", got)
	}
}

func TestWhatATimerHadSetUnderAnEarlierReleaseStillOpens(t *testing.T) {
	first := confirmedAtLaunch(t, 1000, "")
	wantFloor(t, NewChain(first, false, [][]byte{made(t, first.Next, floorOf(500), trio.timer).Signed}), 500)
}

func TestANewcomerWithAnOldFileTakesNoFloorThatRunningNodesRefuse(t *testing.T) {
	first, now := confirmedAtLaunch(t, 1000, ""), launched.Add(100*day)
	confirmed := made(t, first.Step, map[string]any{"confirmed": DateOf(now)}, trio.timer)
	running, newcomer := chainAt(t, first, &now), chainAt(t, first, &now)
	theft := made(t, confirmed.Step, floorOf(200), trio.timer)
	if running.Take(confirmed.Signed) != nil || running.Take(theft.Signed) == nil {
		t.Fatal("the running node does not have the timer's floor")
	}
	knownbug.Shows(t, "timer-thief-misleads-newcomer", newcomer.Take(theft.Signed) == nil, "the newcomer has the floor %d", newcomer.InForce().Floor())
}

func TestARestartRenewsNoAllowance(t *testing.T) {
	first, now := confirmedAtLaunch(t, 1000, ""), launched
	step := made(t, first.Step, floorOf(1020), trio.timer)
	node := chainAt(t, first, &now)
	if err := node.Take(step.Signed); err != nil {
		t.Fatal(err)
	}
	again := restarted(t, first.Text, node)
	again.Clock = node.Clock
	second := made(t, step.Step, floorOf(1040), trio.timer)
	wantError(t, again.Publish(second), "faster than a step a day")
	if now = now.Add(day); again.Publish(second) != nil {
		t.Error("it refuses the next day's step")
	}
}

func TestTheTimersNextFileUndoesAWrongClock(t *testing.T) {
	for _, off := range []time.Duration{-30 * day, -3 * day, 3 * day, 30 * day} {
		first, wrong, now := confirmedAtLaunch(t, 1000, ""), launched.Add(off), launched.Add(day)
		own, peer := chainAt(t, first, &wrong), chainAt(t, first, &now)
		misdated := made(t, first.Step, map[string]any{"confirmed": DateOf(wrong)}, trio.timer)
		if own.Publish(misdated) != nil || peer.Take(misdated.Signed) == nil {
			t.Fatalf("%v: its node refuses the file, or a peer takes it", off)
		}
		wrong = now
		right := made(t, misdated.Step, map[string]any{"min-prefixes": 1020, "confirmed": DateOf(now)}, trio.timer)
		if err := errors.Join(own.Publish(right), peer.Take(right.Signed)); err != nil {
			t.Errorf("%v: %v", off, err)
		}
	}
}

// Bob is replaced at one node, while he signs a cure at another, and the timer runs there.
func TestATimerPassesOnAFileThatAChangeOfKeysHasCrossedOnlyIfOneOfItsSignersStays(t *testing.T) {
	first, now := confirmedAtLaunch(t, 1000, ""), launched.Add(time.Hour)
	cure := made(t, first.Next, map[string]any{"min-prefixes": 400, "shrunk-at": 2}, alice, bob)
	step := made(t, cure.Step, floorOf(408), trio.timer)
	for stays, want := range map[key]int{alice: 408, erin: 1000} {
		text, err := first.Change(first.Rotate(Keys{[]string{stays.public, carol.public, dave.public}, first.Timers, 2}, proposer.public), nil)
		if err != nil {
			t.Fatal(err)
		}
		change := signedBy(t, string(first.Replacing(text)), alice, carol, dave, proposer)
		own, away, newcomer := chainAt(t, first, &now), chainAt(t, first, &now), chainAt(t, first, &now)
		if err := errors.Join(own.Publish(cure), own.Publish(step), own.Take([]byte(change)), away.Take([]byte(change))); err != nil {
			t.Fatal(err)
		}
		if _ = away.Take(cure.Signed); away.InForce().Floor() != 1000 {
			t.Error("a replaced key has a say")
		}
		for n := 1; own.Merged(n) != nil; n++ {
			_ = away.Take(own.Merged(n))
		}
		wantFloor(t, away, want)
		if err := own.Publish(made(t, parsed(t, own.InForce().Text).Step, nil, trio.timer)); err != nil {
			t.Fatal(err)
		}
		catchUp(newcomer, restarted(t, first.Text, own))
		if wantFloor(t, newcomer, want); stays == erin {
			knownbug.Shows(t, "crossed-file-loses-all-signers", newcomer.Version() != own.Version(), "the newcomer has serial %d", newcomer.Newest().Serial)
		}
	}
}

// The node starts from a file after the change of keys, and gets that while a transfer is under way.
func TestACrossedFileAndItsChangeOfKeysOutlastATransferAndARestart(t *testing.T) {
	first, now := confirmedAtLaunch(t, 1000, ""), launched.Add(time.Hour)
	text, err := first.Change(first.Rotate(Keys{[]string{alice.public, carol.public, dave.public}, first.Timers, 2}, proposer.public), nil)
	if err != nil {
		t.Fatal(err)
	}
	change := parsed(t, signedBy(t, string(first.Replacing(text)), alice, carol, proposer))
	recent, cure := made(t, change.Next, map[string]any{"votes": true}, alice, carol), made(t, first.Next, floorOf(400), alice, bob)
	node := chainAt(t, recent, &now)
	_, keep := node.Fork()
	if err := node.TakePast(change.Signed); err != nil {
		t.Fatal(err)
	}
	keep()
	_ = node.Take(cure.Signed)
	for when, c := range map[string]*Chain{"after the transfer": node, "after a restart": restarted(t, recent.Text, node)} {
		if len(c.crossed) != 1 {
			t.Errorf("%s it has %d crossed files", when, len(c.crossed))
		}
	}
}

// The thief has the timer's key and one publisher's, and may name a list of his own.
func TestACrossedFileNeedsTheSignaturesOfTheListThatWasReplaced(t *testing.T) {
	first, now := confirmedAtLaunch(t, 1000, ""), launched.Add(time.Hour)
	text, err := first.Change(first.Rotate(Keys{[]string{alice.public, carol.public, dave.public}, first.Timers, 2}, proposer.public), nil)
	if err != nil {
		t.Fatal(err)
	}
	change := parsed(t, signedBy(t, string(first.Replacing(text)), alice, carol, proposer))
	for _, values := range []map[string]any{{}, {"min-signatures": 1}, {"publishers": []string{alice.public, mallory.public}}} {
		values["min-prefixes"] = 8
		ground, node := made(t, first.Next, values, alice, mallory), chainAt(t, first, &now)
		_, _ = node.Take(change.Signed), node.Take(ground.Signed)
		_ = node.Take(made(t, change.Step, floorOf(8), trio.timer).Signed)
		wantFloor(t, node, 1000)
	}
}

func TestACrossedFileRenewsNoAllowance(t *testing.T) {
	first, now := confirmedAtLaunch(t, 1000, ""), launched.Add(time.Hour)
	text, err := first.Change(first.Rotate(Keys{[]string{alice.public, carol.public, dave.public}, first.Timers, 2}, proposer.public), nil)
	if err != nil {
		t.Fatal(err)
	}
	node, crossed := chainAt(t, first, &now), made(t, first.Next, map[string]any{"votes": true}, alice, bob)
	_, _ = node.Take([]byte(signedBy(t, string(first.Replacing(text)), alice, carol, proposer))), node.Take(crossed.Signed)
	for range 5 {
		f := parsed(t, node.InForce().Text)
		f.origins = crossed.origins
		_ = node.Take(made(t, f.Step, map[string]any{"min-prefixes": f.Floor() + 20, "votes": true}, trio.timer).Signed)
	}
	wantFloor(t, node, 1020)
}

// Publishers and the timer work at random nodes, which meet at random, and one change of keys removes Bob.
func TestNodesAgreeWhateverAChangeOfKeysHasCrossed(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	for seed := range uint64(*randomHistories / 4) {
		p := &polity{t: t, random: rand.New(rand.NewPCG(seed, 2))}
		for range 4 {
			p.nodes = append(p.nodes, chainOf(t, first.Text))
		}
		up, changeAt, published := p.nodes[:3], p.random.IntN(12), 0
		for n := range 16 {
			at := oneOf(p.random, up)
			from, setting := parsed(t, at.InForce().Text), oneOf(p.random, modelSettings)
			switch kind := p.random.IntN(4); {
			case n == changeAt:
				text, _ := changeTo(from, Keys{[]string{alice.public, carol.public, dave.public}, from.Timers, 2})(nil)
				_ = at.Publish(parsed(t, signedBy(t, string(from.Replacing(text)), alice, carol, proposer)))
			case kind == 0 && published < maxCrossed:
				published++
				_ = at.Publish(made(t, from.Next, map[string]any{setting.key: setting.value(n + 1)}, alice, []key{bob, carol}[from.Rotation-1]))
			case kind == 1:
				_ = at.Publish(made(t, from.Step, floorOf(from.Floor()+1), trio.timer))
			default:
				p.meet(at, oneOf(p.random, up))
				*at = *restarted(t, first.Text, at)
			}
		}
		p.heal(p.nodes)
		for _, node := range p.nodes {
			if node.Version() != up[0].Version() || node.Newest().Rotation != 2 {
				t.Errorf("seed %d: nodes end with\n%s\nand\n%s", seed, up[0].InForce().Text, node.InForce().Text)
			}
		}
	}
}
