package policy

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/policy/asmap"
	"github.com/tessellate/peersample/internal/policy/netfile"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

func TestEachStepOfAMoveConfirmsAFloorOnlyWhereItsUnitIsCounted(t *testing.T) {
	const monday, tuesday, friday netfile.Date = "2027-01-04T03:00:00Z", "2027-01-05T03:00:00Z", "2027-01-08T03:00:00Z"
	next := func(f *netfile.File, values ...map[string]any) *netfile.File {
		all := map[string]any{}
		for _, some := range values {
			maps.Copy(all, some)
		}
		text, err := f.Next(all)
		if err != nil {
			t.Fatal(err)
		}
		f = parsed(t, string(text))
		f.Signed = []byte{}
		return f
	}
	confirm := func(floor int, on netfile.Date) map[string]any {
		return map[string]any{"min-prefixes": floor, "confirmed": on}
	}
	first := next(parsed(t, "asmap-sha256 = 'none'\n"), confirm(160, monday))
	for name, move := range map[string]struct {
		values map[string]any
		node   Local
	}{
		"map":    {map[string]any{"asmap": "a.map", "asmap-sha256": strings.Repeat("0", 64)}, Local{ASMap: new(asmap.Map)}},
		"family": {map[string]any{"family": "ipv4"}, Local{Rules: prefix.Rules{Family: prefix.IPv4}}},
		"length": {map[string]any{"ipv4-prefix": 24}, Local{Rules: prefix.Rules{Bits4: 24}}},
	} {
		want := func(when string, node Local, f *netfile.File, floor int, confirmed netfile.Date) {
			node.File, node.Floor = first, first.MinPrefixes
			if got := Decide(&node, f).Floors; got.All != floor || !got.Confirmed.Equal(confirmed.Time()) {
				t.Errorf("%s, %s: %+v, want %d confirmed at %q", name, when, got, floor, confirmed)
			}
		}
		moving := next(first, move.values, confirm(84, tuesday))
		want("not moved", Local{}, moving, 160, monday)
		want("moved", move.node, moving, 84, tuesday)
		ignorer := move.node
		ignorer.IgnorePublishers = true
		want("moved, and ignoring publishers", ignorer, moving, 84, tuesday)

		byUnmoved := next(moving, moving.AsCountedIn(first.Unit(), confirm(163, friday)))
		want("not moved, like the timer", Local{}, byUnmoved, 163, friday)
		want("moved, unlike the timer", move.node, byUnmoved, 84, tuesday)
		byMoved := next(moving, moving.AsCountedIn(moving.Unit(), confirm(85, friday)))
		want("not moved, unlike the timer", Local{}, byMoved, 160, monday)
		want("moved, like the timer", move.node, byMoved, 85, friday)

		for _, floor := range []int{160, 150} {
			moving := next(first, move.values, confirm(floor, tuesday))
			cure := next(moving, moving.AsCountedIn(first.Unit(), confirm(90, friday)))
			if want("not moved, after a loss", Local{}, cure, 90, friday); name != "length" {
				want("moved, after a loss", move.node, cure, 90, friday)
			}
		}
		if name == "map" {
			cured := next(first, confirm(90, tuesday))
			for _, node := range []Local{{}, move.node} {
				want("after a loss", node, cured, 90, tuesday)
				want("after a loss and a map without a floor", node, next(cured, move.values), 90, tuesday)
			}
		}

		want("given both floors", Local{}, next(first, move.values, confirm(150, tuesday), map[string]any{"moved-min-prefixes": 84}), 150, tuesday)
		want("given both floors, and no lower one", Local{}, next(first, move.values, confirm(160, tuesday), map[string]any{"moved-min-prefixes": 84}), 160, monday)
		want("given both floors later", Local{}, next(moving, confirm(150, friday), map[string]any{"moved-min-prefixes": 84}), 150, friday)
		want("left behind", Local{}, next(moving, confirm(84, friday), map[string]any{"moved-min-prefixes": nil}), 160, "")
	}
}

func TestTheTextOfAMergerGivesANodeThatHasMovedItsFloor(t *testing.T) {
	const body = "serial = 3\nfamily = 'ipv4'\nmin-prefixes = 18\nmoved-min-prefixes = 10\n"
	sum := sha256.Sum256([]byte(body))
	f := parsed(t, fmt.Sprintf("# kept %.4x merged:2\n%s", sum[:], body))
	if floor := Decide(&Local{File: f, Floor: 18, Rules: prefix.Rules{Family: prefix.IPv4}}, f).Floors.All; floor != 10 {
		t.Errorf("it is %d", floor)
	}
}
