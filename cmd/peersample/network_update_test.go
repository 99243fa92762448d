//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/node/report/census"
)

// awaitCensuses saves those of three nodes as the operator's page says, until they suggest a floor.
func (d desk) awaitCensuses(floor int) {
	var save string
	for i, name := range []string{"berlin", "lima", "seoul"} {
		save += fmt.Sprintf("peersample census --json --api unix:%q > %s.json\n", d.nodes[i].socket, name)
	}
	save += fmt.Sprintf(`peersample census --json berlin.json lima.json seoul.json | grep '"suggestedMinPrefixes": %d,'`, floor)
	for began := time.Now(); d.shell(save).code != 0; time.Sleep(time.Second) {
		if time.Since(began) > 3*time.Minute {
			d.t.Fatalf("the censuses do not suggest %d", floor)
		}
	}
}

func (d desk) awaitRequired(floor, required int) {
	for _, p := range d.nodes {
		d.await(p, fmt.Sprintf("it serves with a floor of %d, and requires %d", floor, required), func(s *pb.StatusResponse) bool {
			return s.GetServing() && int(s.GetFloor()) == floor && int(s.GetRequiredPrefixes()) == required
		})
	}
}

// outgrown starts 16 nodes under a floor that is too low, and waits until they go by their usual size.
func outgrown(t *testing.T, floor int, signers ...string) desk {
	if testing.Short() {
		t.Skip("waits for 16 daemons to learn the usual size")
	}
	t.Parallel()
	d := newDesk(t, signers...)
	d.launch(16, floor, signers...)
	d.awaitServing()
	time.Sleep(30 * time.Second) // with patience, that covers the 50 s that a size must last
	d.awaitRequired(floor, 12)
	return d
}

// The network shrinks to the size for which its floor was right.
func TestTheRunbookCuresALossThatLeavesTheFloorAsItIs(t *testing.T) {
	d := outgrown(t, 8, "alice", "bob")
	for _, p := range d.nodes[11:] {
		d.kill(p)
	}
	d.nodes = d.nodes[:11]
	for _, p := range d.nodes {
		d.await(p, "it refuses", func(s *pb.StatusResponse) bool { return !s.GetServing() })
	}
	d.awaitCensuses(8)
	d.shell("peersample network update --key alice.key --key bob.key").expect(t, exitRefused, "does not serve")
	d.shell(runbook(t, "seoul.json\npeersample status --wait")).expect(t, 0, "Serial 2 is in force")
	d.awaitRequired(8, 8)
	d.command(d.nodes[10], "status", "--json").expect(t, 0, "shrunk-at = 2")
}

func TestTheRunbookFollowsAGrowthAtOnce(t *testing.T) {
	d := outgrown(t, 8, "alice", "bob")
	d.awaitCensuses(12)
	d.shell(runbook(t, "peersample census\n")).expect(t, 0, "Serial 2 is in force")
	d.awaitRequired(12, 12)
}

func TestThePackagedTimerStepsFromThePublishedFloorAndConfirmsOnlyTheRightOne(t *testing.T) {
	d := outgrown(t, 10, "timer")
	own, unit := d.nodes[0], readFile(t, "../../packaging/peersample-update.service")
	timer := "CREDENTIALS_DIRECTORY=.; " + regexp.MustCompile(`ExecStart=/usr/bin/(.*) --api`).FindStringSubmatch(unit)[1]
	d.command(own, "set-min-prefixes", "8").expect(t, 0)
	d.awaitCensuses(12)
	d.shell(timer).expect(t, exitFailed, "Serial 2 is in force", "not confirmed")
	d.awaitRequired(11, 12)
	d.shell(timer).expect(t, 0, "Serial 3 is in force")
	d.shell(runbook(t, "update --key timer.key")).expect(t, 0, "Serial 4 is in force")
	d.awaitRequired(12, 12)
	d.command(d.nodes[15], "status", "--json").expect(t, 0, "confirmed = ")
}

func TestNoFloorIsTakenFromCensusesOfASplitOrOfAnotherTimeOrNetwork(t *testing.T) {
	// Each node reaches 100 prefixes, from its first on.
	save := func(network string, age time.Duration, first byte) string {
		r := census.Report{
			Network: network, Node: fmt.Sprint(first), TakenAt: time.Now().Add(-age).Format(time.RFC3339),
			LivePrefixes: 100, MinPrefixes: 160, Draws: 6000, WindowSeconds: 300,
		}
		const sixtyDraws = 2 * 60
		r.Known = &census.Known{Held: 1}
		for i, distance := byte(0), first+1; i < 100; i, distance = i+1, 1 {
			r.DrawnPrefixes = append(r.DrawnPrefixes, netip.PrefixFrom(netip.AddrFrom4([4]byte{127, first + i}), 16))
			r.Known.Prefixes = append(r.Known.Prefixes, distance, sixtyDraws)
		}
		text, err := json.Marshal(r)
		check(t, err)
		return tempFile(t, string(text))
	}
	for want, paths := range map[string][]string{
		"80 <nil>":               {save("test", 0, 0), save("test", 0, 1)},
		"the network is split":   {save("test", 0, 0), save("test", 0, 100)},
		"over an hour ago":       {save("test", 2*time.Hour, 0), save("test", 2*time.Hour, 1)},
		`of the network "other"`: {save("other", 0, 0), save("other", 0, 1)},
	} {
		floor, _, err := agreedFloor(paths, "test", 100)
		if got := fmt.Sprint(floor, err); !strings.Contains(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	_, _, err := agreedFloor([]string{save("test", 0, 0), save("test", 0, 1)}, "test", 115)
	if got := fmt.Sprint(err); !strings.Contains(got, "take them again") || errors.Is(err, peersample.ErrFileDoubtful) {
		t.Errorf("for censuses from before a growth it says %s", got)
	}
}
