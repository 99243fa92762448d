package policy

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

var twoFamilies = ByFamily{prefix.IPv4: 140, prefix.IPv6: 60}

func TestAFloorThatHaltsIPv4IsDoubted(t *testing.T) {
	for name, c := range map[string]struct {
		from, to int
		halted   bool
		doubt    string
	}{
		"four fifths of both":          {120, 160, false, "only IPv4"},
		"too near all of IPv4":         {120, 130, false, "only IPv4"},
		"the floor in force":           {160, 160, false, "<nil>"},
		"a lower one after a loss":     {230, 160, false, "<nil>"},
		"the right one, to end a halt": {120, 160, true, "<nil>"},
	} {
		s := Sight{Floor: c.from, Live: 200, ByFamily: twoFamilies, UnderUsual: c.halted}
		if got := fmt.Sprint(doubtIPv4(parsed(t, fmt.Sprintf("min-prefixes = %d\n", c.to)), s)); !strings.Contains(got, c.doubt) {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestDoubtsAboutTheUnit(t *testing.T) {
	const ipv4, mapped, later = "family = 'ipv4'\n", "asmap = 'a.map'\nas-cap = 4\n", "next-date = '2028-01-01T00:00:00Z'\n"
	newMap := fmt.Sprintf("next-asmap-sha256 = %q\n", strings.Repeat("ab", 32))
	next := func(floor int) string { return fmt.Sprintf("%snext-min-prefixes = %d\n", later, floor) }
	const fine, atOnce = "<nil>", "at once"
	for name, c := range map[string]struct {
		inForce, file string
		floor         int
		node          *netfile.Unit
		doubt         string
	}{
		"a first map":                          {file: mapped, doubt: "changes asmap at once"},
		"another family":                       {file: ipv4, doubt: atOnce},
		"a draft from before the change":       {inForce: ipv4, doubt: atOnce},
		"a map left out":                       {inForce: mapped, doubt: atOnce},
		"a length left out":                    {inForce: "ipv4-prefix = 32\n", doubt: atOnce},
		"another cap":                          {inForce: mapped, file: "asmap = 'a.map'\nas-cap = 5\n", doubt: atOnce},
		"a cap that follows the floor":         {inForce: "asmap = 'a.map'\n", file: "asmap = 'a.map'\n", floor: 150, doubt: "add as-cap = 4"},
		"that cap spelt out":                   {inForce: "asmap = 'a.map'\n", file: mapped, floor: 150, node: &netfile.Unit{Map: "ab"}, doubt: fine},
		"the nodes' length spelt out":          {file: "ipv4-prefix = 32\n", node: &netfile.Unit{Bits4: 32}, doubt: fine},
		"another length":                       {file: "ipv6-prefix = 64\n", doubt: "counts as the network does"},
		"private":                              {file: "private = true\n", doubt: "counts as the network does"},
		"a floor at a node with its own map":   {floor: 150, node: &netfile.Unit{Map: "ab"}, doubt: "counts as the network does"},
		"a date at one with its own family":    {file: "confirmed = '2027-01-01T00:00:00Z'\n", node: &netfile.Unit{Family: prefix.IPv4}, doubt: "counts as the network does"},
		"seeds at such a node":                 {file: "seeds = ['a:1']\n", node: &netfile.Unit{Map: "ab"}, doubt: fine},
		"a floor at a late node":               {inForce: ipv4, file: ipv4, floor: 150, node: &netfile.Unit{}, doubt: "counts as the network does"},
		"a thief's floor after a move of 0.8":  {inForce: ipv4 + "moved-min-prefixes = 1000\n", file: ipv4 + "moved-min-prefixes = 160\n", floor: 100, doubt: fine},
		"one family, announced":                {file: next(112) + "next-family = 'ipv4'\n", doubt: fine},
		"with the floor of both":               {file: next(160) + "next-family = 'ipv4'\n", doubt: "over the 140"},
		"with too low a one":                   {file: next(90) + "next-family = 'ipv4'\n", doubt: "under 70%"},
		"both families, announced":             {inForce: ipv4, file: ipv4 + next(300) + "next-family = 'both'\n", doubt: fine},
		"with a lower floor":                   {inForce: ipv4, file: ipv4 + next(100) + "next-family = 'both'\n", doubt: "under 70%"},
		"a first map, announced":               {file: next(80) + newMap, doubt: fine},
		"with too high a cap":                  {file: next(80) + newMap + "next-as-cap = 4.5\n", doubt: "too many samples"},
		"with a higher floor":                  {file: next(210) + newMap, doubt: "over the 200"},
		"a newer map, with a lower floor":      {inForce: mapped, file: mapped + next(80) + newMap, doubt: "under 70%"},
		"the timer's step before such a date":  {inForce: next(190) + newMap, file: next(192) + newMap, floor: 162, doubt: fine},
		"one that takes it over the count":     {inForce: next(199) + newMap, file: next(201) + newMap, floor: 162, doubt: "over the 200"},
		"a step towards the count":             {inForce: next(210) + newMap, file: next(207) + newMap, floor: 158, doubt: fine},
		"a first map beside an outgrown floor": {file: next(80) + newMap, floor: 100, doubt: "correct that first"},
	} {
		inForce := parsed(t, c.inForce+"min-prefixes = 160\n")
		s := Sight{Live: 200, ByFamily: twoFamilies, Unit: inForce.WholeUnit()}
		if c.node != nil {
			s.Unit = c.node.Filled()
		}
		f := parsed(t, fmt.Sprintf("%smin-prefixes = %d\n", c.file, cmp.Or(c.floor, 160)))
		if got := fmt.Sprint(DoubtUnit(f, inForce, s)); !strings.Contains(got, c.doubt) {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestJudgeLooksAtWhatAFileWillDo(t *testing.T) {
	const later, ipv4 = "next-date = '2028-01-01T00:00:00Z'\nnext-min-prefixes = 160\n", "family = 'ipv4'\n"
	const toIPv6, toBoth, seed = later + "next-family = 'ipv6'\n", later + "next-family = 'both'\n", "seeds = ['[2001:db8::1]:1']\n"
	for name, c := range map[string]struct {
		inForce, file string
		refusing      bool
		doubt         string
	}{
		"a family without a seed":              {file: toIPv6 + "seeds = ['192.0.2.1:1', 'four.example.org:1']\n", doubt: "none of its seeds has an ipv6"},
		"both, without one":                    {file: toBoth, doubt: "none of its seeds"},
		"with one":                             {file: toIPv6 + seed, doubt: "<nil>"},
		"with a name that may have one":        {file: toIPv6 + "seeds = ['new.example.org:1']\n", doubt: "<nil>"},
		"that seed dropped":                    {inForce: toIPv6 + seed, file: toIPv6, doubt: "none of its seeds"},
		"another change on that date":          {inForce: toIPv6 + seed, file: toBoth + seed, doubt: "another change than volunteers have installed"},
		"a change that a wrong clock has made": {inForce: "unit-since = '2028-01-01T00:00:00Z'\n", file: "unit-since = '2028-01-01T00:00:00Z'\n" + seed, doubt: "before that date"},
		"a new date":                           {inForce: toIPv6 + seed, file: strings.Replace(toIPv6, "2028", "2029", 1) + seed, doubt: "<nil>"},
		"at a node that is cut off":            {inForce: toIPv6 + seed, file: strings.Replace(toIPv6, "2028", "2029", 1) + seed, refusing: true, doubt: "publishes the floor again"},
	} {
		inForce := parsed(t, ipv4+c.inForce+"min-prefixes = 160\n")
		s := Sight{Floor: 160, Now: epoch, Live: 200, Unit: inForce.WholeUnit(), Refusing: c.refusing, Seeds: map[string]prefix.Family{"four.example.org:1": prefix.IPv4}}
		if got := fmt.Sprint(Judge(new(installing(inForce, nil)), inForce, published(t, ipv4+c.file+"min-prefixes = 160\n"), s)); !strings.Contains(got, c.doubt) {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestNoChangeOfKeysBarsThePublishersOwnNode(t *testing.T) {
	keys := func(seed byte) string {
		_, public, _ := netfile.NewKey(rand.NewChaCha8([32]byte{seed}))
		return fmt.Sprintf("publishers = [%q]\nprivate = true\nmin-prefixes = 160\n", public)
	}
	inForce := parsed(t, "ipv4-prefix = 32\n"+keys(1))
	local := installing(inForce, nil)
	local.Rules.Private, local.Rules.Bits4 = true, 32
	if got := fmt.Sprint(Judge(&local, inForce, published(t, keys(2)), Sight{Floor: 160, Now: epoch, Live: 200, Unit: local.Unit()})); !strings.Contains(got, "stops this node") {
		t.Error(got)
	}
}
