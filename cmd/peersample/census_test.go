//go:build linux

package main

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// loopbackMap is an AS map that gives 127.0.0.0/8 to AS64496.
const loopbackMap = "fb03ec0fb03fc0fe00fb03ec0fb03fc0fe00fb03ec0fb0fffffefffbfbcbfb1e"

func TestCensusWithAMapThatTheDaemonLacks(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.grow(13)
	p := c.nodes[3]
	c.await(p, "it has drawn everyone, and its count is firm", func(*pb.StatusResponse) bool {
		report, err := p.Census(t.Context())
		return err == nil && report.Serving && len(report.TopBlocks) == 12 && report.LivePrefixes == 12 && !strings.Contains(report.Advice, "too few draws")
	})
	// The table has room for the 10 largest blocks, and which those are is chance. The JSON has all.
	table := c.command(p, "census")
	table.expect(t, 0, "Live prefixes", "--asmap")
	if rows := regexp.MustCompile(`(?m)^127\.\d+\.0\.0/16 +1 +\d`).FindAllString(table.out, -1); len(rows) != 10 {
		t.Errorf("want 10 blocks of one prefix each, got:\n%s", table.out)
	}
	want := []string{`"topAs": []`}
	for i, other := range c.nodes {
		if other != p {
			want = append(want, fmt.Sprintf(`"block": "127.%d.0.0/16"`, i+1))
		}
	}
	c.command(p, "census", "--json").expect(t, 0, want...)

	file, page := filepath.Join(c.dir, "map.dat"), filepath.Join(c.dir, "census.html")
	check(t, os.WriteFile(file, []byte("1.0.0.0/24 AS13335\n"), 0o600))
	c.command(p, "census", "--asmap", file).expect(t, 2, "not an AS map")
	data, err := hex.DecodeString(loopbackMap)
	check(t, err)
	check(t, os.WriteFile(file, data, 0o600))
	c.command(p, "census", "--asmap", file).expect(t, 0, "AS64496 got 100.0%")

	var report struct {
		LivePrefixes, SuggestedMinPrefixes int
		TopAS                              []struct{ ASN, Prefixes, Share float64 }
	}
	out := c.command(p, "census", "--asmap", file, "--json", "--html", page).out
	check(t, json.Unmarshal([]byte(out), &report))
	if top := report.TopAS; report.LivePrefixes != 12 || report.SuggestedMinPrefixes != 10 || len(top) != 1 || top[0].ASN != 64496 || top[0].Prefixes != 12 || top[0].Share != 1 {
		t.Error(out)
	}
	if !strings.Contains(readFile(t, page), "AS64496") {
		t.Error("the page does not name the AS")
	}
	c.command(p, "census", "--html", filepath.Join(c.dir, "absent", "census.html")).expect(t, 2, "--html", "absent")
}
