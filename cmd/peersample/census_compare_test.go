//go:build linux

package main

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/node/report/census"
)

// oldCensus has every key that a release without comparisons prints.
const oldCensus = `{"serving":true,"livePrefixes":12,"liveError":0,"liveIpv4":12,"liveIpv4Error":0,"liveIpv6":0,"liveIpv6Error":0,
"appeared":0,"appearedError":0,"minPrefixes":8,"suggestedMinPrefixes":8,"draws":400,"windowSeconds":20,"topAs":[],"topBlocks":[],
"signals":{"flood":false,"unaskedPerSecond":0,"suddenGrowth":false,"growth":0,"largeHolder":false,"holder":"","holderShare":0},"history":[]}`

func TestCensusOfAHaltedNetwork(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for 16 daemons to halt")
	}
	t.Parallel()
	d := newDesk(t, "alice", "bob")
	d.grow(16, "--network-file", d.file(1, 13, "alice", "bob"))
	d.awaitServing()
	for _, p := range d.nodes[11:] {
		d.kill(p)
	}
	// A census that has just become firm can date the change of size later, and ask for more
	// time again. So the output that is awaited must be the one that is kept. That is rare,
	// as TestAFirmCountIsRightAndSeldomWaitsAgain measures, and may happen once here.
	wentBack := false
	firmCensus := func(p *process, args ...string) (printed result) {
		const advice = "publish min-prefixes = 8 only if"
		d.await(p, "its census counts 10 prefixes", func(*pb.StatusResponse) bool {
			report, err := p.Census(t.Context())
			if err != nil || report.LivePrefixes != 10 || !strings.Contains(report.Advice, advice) {
				return false
			}
			printed = d.command(p, append([]string{"census"}, args...)...)
			waits := strings.Contains(printed.out, "Run the census again in a minute")
			if waits && wentBack {
				t.Errorf("a firm census asks for more time, and not for the first time:\n%s", printed.out)
			}
			wentBack = wentBack || waits
			return !waits
		})
		return printed
	}
	saved := []string{firmCensus(d.nodes[0], "--json").out, firmCensus(d.nodes[1], "--json").out}
	table := firmCensus(d.nodes[0])
	table.expect(t, 0, "serial 1 (unsigned), as here", "100.0%", "127.11.0.0/16", "Advice: Only 10 prefixes answer")

	first, second := tempFile(t, saved[0]), saved[1]
	compare := func(args ...string) result { return execute(t, d.binary, append([]string{"census"}, args...)...) }
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(second)
	check(t, err)
	for _, text := range []string{second, "\ufeff" + strings.ReplaceAll(second, "\n", "\r\n"), utf16} {
		compare(first, tempFile(t, text)).expect(t, 0, "Verdict: loss\n", "this is a loss", "min-prefixes = 8")
	}
	compare("--json", first, tempFile(t, second)).expect(t, 0, `"verdict": "loss"`, `"suggestedMinPrefixes": 8`)
	var elsewhere census.Report
	check(t, json.Unmarshal([]byte(strings.ReplaceAll(second, `"127.`, `"10.`)), &elsewhere))
	elsewhere.Known.Prefixes[1] ^= 16 // each key is counted from the one before
	for verdict, known := range map[string]*census.Known{"Do not lower the floor": elsewhere.Known, "Verdict: unsure\n": nil} {
		elsewhere.Known = known
		text, err := json.Marshal(elsewhere)
		check(t, err)
		compare(first, tempFile(t, string(text))).expect(t, 0, verdict)
	}

	for _, c := range [][2]string{
		{second[:len(second)/2], "not the whole output"},
		{"", "not the whole output"},
		{table.out, "not the whole output"},
		{"null", "not the output"},
		{d.command(d.nodes[1], "status", "--json").out, "output of peersample census"},
		{oldCensus, "not the output"},
		{saved[0], "same node"},
		{strings.Replace(second, `"e2e"`, `"other"`, 1), `is of "other"`},
		{strings.Replace(second, "IPv4 /16", "IPv4 /24", 1), "same settings"},
		{strings.Replace(second, `"takenAt": "2`, `"takenAt": "1`, 1), "apart"},
		{strings.Replace(second, `"takenAt": "2`, `"takenAt": "x`, 1), "not a time"},
		{strings.Replace(second, `"draws": `, `"draws": -`, 1), "negative"},
		{strings.Replace(second, "drawnPrefixes", "removed", 1), "no drawnPrefixes"},
	} {
		path := tempFile(t, c[0])
		compare(first, path).expect(t, exitFailed, path, c[1])
	}
	compare(first).expect(t, exitFailed, "2 to 64 nodes")
	compare(first, filepath.Join(d.dir, "absent")).expect(t, exitFailed, "absent", "no such file")
	compare("--html", filepath.Join(d.dir, "page"), first, first).expect(t, exitFailed, "one node's census")
}
