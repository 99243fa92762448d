package policy

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/policy/netfile"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// sightIn is that of a node in a network that a map halves, and where a third of the prefixes are in IPv6.
func sightIn(unit netfile.Unit, inForce *netfile.File, now time.Time) Sight {
	third := map[bool]int{false: 100, true: 50}[unit.Mapped]
	s := Sight{Now: now, Live: 2 * third, ByFamily: ByFamily{prefix.IPv4: 2 * third}, Rules: prefix.Rules{Family: unit.Family}, HasASMap: unit.Mapped}
	if unit.Family == 0 {
		s.Live, s.ByFamily[prefix.IPv6] = 3*third, third
	}
	s.Floor, s.Confirmed, _ = inForce.FloorFor(unit)
	return s
}

// The publishers work at a node that has moved or not. They give the right floor, none, or outside a move the one for their own node.
// They may give the right one as moved-min-prefixes, or remove that key.
func TestNoSeriesOfUnforcedCommandsGivesAUnitAWrongFloor(t *testing.T) {
	edits := []map[string]any{
		{}, {}, {"family": "ipv4"}, {"family": "both"},
		{"asmap": "a.map", "asmap-sha256": strings.Repeat("0", 64)}, {"asmap": nil, "asmap-sha256": netfile.NoMap},
	}
	moves := 0
	for seed := range uint64(240) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Unix(2e9, 0)
		f, history := parsed(t, "asmap-sha256 = 'none'\nmin-prefixes = 240\n"), ""
		right := func(unit netfile.Unit) int { return sightIn(unit, f, now).Live * 4 / 5 }
		// A first map may come without a floor. Its nodes then have the last one, which is too high.
		units, unset := [2]netfile.Unit{f.Unit(), f.Unit()}, map[netfile.Unit]bool{}
		for range 12 {
			now = now.Add(time.Hour)
			node, values := units[random.IntN(2)], maps.Clone(edits[random.IntN(len(edits))])
			text, err := netfile.Edit([]byte(f.Text), values)
			to, floor := parsed(t, string(text)).Unit(), right(node)
			if to != f.Unit() || random.IntN(2) == 0 {
				floor = right(to)
			}
			if random.IntN(3) > 0 {
				values["min-prefixes"], values["confirmed"] = floor, netfile.DateOf(now)
			}
			switch random.IntN(6) {
			case 0:
				values["moved-min-prefixes"] = nil
			case 1:
				values["moved-min-prefixes"] = right(to)
				delete(values, "min-prefixes")
			}
			switch command := random.IntN(4); {
			case err != nil:
				t.Fatal(err)
			case command == 0:
				values = f.AsCountedIn(node, map[string]any{"min-prefixes": right(node), "confirmed": netfile.DateOf(now)})
				text, err = f.Step(values)
				err = errors.Join(err, f.CheckCounted(node))
			case command == 1:
				text, err = f.ChangeFrom(f, map[string]any{}, values)
			default:
				text, err = f.Next(values)
			}
			if err != nil {
				continue
			}
			next := parsed(t, string(text))
			if errors.Join(DoubtDrop(next, f), next.DoubtMove(f), DoubtOthers(next, f, sightIn(node, f, now)), Doubts(next, sightIn(node, f, now))) != nil {
				continue
			}
			if to = next.Unit(); to != f.Unit() {
				unset[to] = to.Mapped && values["min-prefixes"] == nil && to != units[0]
				units, moves = [2]netfile.Unit{f.Unit(), to}, moves+1
			}
			f, history = next, history+fmt.Sprintln(node, values)
			for _, unit := range units {
				if got, _, meant := f.FloorFor(unit); !meant || got < right(unit) || got > right(unit) && !unset[unit] {
					t.Fatalf("seed %d: %+v has the floor %d for %d, after\n%s%s", seed, unit, got, right(unit), history, f.Text)
				}
			}
		}
	}
	if t.Log(moves, "moves"); moves < 200 {
		t.Error("too few moves were taken")
	}
}

// The publishers work at any node, also one with a map or a family of its own, and give any floor under either key.
func TestNoSlipAtAnyNodeGivesAnotherUnitTooLowAFloorOrAnEarlierDate(t *testing.T) {
	edits := []map[string]any{{}, {}, {"family": "ipv4"}, {"asmap": "a.map", "asmap-sha256": strings.Repeat("0", 64)}}
	taken := 0
	for seed := range uint64(300) {
		random, now := rand.New(rand.NewPCG(seed, 1)), time.Unix(2e9, 0)
		f := parsed(t, fmt.Sprintf("%smin-prefixes = 240\nconfirmed = %q\n", []string{"", "asmap-sha256 = 'none'\n"}[seed%2], netfile.DateOf(now)))
		for range 12 {
			now = now.Add(time.Hour)
			node := netfile.UnitOf(&prefix.Rules{Family: []prefix.Family{0, prefix.IPv4}[random.IntN(2)]}, random.IntN(2) == 0)
			sight, values := sightIn(node, f, now), maps.Clone(edits[random.IntN(len(edits))])
			values[[]string{"min-prefixes", "moved-min-prefixes"}[random.IntN(2)]] = sight.Live * 4 / 5 / []int{1, 1, 10}[random.IntN(3)]
			text, err := f.Next(values)
			if err != nil {
				continue
			}
			next := parsed(t, string(text))
			if errors.Join(DoubtDrop(next, f), next.DoubtMove(f), DoubtOthers(next, f, sight), Doubts(next, sight)) != nil {
				continue
			}
			for _, unit := range next.Units(node) {
				if floor, date, _ := next.FloorFor(unit); floor < sightIn(unit, f, now).Live*7/10 || date == "" {
					t.Fatalf("seed %d: %v at a node that counts %v gives those that count %v the floor %d of %q:\n%s", seed, values, node, unit, floor, date, next.Text)
				}
			}
			f, taken = next, taken+1
		}
	}
	if taken < 400 {
		t.Errorf("only %d files were taken", taken)
	}
}

func TestATimerWithAMapOfItsOwnConfirmsNoFloorOfNodesWithout(t *testing.T) {
	f, now := parsed(t, "min-prefixes = 120\n"), time.Unix(2e9, 0)
	next := parsed(t, fmt.Sprintf("min-prefixes = 120\nconfirmed = %q\n", netfile.DateOf(now)))
	if err := DoubtOthers(next, f, sightIn(netfile.UnitOf(new(prefix.Rules), true), f, now)); !strings.Contains(fmt.Sprint(err), "asmap=FILE") {
		t.Error(err)
	}
}

func TestAMoveThatWouldHaltEarlierReleasesNeedsForce(t *testing.T) {
	f := parsed(t, "asmap = 'a.map'\nmin-prefixes = 120\n")
	for _, values := range []map[string]any{{"asmap": nil, "asmap-sha256": netfile.NoMap}, {"ipv4-prefix": 24}} {
		values["min-prefixes"] = 240
		text, _ := f.Next(values)
		if err := parsed(t, string(text)).DoubtMove(f); !strings.Contains(fmt.Sprint(err), "before 0.8.0") {
			t.Errorf("%v: %v", values, err)
		}
	}
}

func TestANodeWithAFamilyOfItsOwnTakesALowerFloorOfBoth(t *testing.T) {
	if got := FloorUnder(signedFor(0, 13, 0), netfile.UnitOf(&prefix.Rules{Family: prefix.IPv4}, false), 23, false); got != 13 {
		t.Errorf("it has %d", got)
	}
}

func TestAFirstMapFollowsAMoveOfFamilyUnforced(t *testing.T) {
	f := parsed(t, "family = 'ipv4'\nmin-prefixes = 240\nmoved-min-prefixes = 160\n")
	text, _ := f.Next(map[string]any{"asmap": "a.map", "min-prefixes": 80})
	next := parsed(t, string(text))
	sight := sightIn(next.Unit(), f, time.Unix(2e9, 0))
	if err := errors.Join(next.DoubtMove(f), DoubtOthers(next, f, sight), Doubts(next, sight)); err != nil || next.MinPrefixes != 160 {
		t.Errorf("%v:\n%s", err, text)
	}
}

func TestOnTheWayBackToBothFamiliesAMovedNodeJudgesTheOthersFloor(t *testing.T) {
	text, _ := parsed(t, "family = 'ipv4'\nmin-prefixes = 160\n").Next(map[string]any{"family": "both", "min-prefixes": 240})
	f := parsed(t, string(text))
	for key, value := range map[string]any{"unmoved-unit": "x", "unmoved-confirmed": netfile.DateOf(time.Unix(3e9, 0))} {
		text, _ = f.Next(map[string]any{key: value})
		if next := parsed(t, string(text)); errors.Join(next.DoubtMove(f), DoubtOthers(next, f, sightIn(f.Unit(), f, time.Unix(2e9, 0)))) == nil {
			t.Errorf("%s=%v passes", key, value)
		}
	}
	for floor, sound := range map[int]bool{8: false, 130: false, 155: true, 165: true, 230: false} {
		text, _ = f.Next(map[string]any{"min-prefixes": floor, "moved-min-prefixes": 240})
		if err := DoubtOthers(parsed(t, string(text)), f, sightIn(f.Unit(), f, time.Unix(2e9, 0))); (err == nil) != sound {
			t.Errorf("the floor %d gives %v", floor, err)
		}
	}
}

func TestNoStepOfAMoveConfirmsTooLowAFloorAtANodeThatHasNotMoved(t *testing.T) {
	now := time.Unix(2e9, 0)
	for floor := 160; floor <= 180; floor += 10 { // of 300 prefixes, 200 of them IPv4
		first := parsed(t, fmt.Sprintf("min-prefixes = %d\n", floor))
		node, values := first.Unit(), map[string]any{"family": "ipv4", "min-prefixes": floor, "moved-min-prefixes": 160, "confirmed": netfile.DateOf(now)}
		text, _ := first.Next(values)
		move := parsed(t, string(text))
		if _, confirmed, _ := move.FloorFor(node); confirmed != "" {
			t.Errorf("the move confirms:\n%s", text)
		}
		if err := Doubts(move, sightIn(node, first, now)); err != nil {
			t.Error(err)
		}
		text, _ = move.Next(values)
		if err := Doubts(parsed(t, string(text)), sightIn(node, move, now)); !strings.Contains(fmt.Sprint(err), "floor alone") {
			t.Errorf("%v:\n%s", err, text)
		}
	}
}

func TestOnlyAMoveFromOneFamilyStraightToTheOtherIsDoubtedForThat(t *testing.T) {
	families := []string{"ipv4", "ipv6", "both"}
	for _, from := range families {
		for _, to := range families {
			f := parsed(t, fmt.Sprintf("family = %q\nmin-prefixes = 160\n", from))
			text, _ := f.Next(map[string]any{"family": to, "min-prefixes": 160})
			move := parsed(t, string(text))
			if err := move.DoubtMove(f); strings.Contains(fmt.Sprint(err), "straight") != (from != to && from != "both" && to != "both") {
				t.Errorf("from %s to %s: %v", from, to, err)
			}
			text, _ = move.Next(map[string]any{"family": from, "min-prefixes": 160})
			if err := parsed(t, string(text)).DoubtMove(move); strings.Contains(fmt.Sprint(err), "straight") {
				t.Errorf("calling off the move from %s to %s: %v", from, to, err)
			}
		}
	}
}

func TestANodeThatHasMovedCannotTakeBackAThiefsFloorForTheOthers(t *testing.T) {
	trusted := parsed(t, "family = 'ipv4'\nmin-prefixes = 240\nmoved-min-prefixes = 160\n")
	theft := parsed(t, "family = 'ipv4'\nmin-prefixes = 1000\nmoved-min-prefixes = 1000\n")
	err := DoubtOthers(trusted, theft, sightIn(trusted.Unit(), theft, time.Unix(2e9, 0)))
	knownbug.Shows(t, "thiefs-halt-after-a-move", err != nil, "%v", err)
}

// A loss has left 22 prefixes, and the node refuses for its usual size.
func TestAMoveThatKeepsTheOldFloorEndsNoHaltAndIsNotDoubted(t *testing.T) {
	now := time.Unix(2e9, 0)
	first := parsed(t, "min-prefixes = 18\n")
	text, _ := first.Next(map[string]any{"family": "ipv4", "min-prefixes": 18, "moved-min-prefixes": 9, "confirmed": netfile.DateOf(now)})
	move := parsed(t, string(text))
	_, confirmed, _ := move.FloorFor(first.Unit())
	err := Doubts(move, Sight{Now: now, Floor: 18, Live: 22, ByFamily: ByFamily{prefix.IPv4: 11, prefix.IPv6: 11}, UnderUsual: true, Refusing: true})
	knownbug.Shows(t, "kept-floor-move-ends-no-halt", confirmed == "" && err == nil, "the old floor's date is %q, and the doubt %v", confirmed, err)
}
