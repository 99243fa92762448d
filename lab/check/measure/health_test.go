package measure

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestHealthNamesTheHostAndTheLink(t *testing.T) {
	var lives []HostLife
	for host := range 4 {
		health := Health{Links: slices.Repeat([]Link{{Sent: 1000, Received: 990}}, 4)}
		lives = append(lives, HostLife{Host: host, Health: health})
	}
	lives[2].Links[0].Received = 0
	lives[2].Links[3].Received = 700
	lives[1].Stall, lives[1].StallAt = 4*time.Second, time.Minute
	rows := HostRows(lives, 4, time.Minute)
	for _, row := range rows {
		if bad := append(row.Unheard, row.Lossy...); row.Host == 2 && !slices.Equal(bad, []int{0, 3}) || row.Host != 2 && len(bad) > 0 {
			t.Errorf("%+v", row)
		}
	}
	var text strings.Builder
	PrintHosts(&text, rows)
	for _, want := range []string{"host 1 4.00s at 60s", "host 2 43.7%"} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("%q is not in:\n%s", want, &text)
		}
	}
}

func TestFailuresOnSoundHostsAreCountedApart(t *testing.T) {
	var text strings.Builder
	hosts := []HostRow{{Host: 0}, {Host: 1, Steal: 0.1}, {Host: 2, StallSeconds: 0.3}, {Host: 3, StallSeconds: 0.1, Standstill: 0.3}, {Host: 4, Queued: 1.2}}
	PrintSound(&text, hosts, map[string]map[int]int{"slow": {1: 1, 2: 2, 3: 4, 4: 16}, "stale": {1: 8}})
	want := "  hosts: 3 of 5 had under a tenth stolen and no stall of 0.25s; failures on those: 20 slow\n" +
		"  hosts: 2 of 5 had under a tenth stolen and no standstill of 0.25s; failures on those: 16 slow\n" +
		"  hosts: 1 of 5 had under a tenth stolen and no standstill or wait for a core of 0.25s; failures on those: none\n"
	if text.String() != want {
		t.Error(&text)
	}
}
