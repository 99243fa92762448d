package main

import (
	"encoding/json"
	"errors"
	"net/netip"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"
)

func mustLayout(t *testing.T, nodes int) *layout {
	t.Helper()
	l, err := newLayout(nodes, 1)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestATenthOfPrefixesHoldsFourFifthsOfIdentities(t *testing.T) {
	for _, nodes := range []int{minNodes, 400, maxNodes} {
		l := mustLayout(t, nodes)
		all, hostile := map[byte]bool{}, map[byte]bool{}
		for i, addr := range l.addrs {
			if !addr.IsLoopback() {
				t.Fatalf("%s is not on loopback", addr)
			}
			second := addr.As4()[1]
			if i >= l.honest && all[second] && !hostile[second] {
				t.Fatalf("%s is in an honest prefix", addr)
			}
			if all[second] = true; i >= l.honest {
				hostile[second] = true
			}
		}
		if len(l.index) != nodes || l.honest*5 != nodes || len(all) != 10*len(hostile) {
			t.Errorf("%d nodes: %d addresses, %d honest, %d of %d prefixes hostile", nodes, len(l.index), l.honest, len(hostile), len(all))
		}
	}
}

func TestTheMeterNamesEachKindOfBadSample(t *testing.T) {
	l := mustLayout(t, minNodes)
	roster := make([]identity, len(l.addrs))
	for i, addr := range l.addrs {
		roster[i] = identity{[32]byte{byte(i)}, netip.AddrPortFrom(addr, 9)}
	}
	fresh, stale, silent := roster[l.honest], roster[1], roster[2]
	m := newMeter(l)
	now := m.epoch.Add(time.Minute)
	m.received(fresh.addr, now.Add(-29*time.Second))
	m.received(stale.addr, now.Add(-31*time.Second))

	for _, c := range []struct {
		sample
		fault string
	}{
		{sample{identity{silent.id, fresh.addr}, 0}, "not that node"},
		{sample{identity{fresh.id, netip.MustParseAddrPort("127.0.0.1:9")}, 0}, "not that node"},
		{sample{fresh, 31 * time.Second}, "too long ago"},
		{sample{stale, 0}, "nothing lately"},
		{sample{silent, 0}, "nothing lately"},
	} {
		m.judge([]sample{c.sample}, roster, now)
		if _, example := m.read(); !strings.Contains(example, c.fault) {
			t.Errorf("got %q, want %q", example, c.fault)
		}
	}
	m.judge([]sample{{fresh, time.Second}}, roster, now)
	if got, _ := m.read(); got != (tally{samples: 1, hostile: 1, bad: 5}) {
		t.Errorf("tally %+v", got)
	}
}

func TestCostsCoverEveryNodeAndSharesOnlyHonestOnes(t *testing.T) {
	before := reading{cpu: time.Second, tallies: []tally{{samples: 100, hostile: 100, packets: 7}, {}, {}, {}}}
	after := reading{at: before.at.Add(2 * time.Second), cpu: 5 * time.Second, tallies: []tally{
		{samples: 200, hostile: 110, packets: 107}, {samples: 100, hostile: 30}, {samples: 200, hostile: 200}, {packets: 700, bytes: 4000},
	}}
	want := result{MeanShare: 0.2, WorstShare: 0.3, Micros: 10000, Packets: 2, Bytes: 10, Rate: 200.0 / 3, SlowestRate: 50, Cores: 2}
	if got, err := between(before, after, 2, 3); err != nil || got != want {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
}

func TestAShortOrBadRunGivesNoFigureToCompare(t *testing.T) {
	for r, ok := range map[result]bool{{Rate: 80}: true, {Rate: 60}: false, {Rate: 80, Bad: 1}: false} {
		var out strings.Builder
		err := report(&out, []string{ours}, []result{r})
		if (err == nil) != ok || strings.HasSuffix(out.String(), "us a sample\n") != ok {
			t.Errorf("%+v: error %v after\n%s", r, err, &out)
		}
	}
}

func TestEachSystemServesOnlyGoodSamples(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8")
	}
	binary := filepath.Join(t.TempDir(), "versus")
	if out, err := exec.Command("go", "build", "-o", binary, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for name := range systems {
		t.Run(name, func(t *testing.T) {
			cmd := exec.CommandContext(t.Context(), binary, "-child", name, "-nodes", strconv.Itoa(minNodes), "-warmup", "0s", "-duration", "3s")
			cmd.Stderr = t.Output()
			out, err := cmd.Output()
			var r result
			if err = errors.Join(err, json.Unmarshal(out, &r)); err != nil || r.Bad > 0 || r.Packets == 0 || r.Micros == 0 {
				t.Errorf("got %+v, %v", r, err)
			}
		})
	}
}
