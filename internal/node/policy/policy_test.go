package policy

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/host/names"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/core"
)

func parsed(t *testing.T, text string) *netfile.File {
	t.Helper()
	f, err := netfile.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func TestNeitherFilesSeedsCrowdOutTheOthers(t *testing.T) {
	full := func(name string) (list string) {
		for i := range core.MaxSeeds {
			list += fmt.Sprintf("%s%d.test:1 ", name, i)
		}
		return list
	}
	for _, lists := range [][2]string{{full("dead"), "good.test:1"}, {"good.test:1", full("mistyped")}} {
		local := &Local{File: parsed(t, fmt.Sprintf("serial = 1\nseeds = [%q]\n", lists[0]))}
		tried := Decide(local, parsed(t, fmt.Sprintf("serial = 2\nseeds = [%q]\n", lists[1])), epoch).Seeds[:core.MaxSeeds]
		if !slices.ContainsFunc(tried, func(seed names.Target) bool { return seed.Text == "good.test:1" }) {
			t.Errorf("it tries %v", tried)
		}
	}
}

func TestDoubts(t *testing.T) {
	const confirmed = "confirmed = '2027-01-04T03:00:00Z'\n"
	now := time.Date(2027, time.January, 4, 3, 0, 0, 0, time.UTC)
	today := netfile.DateOf(now)
	for _, c := range []struct {
		floor int
		more  string
		sight Sight
		want  string
	}{
		{800, "", Sight{Floor: 700, Live: 1000}, ""},
		{800, "asmap = 'a'\nnext-asmap = 'a'\nnext-asmap-sha256 = '" + strings.Repeat("0", 64) + "'\nnext-min-prefixes = 800\nnext-date = '2028-01-01T00:00:00Z'\n", Sight{Floor: 700, Live: 1000}, "rename"},
		{8000, "", Sight{Floor: 700, Live: 1000}, "would halt"},
		{80, "", Sight{Floor: 700, Live: 1000}, "under half"},
		{480, "", Sight{Floor: 800, Live: 600}, ""},
		{700, "", Sight{Floor: 800, Live: 600}, "would halt"},
		{800, "", Sight{Floor: 800, Live: 600}, ""},
		{950, "", Sight{Floor: 800, Live: 1000}, "a small loss would halt"},
		{950, "", Sight{Floor: 970, Live: 1000}, ""},
		{6, "", Sight{Floor: 8, Live: 7}, "at least 9 nodes"},
		{8, "", Sight{Floor: 9, Live: 7}, "at least 9 nodes"},
		{8, "", Sight{Floor: 9, Live: 8}, ""},
		{8, "", Sight{Floor: 9, Live: 19, Stale: 7}, ""},
		{200, "", Sight{Floor: 100, Live: 1000}, ""},
		{480, "", Sight{Floor: 800, Live: 600, OneFamily: true}, "only one address family"},
		{480, "serial = 2\nshrunk-at = 2\n", Sight{Floor: 480, Live: 600, OneFamily: true}, "only one address family"},
		{480, "", Sight{Floor: 400, Live: 600, OneFamily: true}, ""},
		{480, "serial = 2\n", Sight{Floor: 800, Live: 600, UnderUsual: true}, "does not raise shrunk-at"},
		{480, "serial = 2\nshrunk-at = 2\n", Sight{Floor: 480, Live: 600, UnderUsual: true}, ""},
		{480, confirmed, Sight{Floor: 800, Live: 600, UnderUsual: true, Now: now}, "does not raise shrunk-at"},
		{600, "serial = 2\nshrunk-at = 2\n", Sight{Floor: 600, Live: 1000}, "floor alone"},
		{480, confirmed, Sight{Floor: 480, Live: 600, Now: now.Add(-2 * time.Hour)}, "in the future"},
		{480, confirmed, Sight{Floor: 480, Live: 600, Now: now, Confirmed: "2027-01-04T03:00:01Z"}, "takes back"},
		{480, "", Sight{Floor: 480, Live: 600, Now: now, Confirmed: today}, "takes back"},
		{480, confirmed, Sight{Floor: 480, Live: 600, Now: now, Confirmed: "2072-01-04T03:00:00Z"}, ""},
		{600, confirmed, Sight{Floor: 600, Live: 1000, Now: now}, "floor alone"},
		{600, confirmed, Sight{Floor: 600, Live: 1000, Quiet: 750, Now: now}, ""},
		{600, confirmed, Sight{Floor: 600, Live: 1200, Quiet: 750, Now: now}, ""},
		{600, confirmed, Sight{Floor: 600, Live: 1300, Quiet: 750, Now: now}, "floor alone"},
		{600, confirmed, Sight{Floor: 800, Live: 1000, Now: now, Confirmed: today}, "floor alone"},
		{600, confirmed, Sight{Floor: 590, Live: 1000, Now: now, Confirmed: today}, ""},
		{480, "serial = 3\n", Sight{Floor: 480, ShrunkAt: 2, Live: 600}, "lacks shrunk-at = 2"},
	} {
		err := Doubts(parsed(t, fmt.Sprintf("min-prefixes = %d\n%s", c.floor, c.more)), c.sight)
		if (err == nil) != (c.want == "") || !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
