//go:build linux

package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// found starts a network that alice, bob and carol publish for.
func found(t *testing.T, nodes int) desk {
	d := newDesk(t)
	d.shell("peersample network init e2e --publishers alice.key,bob.key,carol.key private=true min-prefixes=8; mv e2e.signed tessellate.signed").expect(t, 0)
	d.grow(nodes, "--network-file", filepath.Join(d.dir, "tessellate.signed"))
	return d
}

func TestTheRunbookLaunchesWithSafeChoices(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	writeFile(t, filepath.Join(d.dir, "ip_asn.map"), readFile(t, "../../testdata/upper-loopback.asmap"))
	launch := runbook(t, "init tessellate")
	d.shell(launch).expect(t, 0, "Wrote tessellate.signed")
	d.shell("peersample network show tessellate.signed").expect(t, 0, "rotation = 1", "min-signatures = 2", "family = 'ipv4'",
		"asmap = 'ip_asn.map'", "asmap-sha256 = '", "confirmed = ", "signed by "+readFile(t, filepath.Join(d.dir, "carol.pub")))
	d.shell("echo 'votes = true' > own; peersample check --config own --network-file tessellate.signed").expect(t, 0, "votes = true")
	d.shell(launch).expect(t, exitFailed, "already exists")
}

func TestInitRefusesMistakesAndLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	for values, want := range map[string]string{
		"asmap=none":                               "give min-prefixes",
		"min-prefixes=600":                         "asmap=none",
		"min-prefixes=600 asmap=missing.map":       "missing.map",
		"--publishers a.key,b.key":                 "add a third",
		"min-prefixes=6 asmap=none":                "acts as 8",
		"min-prefixes=600 asmap=none family=ipv5":  "ipv5",
		"min-prefixes=600 asmap=none seeds=a:port": "seed",
		"min-prefixes=600 asmap=none listen=:1":    "want KEY=VALUE",
	} {
		d.shell("peersample network init public "+values).expect(t, exitFailed, want)
	}
	if left, err := os.ReadDir(d.dir); err != nil || len(left) > 0 {
		t.Errorf("it left %v (%v)", left, err)
	}
}

func TestInitTakesTheKeysOfPublishersOnOtherMachines(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "bob", "carol")
	writeFile(t, filepath.Join(d.dir, "bob.pub"), "\ufeff"+d.public["bob"]+"\r\n")
	d.shell("peersample network init n min-prefixes=600 asmap=none votes=true --publishers alice.key,bob.pub,"+d.public["carol"]).expect(t, 0)
	d.shell("peersample sign --key bob.key n.signed").expect(t, 0, "2 of the 3 publishers", "votes = true", "asmap-sha256 = 'none'")
}

func TestTheRunbookPassesDraftsAlongAndReplacesKeysForGood(t *testing.T) {
	t.Parallel()
	d := found(t, 12)
	d.awaitServing()
	d.shell("floor=8\n"+runbook(t, "network show draft")).expect(t, 0, "not published", "Serial 2 is in force")
	d.shell("peersample network set --key alice.key --key bob.key min-prefixes=160").expect(t, exitFailed, "would halt")
	d.shell("peersample network set --force --key timer.key min-prefixes=160").expect(t, exitFailed, "faster than a step a day")
	d.shell("peersample network set --key alice.key serial=100 > old").expect(t, 0)

	d.shell(runbook(t, "--remove carol.pub")).expect(t, 0, "Serial 3 is in force")
	d.shell("peersample sign --key bob.key old > old.signed; peersample publish --force old.signed").expect(t, exitFailed, "old draft")
	d.shell("peersample network set --key carol.key").expect(t, exitFailed, "signed by 0")
	d.shell("peersample network set --key dave.key --key bob.key").expect(t, 0, "Serial 4 is in force")

	// A thief of the timer's key uses up the serials, and the cure also takes back what earlier releases let him set.
	d.shell("peersample network set --force --key dave.key --key bob.key shrunk-at=5 votes=true").expect(t, 0)
	d.shell("peersample network set --force --key timer.key serial=4294967295").expect(t, 0)
	d.awaitSerial(1<<32-1, d.nodes...)
	d.shell("peersample network rotate --key timer.key --add thief.key > theft; peersample publish --force theft").expect(t, exitFailed, "signed by 0")
	d.shell("peersample network set --key alice.key --key bob.key").expect(t, exitFailed, "network rotate")
	d.shell("floor=8\n"+runbook(t, "--timer timer2.key")).expect(t, 0, "Serial 2 is in force")
	d.awaitSerial(2, d.nodes...)
	d.shell("peersample network set --key timer.key").expect(t, exitFailed, "signed by 0")
	d.shell("peersample network set --key timer2.key; peersample network show").expect(t, 0, "Serial 3 is in force", "rotation = 3")
	d.shell("peersample network show > shown && ! grep '^votes' shown").expect(t, 0)
}

func TestANetworkOfAnEarlierReleaseIsLedToAFirstRotationThatSurvivesALostKey(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "alice", "bob")
	d.grow(10, "--network-file", d.file(1, 8, "alice", "bob"))
	d.awaitServing()
	const keys = " --key alice.key --key bob.key"
	d.shell("peersample network set"+keys).expect(t, exitFailed, "first run peersample network rotate")
	d.shell("peersample network set --force"+keys).expect(t, 0, "Serial 2 is in force")
	d.shell("peersample network rotate"+keys).expect(t, exitFailed, "add a third")
	d.shell("peersample network rotate --add carol.key"+keys+"; peersample network set"+keys).expect(t, 0, "Serial 4 is in force")
}

func TestNoStepOfTheRunbookTakesOverFourCommandsOrEditsAFile(t *testing.T) {
	for _, rest := range strings.Split(readFile(t, "../../docs/operator.md"), "```sh\n")[1:] {
		block, _, _ := strings.Cut(rest, "```")
		if strings.Count(block, "peersample ") > 4 || strings.Contains(block, "sed ") || strings.Contains(block, "jq ") {
			t.Errorf("this is too much:\n%s", block)
		}
	}
}
