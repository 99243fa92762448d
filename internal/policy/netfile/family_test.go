package netfile

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
)

func TestANewFloorAfterAMoveNeverLowersThatOfNodesWhichHaveNotMoved(t *testing.T) {
	for _, c := range []struct {
		family         string
		values         map[string]any
		unmoved, moved int
	}{
		{"ipv4", map[string]any{"min-prefixes": 80}, 160, 80},
		{"ipv4", map[string]any{"min-prefixes": 200}, 200, 200},
		{"both", map[string]any{"min-prefixes": 200}, 160, 200},
		{"ipv4", map[string]any{"min-prefixes": 150, "moved-min-prefixes": 100}, 150, 100},
		{"ipv4", map[string]any{"min-prefixes": 80, "moved-min-prefixes": nil}, 80, 0},
		{"ipv4", map[string]any{"serial": 2}, 160, 112},
	} {
		text, err := Edit(fmt.Appendf(nil, "family = %q\nmin-prefixes = 160\nmoved-min-prefixes = 112\n", c.family), c.values)
		if err != nil {
			t.Fatal(err)
		}
		if f, err := Parse(text); err != nil || f.MinPrefixes != c.unmoved || f.MovedMinPrefixes != c.moved {
			t.Errorf("%+v gives %s, %v", c, text, err)
		}
	}
}

func TestNoSeriesOfMovesGivesANodeTheFloorOfAnotherUnit(t *testing.T) {
	moves := []map[string]any{{"family": "ipv4"}, {"family": "ipv6"}, {"family": "both"}, {"asmap": "a.map"}, {"ipv4-prefix": 16}, {"ipv4-prefix": 20}, {"ipv4-prefix": 24}}
	for seed := range uint64(50) {
		random, f := rand.New(rand.NewPCG(seed, 0)), parsed(t, "ipv4-prefix = 16\n"+trio.text(1, 100))
		floors := map[Unit]int{f.Unit(): 100}
		for floor := 101; floor < 107; floor++ {
			values, before := maps.Clone(oneOf(random, moves)), f.Unit()
			values["min-prefixes"] = floor
			next := made(t, f.Next, values)
			if next.Unit() == before {
				continue
			}
			byHand := made(t, next.Next, map[string]any{"unmoved-unit": nil})
			for _, inForce := range []*File{f, next} {
				wantError(t, byHand.doubtUnnamed(inForce), next.UnmovedUnit)
				if next.doubtUnnamed(inForce) != nil || byHand.doubtUnnamed(byHand) != nil {
					t.Fatalf("seed %d: there is a doubt of\n%s", seed, next.Text)
				}
			}
			f, floors[next.Unit()] = next, floor
			for unit, want := range floors {
				if err := f.CheckCounted(unit); (err == nil) != (unit == before || unit == f.Unit()) {
					t.Fatalf("seed %d: a timer in %+v gets %v from\n%s", seed, unit, err, f.Text)
				}
				if got, _, meant := f.FloorFor(unit); meant != (unit == before || unit == f.Unit()) || meant && got != want {
					t.Fatalf("seed %d: %+v gets %d (meant: %v), and had %d, from\n%s", seed, unit, got, meant, want, f.Text)
				}
			}
		}
	}
}

func TestAnOlderFileDoesNotSetTheUnmovedFloorUnasked(t *testing.T) {
	first := parsed(t, trio.text(1, 100))
	for key, value := range map[string]any{"asmap": "a.map", "family": "ipv4"} {
		for _, floor := range []int{70, 150} {
			values := map[string]any{key: value, "min-prefixes": 60}
			inForce := made(t, made(t, first.Next, floorOf(floor)).Next, values)
			wantError(t, first.DoubtStandIn(inForce, values), fmt.Sprintf("min-prefixes=%d moved-min-prefixes=60", floor))
			if err := first.DoubtStandIn(made(t, first.Next, values), values); err != nil {
				t.Error(err)
			}
			values["min-prefixes"], values["moved-min-prefixes"] = floor, 60
			if err := first.DoubtStandIn(inForce, values); err != nil {
				t.Error(err)
			}
			values["ipv4-prefix"] = 24
			wantError(t, first.DoubtStandIn(made(t, inForce.Next, values), values), "unmoved-unit")
		}
	}
}

func TestAMoveThatIsCalledOffLeavesNobodyItsFloor(t *testing.T) {
	first := parsed(t, trio.text(1, 100))
	for _, c := range []struct{ there, back map[string]any }{
		{map[string]any{"asmap": "a.map"}, map[string]any{"asmap": nil, "asmap-sha256": NoMap}},
		{map[string]any{"family": "ipv4"}, map[string]any{"family": "both"}},
	} {
		c.there["min-prefixes"] = 50
		moving := made(t, first.Next, c.there)
		_, err := moving.Next(c.back)
		wantError(t, err, "give min-prefixes too")
		_, err = moving.ChangeFrom(moving, moving.Rotate(moving.Keys(), proposer.public), c.back)
		wantError(t, err, "give min-prefixes too")
		byHand := made(t, func(values map[string]any) ([]byte, error) { return Edit([]byte(moving.Text), values) }, c.back)
		wantError(t, byHand.doubtWider(moving), "only 50")
		c.back["min-prefixes"] = 100
		if floor, _, _ := made(t, moving.Next, c.back).FloorFor(first.Unit()); floor != 100 {
			t.Errorf("%v gives the floor %d", c.back, floor)
		}
	}
}

func TestOnTheWayToAWiderUnitTheNarrowerKeepsItsFloor(t *testing.T) {
	first := parsed(t, "asmap = 'a.map'\nfamily = 'ipv4'\n"+trio.text(1, 50))
	for _, wider := range []map[string]any{{"asmap": nil, "asmap-sha256": NoMap}, {"family": "both"}, {"ipv4-prefix": 24}} {
		wider["min-prefixes"] = 100
		moving := made(t, first.Next, wider)
		for unit, floor := range map[Unit]int{moving.Unit(): 100, first.Unit(): 50} {
			if f := made(t, moving.Step, moving.AsCountedIn(unit, floorOf(floor))); f.MinPrefixes != 50 || f.MovedMinPrefixes != 100 {
				t.Errorf("a timer in %+v makes\n%s", unit, f.Text)
			}
		}
		_, err := moving.Next(map[string]any{"asmap": "a.map", "asmap-sha256": nil, "family": "ipv4", "ipv4-prefix": 16})
		wantError(t, err, "give min-prefixes too")
	}
}

func TestNodesThatHaveMovedAreNotLeftWithoutAFloor(t *testing.T) {
	first := parsed(t, "asmap-sha256 = 'none'\nipv4-prefix = 24\n"+trio.text(1, 100))
	moved := made(t, first.Next, map[string]any{"ipv4-prefix": 16, "min-prefixes": 50})
	for _, values := range []map[string]any{{"ipv4-prefix": 24, "moved-min-prefixes": nil}, {"family": "ipv4", "moved-min-prefixes": 40}} {
		wantError(t, made(t, moved.Next, values).DoubtMove(moved), "min-prefixes = 50")
	}
}
