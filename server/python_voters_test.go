//go:build unix

package server

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
)

// startPython runs an example until the test ends. The channel gives what it has printed, if it exits.
func startPython(t *testing.T, args ...string) <-chan string {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip(err)
	}
	python, exited := exec.CommandContext(t.Context(), "python3", append([]string{"-B"}, args...)...), make(chan string, 1)
	python.Dir = "../examples/python"
	go func() {
		out, _ := python.CombinedOutput() // any exit is news
		exited <- string(out)
		close(exited)
	}()
	t.Cleanup(func() { <-exited })
	return exited
}

// awaitAnswering starts a daemon, and returns once an application answers for its node.
func awaitAnswering(t *testing.T, path string, exited <-chan string) (*rig, *peersample.Node) {
	t.Helper()
	node := startWatchedNode(t).Node
	r := newRigAt(t, path, func(s *service) { s.node = node })
	for limit := time.After(time.Minute); !node.Status().Polling.Answering; {
		select {
		case out := <-exited:
			t.Fatalf("it has exited: %s", out)
		case <-limit:
			t.Fatal("it does not answer")
		case <-time.After(20 * time.Millisecond):
		}
	}
	return r, node
}

func TestPythonVotersOutlastTheirDaemonsRestart(t *testing.T) {
	for program, args := range map[string][]string{"voter.py": {"red"}, "answer.py": nil} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			path := socketPath(t)
			exited := startPython(t, append([]string{program, path}, args...)...)
			r, _ := awaitAnswering(t, path, exited)
			r.stop()
			awaitAnswering(t, path, exited)
		})
	}
}

func TestABriefReplyEndsThePythonAnswererThoughItWasCutOff(t *testing.T) {
	t.Parallel()
	path := socketPath(t)
	exited := startPython(t, "answer.py", path)
	r, node := awaitAnswering(t, path, exited)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	// Once a take waits, the program has heard of its term.
	await(t, "it takes queries", func() bool { takes, _ := r.rooms.takes.usage(); return takes > 0 })
	r.stop()
	check(t, node.SetReply(ctx, nil, time.Nanosecond))
	newRigAt(t, path, func(s *service) { s.node = node })
	select {
	case out := <-exited:
		if !strings.Contains(out, "reply_stands") {
			t.Errorf("it has exited with %q", out)
		}
	case <-ctx.Done():
		t.Error("it answers on")
	}
}
