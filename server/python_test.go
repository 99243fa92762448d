//go:build unix

package server

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

// askOnEachLine keeps one Sampler of the example, as an application would.
const askOnEachLine = `
import sys, sample
sampler = sample.Sampler(sys.argv[1])
for _ in sys.stdin:
    try:
        print(len(sampler.sample(20)), "peers", flush=True)
    except sample.SampleError as error:
        print("failed:", error, flush=True)
`

func TestPythonExampleOutlivesRestarts(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	r := newRig(t)
	python := exec.Command("python3", "-B", "-c", askOnEachLine, r.path)
	python.Dir, python.Stderr = "../examples/python", os.Stderr
	in, err := python.StdinPipe()
	check(t, err)
	out, err := python.StdoutPipe()
	check(t, err)
	check(t, python.Start())
	defer func() { in.Close(); check(t, python.Wait()) }()
	lines := bufio.NewScanner(out)
	expect := func(when, want string) {
		t.Helper()
		_, err := io.WriteString(in, "\n")
		check(t, err)
		if !lines.Scan() || !strings.HasPrefix(lines.Text(), want) {
			t.Fatalf("%s: got %q, want %q", when, lines.Text(), want)
		}
	}

	expect("at first", "20 peers")
	r.stop()
	r = newRigAt(t, r.path)
	expect("after a restart between calls", "20 peers")
	r.stop()
	expect("while the daemon is down", "failed: "+r.path)
	expect("while it is still down", "failed: "+r.path)
	newRigAt(t, r.path)
	expect("once it is back", "20 peers")
}

// connectThroughAFullQueue fills a listener's queue, which is emptied a moment later.
const connectThroughAFullQueue = `
import socket, sys, threading, sample
listener = socket.socket(socket.AF_UNIX)
listener.bind(sys.argv[1])
listener.listen(0)
sample.Sampler(sys.argv[1]).connect()
threading.Timer(0.2, listener.accept).start()
sample.Sampler(sys.argv[1]).connect()
`

func TestPythonExampleWaitsForAFullQueue(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil || runtime.GOOS != "linux" {
		t.Skip("it needs Python, and Linux's queue")
	}
	python := exec.Command("python3", "-B", "-c", connectThroughAFullQueue, filepath.Join(t.TempDir(), "s"))
	python.Dir = "../examples/python"
	if out, err := python.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}

// stallOnce reads polls, and stalls after the third or has its date set. It prints how many more the stream gave.
const stallOnce = `
import itertools, sys, time, voter
for fault in (lambda: None), (lambda: time.sleep(2.5)), (lambda: setattr(time, "time", lambda: 4e9)):
    stream = voter.Pipe(sys.argv[1], "StreamPolls").stream({"poll": {"count": 20}}, voter.STALE)
    list(itertools.islice(stream, 3))
    fault()
    print(len(list(itertools.islice(stream, 3))), end=" ")
`

func TestPythonVoterTakesNoPollThatMayBeStale(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	python := exec.Command("python3", "-B", "-c", stallOnce, newRig(t).path)
	python.Dir = "../examples/python"
	if out, err := python.CombinedOutput(); err != nil || string(out) != "3 0 0 " {
		t.Errorf("%v: %s", err, out)
	}
}
