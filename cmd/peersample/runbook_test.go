//go:build linux

package main

import (
	"fmt"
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

// launch starts nodes from the file tessellate.signed, which all of its publishers must sign.
func (d desk) launch(nodes, floor int, signers ...string) {
	draft := tempFile(d.t, "rotation = 1\n"+readFile(d.t, d.file(1, floor, signers...)))
	signed := filepath.Join(d.dir, "tessellate.signed")
	writeFile(d.t, signed, readFile(d.t, d.sign(draft, signers...)))
	d.grow(nodes, "--network-file", signed)
}

// shell runs commands beside the keys until one fails. They talk to the first node, if there is one.
func (d desk) shell(commands string) result {
	d.t.Helper()
	setting := fmt.Sprintf("cd %q; PATH=%q:$PATH; export PEERSAMPLE_API=unix:%q\n", d.dir, filepath.Dir(d.binary), filepath.Join(d.dir, "1.sock"))
	// Unlike the end of a context, timeout also stops what the shell has started.
	return execute(d.t, "timeout", "55", "sh", "-ec", setting+commands)
}

func TestCheckRefusesAHandoverFromWhichNoNodeWouldStart(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "alice", "bob")
	handover := d.sign(d.file(2, 8, "bob"), "alice")
	edited := tempFile(t, strings.Replace(readFile(t, handover), "serial = 2", "serial = 20", 1))
	execute(t, d.binary, "check", "--state", t.TempDir(), "--network-file", handover).expect(t, 0)
	execute(t, d.binary, "check", "--state", t.TempDir(), "--network-file", edited).expect(t, exitFailed, "may have been edited")
}
