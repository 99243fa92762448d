package census

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestCensusAsksForOneFamilyBeforeIPv6ShutsOutIPv4(t *testing.T) {
	for _, c := range []struct {
		ipv4, ipv6, floor, suggested int
		begins, settings             string
	}{
		{190, 10, 160, 160, "There is nothing to publish", ""},
		{180, 20, 160, 160, "There is nothing to publish", `next-family=ipv4 next-min-prefixes=144`},
		{180, 20, 120, 160, "Publish min-prefixes = 160", `next-family=ipv4 next-min-prefixes=144`},
		{190, 10, 178, 160, "Publish min-prefixes = 160", ""},
		{160, 40, 145, 145, "Count only one", `next-family=ipv4 next-min-prefixes=128`},
		{140, 60, 100, 100, "Count only one", `next-family=ipv4 next-min-prefixes=112`},
		{140, 60, 160, 160, "Count only one", `next-family=ipv4 next-min-prefixes=112`},
		{40, 160, 160, 160, "Count only one", `next-family=ipv6 next-min-prefixes=128`},
		{0, 200, 100, 160, "Publish min-prefixes = 160", ""},
	} {
		w := newIdeal(1, nil, slices.Concat(scattered(0, c.ipv4), ipv6(0, c.ipv6)))
		w.status.Floor = c.floor
		w.run(evidence+Window, nil)
		r := w.report()
		named := strings.Contains(r.Advice, c.settings) && strings.Contains(r.Advice, "family") == (c.settings != "")
		if r.SuggestedMinPrefixes != c.suggested || !strings.HasPrefix(r.Advice, c.begins) || !named {
			t.Errorf("%+v: it suggests %d: %s", c, r.SuggestedMinPrefixes, r.Advice)
		}
	}
}

func TestComparisonAfterALossEndsTheHaltAndThenAsksForOneFamily(t *testing.T) {
	all := slices.Concat(ipv6(0, 30), scattered(0, 110))
	got, err := Compare([]Named{seenBy(1, all, 0, 100, Window), seenBy(2, all, 0, 100, Window)})
	if err != nil || got.Verdict != Loss || got.SuggestedMinPrefixes != 80 || !regexp.MustCompile(`one family: .*ipv4.*56`).MatchString(got.Advice) {
		t.Errorf("%+v, %v", got, err)
	}
}
