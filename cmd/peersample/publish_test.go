//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// desk is where publishers make keys and sign, with the shipped binary.
type desk struct {
	*cluster
	t *testing.T
	// public holds each publisher's public key.
	public map[string]string
}

func newDesk(t *testing.T, publishers ...string) desk {
	d := desk{newCluster(t), t, map[string]string{}}
	for _, name := range publishers {
		r := execute(t, d.binary, "keygen", d.key(name))
		r.expect(t, 0)
		d.public[name] = strings.TrimSpace(r.out)
	}
	return d
}

func (d desk) key(name string) string { return filepath.Join(d.dir, name+".key") }

// file writes one that all the publishers that it names must follow.
func (d desk) file(serial int64, floor int, publishers ...string) string {
	var keys []string
	for _, name := range publishers {
		keys = append(keys, fmt.Sprintf("%q", d.public[name]))
	}
	return tempFile(d.t, fmt.Sprintf("network = \"e2e\"\nasmap-sha256 = \"none\"\nserial = %d\npublishers = [%s]\nmin-signatures = %d\nmin-prefixes = %d\n",
		serial, strings.Join(keys, ", "), len(keys), floor))
}

// sign also completes a draft, as for a program that calls Publish itself.
func (d desk) sign(path string, signers ...string) string {
	for _, name := range signers {
		r := d.shell(fmt.Sprintf("peersample sign --key %s.key %q", name, path))
		r.expect(d.t, 0, "signed serial")
		path = tempFile(d.t, r.out)
	}
	if f, err := readNetworkFile(path); err == nil && f.IsDraft() {
		return d.sign(path, "draft")
	}
	return path
}

func (d desk) awaitSerial(serial uint32, nodes ...*process) {
	for _, p := range nodes {
		d.await(p, fmt.Sprint("it has serial ", serial), func(s *pb.StatusResponse) bool { return s.GetNetworkSerial() == serial })
	}
}

func (d desk) kill(p *process) {
	check(d.t, p.cmd.Process.Kill())
	_ = p.cmd.Wait() // it reports the kill
}

func (d desk) restart(p *process) { d.start(p, append(p.cmd.Args[1:], "--listen", p.address)) }

func TestKeygenKeepsTheSecret(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "alice")
	secret := readFile(t, d.key("alice"))
	info, err := os.Stat(d.key("alice"))
	check(t, err)
	if public := d.public["alice"]; info.Mode().Perm() != 0o600 || strings.Contains(public, "PRIVATE") || strings.Contains(public, "\n") {
		t.Errorf("the key has mode %v, and keygen printed %q", info.Mode(), public)
	}
	execute(t, d.binary, "keygen", d.key("alice")).expect(t, exitFailed, "file exists", d.public["alice"])
	execute(t, d.binary, "pubkey", d.key("alice")).expect(t, 0, d.public["alice"])
	execute(t, d.binary, "pubkey", tempFile(t, d.public["alice"])).expect(t, exitFailed, "not the secret half")
	if readFile(t, d.key("alice")) != secret {
		t.Error("the key was replaced")
	}
	swapped := execute(t, d.binary, "sign", "--key", d.file(1, 8, "alice"), d.key("alice"))
	swapped.expect(t, exitFailed, "holds the secret half")
	if strings.Contains(fmt.Sprint(swapped), "PRIVATE") {
		t.Errorf("with its arguments swapped, sign printed the secret: %v", swapped)
	}
}

func TestCheckRefusesACutOrEditedFile(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "alice")
	plain := readFile(t, d.file(1, 8000, "alice"))
	signed := readFile(t, d.sign(tempFile(t, plain), "alice"))
	for _, flag := range []string{"--network-file", "--config"} {
		checking := func(text string) result { return execute(t, d.binary, "check", flag, tempFile(t, text)) }
		checking(plain).expect(t, 0, "min-prefixes = 8000")
		checking("\ufeff"+strings.ReplaceAll(signed, "\n", "\r\n")).expect(t, 0, "min-prefixes = 8000", "serial = 1")
		checking(strings.TrimSuffix(plain, "00\n")).expect(t, exitFailed, "cut short")
		checking(signed[:strings.Index(signed, "8000")+2]).expect(t, exitFailed, "cut short")
		checking(signed[:strings.Index(signed, "min-signatures")]).expect(t, exitFailed, "cut short")
		checking(strings.Replace(signed, "8000", "80", 1)).expect(t, exitFailed, "changed or cut")
		checking(strings.Replace(plain, "publisher+", "x+", 1)).expect(t, exitFailed, "not a public key")
	}
	execute(t, d.binary, "sign", "--key", d.key("alice"), tempFile(t, plain+"listen = \":1\"\n")).expect(t, exitFailed, "belongs in the node's own")
}

func TestTheCommandsSayThatNineNodesAreTheLeast(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "alice")
	const nine = "at least 9 nodes"
	execute(t, d.binary, "sign", "--key", d.key("alice"), d.file(1, 6, "alice")).expect(t, exitFailed, "acts as 8", nine, "--force")
	execute(t, d.binary, "sign", "--key", d.key("alice"), d.file(1, 8, "alice")).expect(t, 0, nine)
	execute(t, d.binary, "check", "--quiet", "--network-file", d.file(1, 6, "alice")).expect(t, 0, "acts as 8", nine)
	execute(t, d.binary, "check", "--network-file", d.file(1, 8, "alice")).expect(t, 0, nine)
	d.grow(1, "--network-file", d.file(1, 20, "alice"))
	d.command(d.nodes[0], "publish", d.sign(d.file(2, 8, "alice"), "alice")).expect(t, exitFailed, "would halt", nine)
}

func TestSignRefusesASerialThatLeavesNoNext(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "alice")
	d.shell("peersample sign --key alice.key "+d.file(1<<32-1, 8, "alice")).expect(t, exitFailed, "too few for later files")
}

func TestAnInstalledFileThatLacksASignature(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "alice", "bob")
	once := d.sign(d.file(2, 8, "alice", "bob"), "alice")
	execute(t, d.binary, "check", "--quiet", "--network-file", once).expect(t, 0, "cut short or not fully signed")
	d.grow(1, "--network-file", d.file(1, 8, "alice", "bob"))
	d.grow(2, "--network-file", once)
	d.command(d.nodes[1], "publish", once).expect(t, exitFailed, "needs 2")
	d.command(d.nodes[1], "publish", d.sign(once, "bob")).expect(t, 0)
	d.awaitSerial(2, d.nodes[0])
}

func TestPublishersAmongANodesOwnSettings(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "alice")
	d.grow(1, "--config", tempFile(t, readFile(t, d.file(1, 8, "alice"))+"log-level = \"warn\"\n"))
	d.command(d.nodes[0], "publish", d.sign(d.file(2, 8, "alice"), "alice")).expect(t, 0)
	d.awaitSerial(2, d.nodes[0])
}

// Of 20 prefixes 8 leave for good. One of them returns after two changes of keys.
func TestASignedFileRestartsAHaltedNetwork(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for 20 daemons to halt")
	}
	t.Parallel()
	d := newDesk(t, "alice", "bob", "carol")
	local := d.file(1, 16, "alice", "bob")
	d.grow(20, "--network-file", local)
	d.awaitServing()
	for _, p := range d.nodes[12:] {
		d.kill(p)
	}
	away, office := d.nodes[12], d.nodes[3]
	d.nodes = d.nodes[:12]
	for _, p := range d.nodes {
		d.await(p, "it refuses", func(s *pb.StatusResponse) bool { return !s.GetServing() })
	}

	lower := d.file(2, 9, "alice", "bob")
	d.command(office, "publish", lower).expect(t, exitFailed, "not signed")
	d.command(office, "publish", d.sign(lower, "alice", "carol")).expect(t, exitFailed, "signed by 1 of the publishers in force, and needs 2")
	d.command(office, "publish", d.sign(d.file(2, 90, "alice", "bob"), "alice", "bob")).expect(t, exitFailed, "would halt", "--force")
	d.shell("peersample sign --key alice.key --api unix:"+office.socket+" "+d.file(2, 1, "alice", "bob")).expect(t, exitFailed, "under half", "--force")
	published := time.Now()
	d.command(office, "publish", d.sign(lower, "alice", "bob")).expect(t, 0, "Serial 2 is in force")
	d.awaitSerial(2, d.nodes...)
	t.Logf("all have the file after %v", time.Since(published))
	d.awaitServing()
	t.Logf("all serve after %v", time.Since(published))
	d.command(office, "status").expect(t, 0, "serial 2", "published here", "needs 2 of 2")
	d.command(d.nodes[0], "status").expect(t, 0, "serial 2", "from the peer 127.")
	d.command(d.nodes[0], "status", "--json").expect(t, 0, `"networkSerial": 2`)

	network := "PEERSAMPLE_API=unix:" + office.socket + " peersample network"
	d.shell(network+" rotate --key alice.key --key bob.key --add carol.key").expect(t, 0, "is in force")
	d.shell(network+" rotate --key bob.key --key carol.key --remove alice.key --add dave.key").expect(t, 0, "is in force")
	d.shell(network+" set --key alice.key").expect(t, exitFailed, "signed by 0")
	d.shell(network+" set --key carol.key --key dave.key min-prefixes=8").expect(t, 0, "is in force")
	d.kill(office)
	d.restart(office)
	d.command(office, "reload").expect(t, 0)
	status := d.await(office, "it serves", (*pb.StatusResponse).GetServing)
	if status.GetNetworkSerial() != 5 || status.GetFloor() != 8 || status.GetNetworkFile().GetSource() != "disk" {
		t.Errorf("after a crash and a reload of the old local file: %v", status)
	}

	d.restart(away)
	d.awaitSerial(5, away)
	d.await(away, "it serves", (*pb.StatusResponse).GetServing)
}
