//go:build linux

package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// runbook returns the block of commands in the operator's page that holds these words.
func runbook(t *testing.T, words string) string {
	t.Helper()
	for _, rest := range strings.Split(readFile(t, "../../docs/operator.md"), "```sh\n")[1:] {
		if block, _, _ := strings.Cut(rest, "```"); strings.Contains(block, words) {
			return block
		}
	}
	t.Fatalf("no commands hold %q", words)
	return ""
}

// launch starts nodes from the file tessellate.signed, which is made as the operator's page says.
func (d desk) launch(nodes, floor int, signers ...string) {
	draft := d.file(1, floor, signers...)
	writeFile(d.t, filepath.Join(d.dir, "tessellate.toml"), readFile(d.t, draft))
	signed := filepath.Join(d.dir, "tessellate.signed")
	writeFile(d.t, signed, readFile(d.t, d.sign(draft, signers...)))
	d.grow(nodes, "--network-file", signed)
}

// shell runs commands beside the keys, with the runbook's functions, for a node of the operator's own.
func (d desk) shell(own *process, commands string) result {
	if _, err := exec.LookPath("jq"); err != nil {
		d.t.Skip(err)
	}
	setting := fmt.Sprintf("cd %q; PATH=%q:$PATH; export PEERSAMPLE_API=unix:%q\n", d.dir, filepath.Dir(d.binary), own.socket)
	// Unlike the end of a context, timeout also stops what the shell has started.
	return execute(d.t, "timeout", "55", "sh", "-c", setting+runbook(d.t, "release()")+commands)
}

func TestTheRunbookInstallsNoReleaseThatWasRefused(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "alice", "bob")
	d.launch(1, 8, "alice", "bob")
	own, installed := d.nodes[0], filepath.Join(d.dir, "tessellate.signed")
	d.shell(own, "edit min-prefixes 160; release alice.key bob.key").expect(t, exitFailed, "would halt")
	if text := readFile(t, installed); !strings.Contains(text, "serial = 1\n") {
		t.Errorf("the node would start from:\n%s", text)
	}
	d.shell(own, "edit min-prefixes 8; release alice.key bob.key").expect(t, 0, "Serial 2 is in force")
	if text := readFile(t, installed); !strings.Contains(text, "serial = 2\n") {
		t.Errorf("the file to ship is:\n%s", text)
	}
}

func TestTheRunbookEditsAKeyHoweverItIsSpaced(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	draft := filepath.Join(d.dir, "tessellate.toml")
	for _, line := range []string{"min-prefixes=11", "  min-prefixes\t= 11", "min-prefixes   =11 # old"} {
		writeFile(t, draft, "min-prefixes-ipv4 = 1\n"+line+"\n")
		d.shell(&process{}, "edit min-prefixes 10").expect(t, 0)
		if text := readFile(t, draft); text != "min-prefixes-ipv4 = 1\nmin-prefixes = 10\n" {
			t.Errorf("%q becomes %q", line, text)
		}
	}
}

// The network has outgrown its floor, and then shrinks to the size for which that floor was right.
func TestTheRunbookCuresALossThatLeavesTheFloorAsItIs(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for 16 daemons to learn the usual size, and then for their censuses")
	}
	t.Parallel()
	d := newDesk(t, "alice", "bob")
	d.launch(16, 8, "alice", "bob")
	d.awaitServing()
	time.Sleep(30 * time.Second) // with patience, that covers the 50 s that a size must last
	for _, p := range d.nodes {
		d.await(p, "it knows the usual size", func(s *pb.StatusResponse) bool { return s.GetUsualPrefixes() >= 15 })
	}
	for _, p := range d.nodes[11:] {
		d.kill(p)
	}
	d.nodes = d.nodes[:11]
	for _, p := range d.nodes {
		d.await(p, "it refuses", func(s *pb.StatusResponse) bool { return !s.GetServing() })
	}
	var save string
	for i, name := range []string{"berlin", "lima", "seoul"} {
		save += fmt.Sprintf("peersample census --json --api unix:%q > %s.json\n", d.nodes[i].socket, name)
	}
	const settled = `peersample census --json berlin.json lima.json seoul.json | jq -e '.verdict == "loss" and .suggestedMinPrefixes == 8'`
	for began := time.Now(); d.shell(d.nodes[0], save+settled).code != 0; time.Sleep(time.Second) {
		if time.Since(began) > 3*time.Minute {
			t.Fatal("the censuses show no loss")
		}
	}
	d.shell(d.nodes[0], runbook(t, "comparison=")).expect(t, 0, "Serial 2 is in force")
	d.awaitServing()
}

// Nodes of the fifth release forget their usual size only at a new floor.
func TestTheRunbooksCureMovesTheFloorWhereItCan(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "alice")
	d.launch(1, 8, "alice")
	const stubs = `peersample() { echo '{"nodes": [{"minPrefixes": %d}]%s}'; }; edit() { echo "$1 is $2."; }; release() { :; }` + "\n"
	for _, c := range []struct{ inForce, suggested, want int }{{800, 800, 799}, {9, 9, 8}, {8, 8, 8}, {800, 500, 500}, {100, 500, 500}} {
		script := fmt.Sprintf(stubs, c.inForce, fmt.Sprintf(`, "suggestedMinPrefixes": %d`, c.suggested)) + runbook(t, "comparison=")
		d.shell(d.nodes[0], script).expect(t, 0, fmt.Sprintf("min-prefixes is %d.", c.want))
	}
	split := fmt.Sprintf(stubs, 800, "") + "edit() { exit 3; }\n" + runbook(t, "comparison=")
	d.shell(d.nodes[0], split).expect(t, 0)
}

func TestTheTimerStepsOnlyFromThePublishedFloorAndOnAFirmCount(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for a firm census")
	}
	t.Parallel()
	d := newDesk(t, "timer")
	d.launch(16, 10, "timer")
	own, timer := d.nodes[0], runbook(t, "timer.key")
	d.command(own, "set-min-prefixes", "8").expect(t, 0)
	d.awaitServing()
	// The first file that it publishes is the right one, however early it runs.
	d.await(own, "the timer publishes", func(s *pb.StatusResponse) bool {
		if s.GetNetworkSerial() == 1 {
			d.shell(own, timer).expect(t, 0)
			time.Sleep(time.Second)
		}
		return s.GetNetworkSerial() > 1
	})
	d.await(d.nodes[1], "the floor is one higher", func(s *pb.StatusResponse) bool { return s.GetNetworkSerial() == 2 && s.GetFloor() == 11 })
}

func TestTheRunbookReplacesAKeyForGood(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "alice", "bob", "carol")
	for name, public := range d.public {
		writeFile(t, filepath.Join(d.dir, name+".pub"), public)
	}
	d.launch(1, 8, "alice", "bob")
	own := d.nodes[0]
	d.shell(own, "cp tessellate.toml old.toml\n"+runbook(t, "keygen dave.key")).expect(t, 0, "Serial 3 is in force")
	d.shell(own, `cp old.toml tessellate.toml; release alice.key bob.key || peersample publish --force next.signed`).expect(t, exitFailed, "does not take", "old draft")
	d.shell(own, `edit publishers-at "$(next_serial)"; release alice.key bob.key`).expect(t, 0, "Serial 4 is in force")
}

func TestCheckRefusesAHandoverFromWhichNoNodeWouldStart(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "alice", "bob")
	handover := d.sign(d.file(2, 8, "bob"), "alice")
	edited := tempFile(t, strings.Replace(readFile(t, handover), "serial = 2", "serial = 20", 1))
	execute(t, d.binary, "check", "--state", t.TempDir(), "--network-file", handover).expect(t, 0)
	execute(t, d.binary, "check", "--state", t.TempDir(), "--network-file", edited).expect(t, exitFailed, "may have been edited")
}
