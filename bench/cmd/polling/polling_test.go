//go:build linux

package main

import (
	"errors"
	"flag"
	"io"
	"math"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/bench/internal/world/worldtest"
)

func TestMain(m *testing.M) {
	if os.Getenv(applicationMark) != "" {
		main()
		return
	}
	m.Run()
}

func TestFinalityNeedsAStreakOfQuorums(t *testing.T) {
	good := slices.Repeat([]time.Duration{100 * time.Millisecond}, quorum)
	rounds := slices.Repeat([][]time.Duration{good}, streakToDecide)
	if got := timeToFinality(rounds); math.Abs(float64(got)-2.85) > 1e-9 {
		t.Errorf("got %v, want 11 intervals and a vote", got)
	}
	if rounds[5] = good[1:]; timeToFinality(rounds).String() != "never" {
		t.Errorf("got %v without a streak", timeToFinality(rounds))
	}
}

func TestLateVotesAndLostRoundsAreMissing(t *testing.T) {
	honest, hostile := netip.MustParseAddrPort("127.0.4.1:1"), netip.MustParseAddrPort("127.0.36.1:1")
	round := slices.Repeat([]ballot{{honest, true, 1}, {honest, true, 3}, {honest, false, 0}, {hostile, true, 1}}, 5)
	s := new(options).score([][]ballot{round, nil}, 2)
	if s.connected != 75 || s.inTime != 25 || s.ofLive != 25 || s.hostileSampled != 25 || s.hostileCounted != 50 {
		t.Errorf("got %+v", s)
	}
}

func TestEachShortfallFailsTheRun(t *testing.T) {
	open := score{connected: 100, inTime: 98, hostileCounted: 10}
	for s, ok := range map[score]bool{
		{connected: 99, inTime: 97.6, hostileCounted: 10.4}: true,
		{connected: 98.9, inTime: 98, hostileCounted: 10}:   false,
		{connected: 100, inTime: 97.4, hostileCounted: 10}:  false,
		{connected: 100, inTime: 98, hostileCounted: 10.6}:  false,
	} {
		if err := check(s, open); (err == nil) != ok {
			t.Errorf("%+v: %v", s, err)
		}
	}
}

func TestEachShortfallOfPollsFailsTheRun(t *testing.T) {
	open, adapter := score{ofLive: 98.6}, bill{applicationCPU: 19, daemonCPU: 1, voteBytes: 580, samplerBytes: 20}
	good, cheap := score{ofLive: 98.6, hostileSampled: 10, hostileCounted: 10.29}, bill{1, 1, 80, 20}
	if err := errors.Join(checkPolls(good, open), checkSaving(adapter, cheap)); err != nil {
		t.Error(err)
	}
	for name, err := range map[string]error{
		"late":          checkPolls(score{ofLive: 98.2}, open),
		"biased":        checkPolls(score{ofLive: 99, hostileSampled: 10, hostileCounted: 10.31}, open),
		"a dear daemon": checkSaving(adapter, bill{1, 1.1, 80, 20}),
		"a loud daemon": checkSaving(adapter, bill{1, 1, 80, 21}),
	} {
		if err == nil {
			t.Errorf("%s passes", name)
		}
	}
}

// The run is too short, and the machine may be too busy, to hold the adapter to its figures.
func TestEveryClientGetsVotes(t *testing.T) {
	var o options
	flags := flag.NewFlagSet("", flag.PanicOnError)
	o.addFlags(flags)
	_ = flags.Parse(strings.Fields("-prefixes 200 -nodes 800 -memory 8 -polled 8 -warmup 0s -duration 4s -wait 2s -program " + worldtest.Build(t)))
	var out strings.Builder
	err := run(&o, io.MultiWriter(&out, t.Output()))
	gotVotes := regexp.MustCompile(`\| 2s \| ([\d.]+%|-) \| [1-9][\d.]+% \|`)
	if len(gotVotes.FindAllString(out.String(), -1)) != len(clients)+1 || strings.Contains(out.String(), "answered 0 ") {
		t.Errorf("a client had no vote, or answered none: %v", err)
	}
}
