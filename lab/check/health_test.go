package check

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestHealthNamesTheHostAndTheLink(t *testing.T) {
	var parts []*Part
	for host := range 4 {
		health := Health{Links: slices.Repeat([]Link{{Sent: 1000, Received: 990}}, 4)}
		parts = append(parts, &Part{Host: HostInfo{Index: host, Count: 4, Real: true, Health: health}, Rows: []Row{{Node: 10 + host}}})
	}
	parts[2].Host.Health.Links[0].Received = 0
	parts[2].Host.Health.Links[3].Received = 700
	parts[1].Host.Health.Stall, parts[1].Host.Health.StallAt = 4*time.Second, time.Minute
	r := &run{parts: parts, hostOf: hostsOfNodes(parts)}
	s := Summary{HostRows: r.hostRows()}
	for _, row := range s.HostRows {
		if bad := append(row.Unheard, row.Lossy...); row.Host == 2 && !slices.Equal(bad, []int{0, 3}) || row.Host != 2 && len(bad) > 0 {
			t.Errorf("%+v", row)
		}
	}
	var text strings.Builder
	s.printHosts(&text)
	for _, want := range []string{"host 1 4.00s at 60s", "host 2 43.7%"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("%q is not in:\n%s", want, &text)
		}
	}
	if got := r.whereRan(13); got != " on host 3" {
		t.Errorf("node 13 ran%s", got)
	}
}
