package display

import (
	"net/netip"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/report/census"
)

func example() *census.Report {
	return &census.Report{
		Serving: true, LivePrefixes: 12040, LiveError: 130, LiveIPv4: 11000, LiveIPv6: 1040, MinPrefixes: 7000, SuggestedMinPrefixes: 8027, Draws: 6000,
		TopAS:     []census.Holder{{ASN: 16509, Prefixes: 2100, UncappedPrefixes: 2150, KnownPrefixes: 5300, PrefixesError: 90, Share: 0.17, ShareError: 0.01}, {ASN: 24940, Prefixes: 80, Share: 0.007}},
		TopBlocks: []census.Holder{{Block: netip.MustParsePrefix("3.0.0.0/8"), Prefixes: 230, Share: 0.019}},
		Signals:   census.Signals{LargeHolder: true, Holder: "AS16509", HolderShare: 0.17},
		MostHosts: []census.Holder{{ASN: 64496, Prefixes: 1, UncappedPrefixes: 12, Hosts: 987}},
		Newest:    []census.Holder{{ASN: 64497, Prefixes: 700, NewPrefixes: 654}},
		Advice:    "Publish nothing.",
		Files:     []census.FileShare{{Kind: census.Own, Serial: 7, Digest: "abcdef0123456789", Share: 0.9, ShareError: 0.03}, {Kind: census.None, Share: 0.1}},
		History:   []census.Reading{{SecondsAgo: 90, LivePrefixes: 12000}, {SecondsAgo: 60}, {SecondsAgo: 30, LivePrefixes: 12010}, {LivePrefixes: 12040}},
	}
}

func render(t *testing.T, r *census.Report) (table, page string) {
	t.Helper()
	var text, markup strings.Builder
	if err := Table(&text, r); err != nil {
		t.Fatal(err)
	}
	if err := Page(&markup, r, time.Time{}); err != nil {
		t.Fatal(err)
	}
	return text.String(), markup.String()
}

func TestBothFormsGiveTheFigures(t *testing.T) {
	table, page := render(t, example())
	for _, want := range []string{"12040 ± 130", "8027", "IPv6 1040", "2100 ± 90", "17.0% ± 1.0", "AS24940", "AS16509 got 17.0%",
		"Publish nothing.", "serial 7 (abcdef01), as here", "90.0% ± 3.0", "an old release", "Liars in a tenth",
		"2150 to 5300", "AS64496", "987", "AS64497", "654",
	} {
		if !strings.Contains(table, want) || !strings.Contains(page, want) {
			t.Errorf("%q is missing from the page or from:\n%s", want, table)
		}
	}
	if n := strings.Count(page, `class="large"`); n != 1 {
		t.Errorf("%d holders are marked as large, want 1", n)
	}
	if !regexp.MustCompile(`d="M[^ML]+M[^ML]+L[^ML]+"`).MatchString(page) {
		t.Error("the line of live prefixes has no gap where the node refused")
	}
}

func TestWithoutAMapTheTableListsBlocksAndSaysSo(t *testing.T) {
	r := example()
	r.TopAS = nil
	if table, _ := render(t, r); !strings.Contains(table, "3.0.0.0/8") || !strings.Contains(table, "--asmap") {
		t.Error(table)
	}
}

func TestThePageStandsAloneAndTextStaysText(t *testing.T) {
	hostile := example()
	hostile.Signals.Holder = `<script src="x">`
	hostile.Advice, hostile.Files[0].Digest = "<img>", "<img>"
	for _, r := range []*census.Report{hostile, {}, {History: make([]census.Reading, 2)}} {
		table, page := render(t, r)
		if found := regexp.MustCompile(`<script|<link|<img|url\(|http|NaN|Inf|%!`).FindString(page); found != "" {
			t.Errorf("the page has %q", found)
		}
		if strings.Contains(table, "not serving") == r.Serving {
			t.Errorf("serving is %v:\n%s", r.Serving, table)
		}
	}
}
