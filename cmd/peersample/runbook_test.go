//go:build linux

package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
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

// terminal is an operator's shell. What it exports or starts lasts until the test ends.
type terminal struct {
	desk
	typed    io.Writer
	statuses *bufio.Reader
}

func newTerminal(t *testing.T) terminal {
	d, shell := newDesk(t), exec.Command("sh")
	shell.Dir, shell.SysProcAttr = d.dir, &syscall.SysProcAttr{Setpgid: true}
	typed, err := shell.StdinPipe()
	check(t, err)
	statuses, err := shell.StdoutPipe()
	check(t, err)
	check(t, shell.Start())
	t.Cleanup(func() {
		_ = typed.Close()
		_ = shell.Wait() // it has killed itself, with the group that it leads
	})
	term := terminal{d, typed, bufio.NewReader(statuses)}
	term.source(fmt.Sprintf("trap 'kill -9 0' EXIT; PATH=%q:$PATH", filepath.Dir(d.binary)))
	return term
}

// source runs commands in the shell itself, and returns the status of the last.
func (term terminal) source(commands string) result {
	term.t.Helper()
	_, err := fmt.Fprintf(term.typed, "{ %s\n} > printed 2>&1 < /dev/null; echo $?\n", commands)
	check(term.t, err)
	r := result{}
	_, err = fmt.Fscanln(term.statuses, &r.code)
	check(term.t, err)
	r.out = readFile(term.t, filepath.Join(term.dir, "printed"))
	return r
}

// run runs commands until one fails.
func (term terminal) run(commands string) result {
	return term.source("timeout 55 sh -e " + tempFile(term.t, commands))
}

// awaitAll waits until the status of each of the first so many nodes has all of some lines of JSON.
func (term terminal) awaitAll(nodes int, lines ...string) {
	term.t.Helper()
	script := fmt.Sprintf("for i in $(seq %d); do until peersample status --json --api unix:node$i/api.sock > status; true", nodes)
	for _, line := range lines {
		script += fmt.Sprintf(" && grep -Eq '%s,?$' status", line)
	}
	if term.run(script+"; do sleep 0.2; done; done").code != 0 {
		term.t.Fatalf("gave up waiting for %q at:\n%s", lines, readFile(term.t, filepath.Join(term.dir, "status")))
	}
}

// insist is an operator who does not wait. She saves three censuses and gives the page's commands, until those succeed.
// That must take under a minute, and no refusal may tempt her to force it.
func (term terminal) insist(commands string) result {
	term.t.Helper()
	const save = "i=0; for name in berlin lima seoul; do i=$((i+1)); peersample census --json --api unix:node$i/api.sock > $name.json; done\n"
	for began := time.Now(); ; time.Sleep(time.Second) {
		r := term.run(save + commands)
		if r.code == 0 {
			term.t.Logf("after %.0f s: %s", time.Since(began).Seconds(), commands)
			return r
		}
		if strings.Contains(r.out, "--force") || time.Since(began) > patience {
			term.t.Fatalf("after %v it says:\n%s", time.Since(began), r.out)
		}
	}
}

// The rehearsal grows from 20 nodes to 30, and loses 12. A node counts the prefixes of the others.
func TestTheRunbookWorksAsPrintedFromALaunchThroughAGrowthAndALossToNewKeys(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for 30 daemons to count each other")
	}
	t.Parallel()
	term, serving := newTerminal(t), `"serving": true`
	// Only the port is not as printed, since other tests may be running.
	launch := strings.ReplaceAll(runbook(t, "init rehearsal"), "7946", strconv.Itoa(20000+os.Getpid()%10000))
	launch = strings.Replace(launch, "&\n", "&\necho $! >> pids\n", 1)
	term.source(launch).expect(t, 0, "Wrote rehearsal.signed")
	term.awaitAll(20, serving)
	term.run("floor=15\n"+runbook(t, "network show draft")).expect(t, 0, "Serial 2 is in force")
	term.awaitAll(20, serving, `"floor": 15`)

	loop := launch[strings.Index(launch, "for i"):strings.Index(launch, "export")]
	term.source(strings.Replace(loop, "seq 20", "seq 21 30", 1)).expect(t, 0)
	term.awaitAll(30, serving)
	term.insist(runbook(t, "peersample census\n")).expect(t, 0, "Serial 3 is in force")
	term.awaitAll(30, serving, `"floor": 24`)

	term.source("kill $(tail -12 pids)").expect(t, 0)
	term.awaitAll(18, `"serving": false`)
	term.insist(runbook(t, "census berlin.json")+runbook(t, "seoul.json\npeersample status --wait")).expect(t, 0, "Verdict: loss", "Serial 4 is in force")
	term.awaitAll(18, serving, `"floor": 14`)

	term.run(runbook(t, "--remove carol.pub")).expect(t, 0, "Serial 5 is in force")
	term.awaitAll(18, serving, `"rotation": 2`)
	term.run("floor=14; cp rehearsal.signed tessellate.signed\n"+runbook(t, "--timer timer2.key")).expect(t, 0, "Serial 6 is in force")
	term.awaitAll(18, serving, `"rotation": 3`, `"floor": 14`)
	for _, key := range []string{"carol.key", "timer.key"} {
		term.run("peersample network set --key "+key).expect(t, exitFailed, "signed by 0")
	}
}

func TestCheckRefusesAHandoverFromWhichNoNodeWouldStart(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "alice", "bob")
	handover := d.sign(d.file(2, 8, "bob"), "alice")
	edited := tempFile(t, strings.Replace(readFile(t, handover), "serial = 2", "serial = 20", 1))
	execute(t, d.binary, "check", "--state", t.TempDir(), "--network-file", handover).expect(t, 0)
	execute(t, d.binary, "check", "--state", t.TempDir(), "--network-file", edited).expect(t, exitFailed, "may have been edited")
}
