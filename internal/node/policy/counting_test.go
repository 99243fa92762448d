package policy

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/policy/asmap"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

var epoch = time.Date(2027, time.March, 1, 12, 0, 0, 0, time.UTC)

// twoMaps returns maps by their hashes. They differ in the number of their only AS.
func twoMaps(t *testing.T) (maps map[string]*asmap.Map, hashes []string) {
	data, err := os.ReadFile("../../../testdata/upper-loopback.asmap")
	if err != nil {
		t.Fatal(err)
	}
	maps = map[string]*asmap.Map{}
	for range 2 {
		m, err := asmap.Parse(data)
		if err != nil {
			t.Fatal(err)
		}
		maps[m.SHA256()], hashes = m, append(hashes, m.SHA256())
		data[len(data)-1] ^= 1
	}
	return maps, hashes
}

// published stands for a file that the chain has taken.
func published(t *testing.T, text string) *netfile.File {
	f := parsed(t, text)
	f.Signed = []byte{}
	return f
}

// installing returns the settings of a node that has only a file, and its maps.
func installing(f *netfile.File, maps map[string]*asmap.Map) Local {
	rules := prefix.Rules{Family: f.Counted, Cap: f.ASCap}
	return Local{File: f, Floor: f.MinPrefixes, Counting: Counting{rules, maps[f.ASMapSHA256], f.ASMapSHA256}, NextMap: maps[f.NextASMapSHA256]}
}

// modelNode has a clock that may be wrong.
type modelNode struct {
	local Local
	skew  time.Duration
	holds *netfile.File
	// turned says that it has counted as its local file announces.
	turned bool
}

// Each unit has a size of its own, so a floor shows what it counts.
func TestNoHistoryGivesANodeTheFloorOfAnotherUnitOrAUnitThatItHasNotInstalled(t *testing.T) {
	maps, hashes := twoMaps(t)
	hashes = append(hashes, netfile.NoMap)
	share := map[string]float64{"both": 1, "ipv4": 0.7, "ipv6": 0.3, netfile.NoMap: 1, hashes[0]: 0.6, hashes[1]: 0.5}
	for seed := range uint64(100) {
		random, now, size := rand.New(rand.NewPCG(seed, 1)), epoch, 10_000.0
		right := func(u netfile.Unit) int { return int(size * share[u.Family.String()] * share[u.Filled().Map]) }
		newest, sizes := published(t, "serial = 1\nasmap-sha256 = 'none'\nmin-prefixes = 10000\n"), map[int64]float64{1: size}
		publish := func(values map[string]any) {
			text, err := newest.At(now).Next(values)
			if err != nil {
				t.Fatal(err)
			}
			newest = published(t, string(text))
			sizes[newest.Serial] = size
		}
		nodes := make([]modelNode, 6)
		for i := range nodes {
			nodes[i] = modelNode{local: installing(newest, maps), holds: newest}
		}
		for range 100 {
			n, standing := &nodes[random.IntN(len(nodes))], newest.At(now)
			switch now = now.Add(time.Hour); random.IntN(12) {
			case 0:
				u := netfile.Unit{Family: prefix.Family(random.IntN(3)), Map: hashes[random.IntN(3)]}
				publish(map[string]any{"next-date": netfile.DateOf(now.Add(12 * time.Hour)), "next-family": u.Family.String(), "next-asmap-sha256": u.Map, "next-min-prefixes": right(u)})
			case 1:
				size *= 0.9 + 0.2*random.Float64()
				publish(map[string]any{"min-prefixes": right(newest.At(now).Unit())})
			case 2:
				if !newest.IsDue(now) && standing.Announces() {
					publish(map[string]any{"next-date": []any{nil, netfile.DateOf(now.Add(20 * time.Hour))}[random.IntN(2)]})
				}
			case 3:
				n.skew = time.Duration(random.IntN(3)-1) * 24 * time.Hour
			case 4, 5:
				lastTag := n.local.LastTag
				n.local, n.holds, n.turned = installing(newest, maps), newest, false
				n.local.LastTag = lastTag
			default:
				n.holds = newest
			}
			for i := range nodes {
				n := &nodes[i]
				f := Decide(&n.local, n.holds, now.Add(n.skew))
				unit, own := f.Counting.Unit(), n.local.File
				n.local.LastTag = f.Rules.Unit
				turned := f.Rules.Unit != n.local.Tag()
				want := float64(right(unit)) * sizes[n.holds.Serial] / size
				switch {
				case unit != own.WholeUnit() && unit != own.Turned().WholeUnit(), n.turned && !turned && own.IsDue(now.Add(n.skew)):
					t.Fatalf("seed %d: it counts %v, and has installed\n%s", seed, unit, own.Text)
				case !f.Barred && math.Abs(float64(f.Floors.All)/want-1) > 0.01:
					t.Fatalf("seed %d: it counts %v, and takes the floor %d for %.0f from\n%s", seed, unit, f.Floors.All, want, n.holds.Text)
				case f.Barred && (own == n.holds || !strings.Contains(f.Lacks, "install")):
					t.Fatalf("seed %d: it says %q, and has installed\n%s", seed, f.Lacks, own.Text)
				}
				n.turned = turned
			}
		}
	}
}

func TestWhichFloorANodeTakes(t *testing.T) {
	maps, hashes := twoMaps(t)
	mapped := func(i int) string { return fmt.Sprintf("asmap-sha256 = %q\n", hashes[i]) }
	const ipv4, move = "family = 'ipv4'\n", "family = 'ipv4'\nmoved-min-prefixes = 300\nunmoved-unit = 'family:both,asmap:false,private:false,prefixes:16/28'\n"
	const barred = 0
	for name, c := range map[string]struct {
		local, newest string
		own           Counting
		floor         int
		limit         float64
	}{
		"a family of its own":                {own: Counting{Rules: prefix.Rules{Family: prefix.IPv4}}, floor: 400},
		"a map of its own":                   {own: Counting{ASMap: maps[hashes[0]]}, floor: 400},
		"a prefix length of its own":         {own: Counting{Rules: prefix.Rules{Bits4: 32}}, floor: 400},
		"a length against the file's":        {newest: "ipv4-prefix = 16\n", own: Counting{Rules: prefix.Rules{Bits4: 32}}, floor: barred},
		"a length that the file has dropped": {local: "ipv4-prefix = 32\n", own: Counting{Rules: prefix.Rules{Bits4: 32}}, floor: barred},
		"another family":                     {newest: ipv4, floor: barred},
		"back to both":                       {local: ipv4, floor: barred},
		"a first map":                        {newest: mapped(0), floor: barred},
		"a newer map":                        {local: mapped(0), newest: mapped(1), floor: barred},
		"another cap":                        {local: mapped(0) + "as-cap = 5\n", newest: mapped(0) + "as-cap = 6\n", floor: barred},
		"a cap in its local file":            {local: mapped(0) + "as-cap = 5\n", newest: mapped(0), floor: 400, limit: 5},
		"a cap only from the publishers":     {local: mapped(0), newest: mapped(0) + "as-cap = 20\n", floor: 400, limit: 20},
		"and far too high":                   {local: mapped(0), newest: mapped(0) + "as-cap = 2100\n", floor: 400, limit: 20},
		"or just too high":                   {local: mapped(0), newest: mapped(0) + "as-cap = 21\n", floor: 400, limit: 20},
		"no cap at all":                      {local: mapped(0), newest: mapped(0), floor: 400, limit: 10},
		"a move of 0.8 that it has made":     {local: ipv4, newest: move, floor: 300},
		"and one that it has not":            {newest: move, floor: barred},
	} {
		local := installing(parsed(t, c.local+"min-prefixes = 100\n"), maps)
		if c.own.Unit() != (Counting{}).Unit() {
			local.Counting = c.own
		}
		f := Decide(&local, published(t, c.newest+"min-prefixes = 400\n"), epoch)
		if f.Barred != (c.floor == barred) || !f.Barred && f.Floors.All != c.floor || c.limit != 0 && f.Rules.Cap != c.limit || f.Rules.Unit != local.Tag() {
			t.Errorf("%s: the floor is %d and the cap %v. %s", name, f.Floors.All, f.Rules.Cap, f.Lacks)
		}
	}
}

func TestAFloorThatTheApplicationHasSetEndsWithItsUnit(t *testing.T) {
	f := parsed(t, "next-date = '2027-03-01T12:00:00Z'\nnext-family = 'both'\nnext-min-prefixes = 900\nfamily = 'ipv4'\nmin-prefixes = 600\n")
	local := installing(f, nil)
	local.Floor, local.Override = 610, Override{620, f.Version(), local.Tag()}
	if before, after := Decide(&local, f, epoch.Add(-time.Second)), Decide(&local, f, epoch); before.Floors.All != 620 || after.Floors.All != 900 {
		t.Errorf("it is %d, and then %d", before.Floors.All, after.Floors.All)
	}
}

func TestTheTextOfAMergerGivesANodeThatHasMovedItsFloor(t *testing.T) {
	const body = "serial = 3\nfamily = 'ipv4'\nmin-prefixes = 18\nmoved-min-prefixes = 10\n"
	sum := sha256.Sum256([]byte(body))
	f := parsed(t, fmt.Sprintf("# kept %.4x merged:2\n%s", sum[:], body))
	if floor := Decide(new(installing(f, nil)), f, epoch).Floors.All; floor != 10 {
		t.Errorf("it is %d", floor)
	}
}

func TestACapFromThePublishersOutlastsADeepLoss(t *testing.T) {
	maps, hashes := twoMaps(t)
	mapped := fmt.Sprintf("asmap-sha256 = %q\n", hashes[0])
	local := installing(parsed(t, mapped+"min-prefixes = 400\n"), maps)
	if f := Decide(&local, published(t, mapped+"as-cap = 10\nmin-prefixes = 40\n"), epoch); f.Barred || f.Rules.Cap != 10 {
		t.Errorf("the cap is %v. %s", f.Rules.Cap, f.Lacks)
	}
}

func TestALateVolunteerTakesPartInBothFamiliesAndKeepsHisUnit(t *testing.T) {
	local := installing(parsed(t, "family = 'ipv4'\nmin-prefixes = 400\n"), nil)
	before := Decide(&local, local.File, epoch)
	for _, family := range []string{"ipv6", "both"} {
		f := Decide(&local, published(t, "family = '"+family+"'\nmin-prefixes = 400\n"), epoch)
		if !f.Barred || f.Rules.Family != 0 || f.Rules.Unit != before.Rules.Unit || f.CountsLike(&before) {
			t.Errorf("under %s it has %+v", family, f)
		}
	}
}

func TestNoAnnouncementCountsBeforeItsDate(t *testing.T) {
	const later = "next-date = '2027-04-01T12:00:00Z'\nnext-min-prefixes = 500\n"
	const past = "family = 'ipv6'\nnext-family = 'ipv4'\nnext-date = '2027-02-01T12:00:00Z'\nnext-min-prefixes = 300\n"
	for name, c := range map[string]struct{ local, newest string }{
		"only a floor, after an earlier change":   {past, "family = 'ipv4'\n" + later},
		"a return that a late node has installed": {"family = 'ipv6'\nnext-family = 'ipv4'\n" + later, "family = 'ipv6'\nnext-family = 'ipv4'\n" + later},
		"and that has been called off":            {"family = 'ipv6'\nnext-family = 'ipv4'\n" + later, "family = 'ipv6'\n"},
	} {
		local := installing(parsed(t, c.local+"min-prefixes = 100\n"), nil)
		local.LastTag = local.Next().Tag()
		if f := Decide(&local, published(t, "serial = 5\n"+c.newest+"min-prefixes = 400\n"), epoch); f.Barred || f.Floors.All != 400 || f.Floors.ShrunkAt != 0 {
			t.Errorf("%s: it has %+v. %s", name, f.Floors, f.Lacks)
		}
	}
}

func TestACallOffThatComesAfterTheDateStopsNoNode(t *testing.T) {
	local := installing(parsed(t, "family = 'ipv4'\nmin-prefixes = 400\nnext-date = '2027-02-01T12:00:00Z'\nnext-family = 'ipv6'\nnext-min-prefixes = 300\n"), nil)
	local.LastTag = local.Next().Tag()
	f := Decide(&local, published(t, "family = 'ipv4'\nmin-prefixes = 400\n"), epoch)
	knownbug.Shows(t, "late-call-off", f.Barred, "it says %q", f.Lacks)
}
