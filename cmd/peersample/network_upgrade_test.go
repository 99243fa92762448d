//go:build linux

package main

import (
	"flag"
	"path/filepath"
	"testing"
)

var releaseBefore = flag.String("release-before", "", "the `PATH` of a peersample of the release before this one")

// Six nodes run each release, and one of the earlier is off meanwhile. In the end all are upgraded.
func TestNodesOfTheReleaseBeforeTakeWhatThisOnePublishes(t *testing.T) {
	if *releaseBefore == "" {
		t.Skip("needs -release-before")
	}
	t.Parallel()
	d := found(t, 6)
	current, old := d.binary, *releaseBefore
	d.binary = old
	d.grow(14, "--network-file", filepath.Join(d.dir, "tessellate.signed"))
	d.binary = current
	d.awaitServing()
	running, late, misled := d.nodes[:12], d.nodes[12], d.nodes[13]
	d.kill(late)

	for i, step := range []string{
		"floor=10\n" + runbook(t, "network show draft"),
		"peersample network show > shown; " + old + " check --state . --network-file shown; " + old + " network set --key timer.key --api unix:7.sock",
		"mkdir lost; cd lost; peersample network rotate --key ../alice.key --key erin.key --add erin.key > draft; peersample sign --key ../bob.key draft > signed\n" +
			"cd ..; peersample network set --key timer.key",
	} {
		d.shell(step).expect(t, 0, "is in force")
		d.awaitSerial(uint32(2+i), running...)
	}

	// The draft of a change was published after all, at one node that the others did not hear.
	d.kill(misled)
	d.binary = old
	d.start(misled, append(misled.cmd.Args[1:len(misled.cmd.Args)-2], "--state", filepath.Join(d.dir, "misled"), "--listen", "127.99.0.1:0"))
	d.binary = current
	d.shell("cd lost; peersample publish --force --api unix:../14.sock signed").expect(t, 0, "is in force")
	d.kill(misled)

	const rotate = "peersample network rotate --key bob.key --key carol.key --key lost/erin.key --timer timer2.key"
	d.shell(rotate+abandonFlags.FindString(d.shell(rotate).err)).expect(t, 0, "is in force")
	d.binary = old
	d.restart(late)
	d.start(misled, append(misled.cmd.Args[1:], "--seed", d.nodes[7].address))
	d.binary = current
	d.awaitSerial(5, d.nodes...)

	for _, p := range d.nodes[6:] {
		d.kill(p)
		d.restart(p)
		d.command(p, "status", "--json", "--wait").expect(t, 0, `"source": "disk"`, `"rotation": 3`, `"floor": 10`)
	}
}
