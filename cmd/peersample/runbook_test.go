//go:build linux

package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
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
