//go:build linux

package system

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/test/system/internal/rig"
)

var interpreter = flag.String("python", "python3", "a Python `program`, 3.11 or later, that has PyNaCl")

// python prepares a run in the second node's directory.
func python(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	if out, err := exec.Command(*interpreter, "-c", "import nacl").CombinedOutput(); err != nil {
		rig.Lacks(t, "the second node needs a -python that has PyNaCl: %v\n%s", err, out)
	}
	cmd := exec.Command(*interpreter, append([]string{"-B"}, args...)...)
	cmd.Dir = "../second"
	return cmd
}

// event is a line that the second node prints.
type event struct {
	Event, Peer, ID string
	// By is how it has proved itself.
	By string
	// Brief says that a pull was.
	Brief bool
	// Buckets counts those of a list that is Sliced.
	Buckets       int
	Packed, Plain []string
}

// readEvents fails on any packet that the second node found to differ from the page.
func readEvents(t *testing.T, path string) (events []event) {
	t.Helper()
	text, err := os.ReadFile(path)
	rig.Must(t, err)
	for line := range bytes.Lines(text[:bytes.LastIndexByte(text, '\n')+1]) {
		var e event
		if err := json.Unmarshal(line, &e); err != nil || e.Event == "fault" {
			t.Fatalf("the second node says:\n%s", text[bytes.Index(text, line):])
		}
		events = append(events, e)
	}
	return events
}

func TestSecondNodeAgreesWithTheVectors(t *testing.T) {
	if out, err := python(t, "-m", "unittest", "test_vectors").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

func TestSecondNodeAmongDaemons(t *testing.T) {
	slow(t)
	cmd := python(t, "node.py", "--network", "rig", "--service-port", "9651", "--service-key", "cafe")
	l := newLoopback(t, rig.Current(t))
	second := l.address(100)
	log, err := os.Create(filepath.Join(t.TempDir(), "events"))
	rig.Must(t, err)
	defer log.Close()
	cmd.Args = append(cmd.Args, "--listen", second, "--seed", l.address(0))
	cmd.Stdout, cmd.Stderr = log, log
	started := time.Now()
	l.host.Start(cmd)

	wanted := map[string]func(event) bool{}
	for _, d := range l.nodes {
		s, err := d.Status()
		rig.Must(t, err)
		wanted["an answer from "+d.Name] = func(e event) bool { return e.Peer == d.Name && e.ID == s.ID }
		wanted[d.Name+" in plain gossip"] = func(e event) bool { return e.Buckets == 0 && slices.Contains(e.Plain, d.Name) }
		wanted[d.Name+" in a packed part"] = func(e event) bool { return slices.Contains(e.Packed, d.Name) }
	}
	wanted["the list for a brief pull"] = func(e event) bool { return e.Brief && e.Event == "list" }
	wanted["an anchor and then a link"] = func(e event) bool { return e.Event == "linked" }
	wanted["a short challenge"] = func(e event) bool { return e.Event == "proved" && e.By == "link" }
	rig.Await(t, started.Add(rig.Exposure), func() (missing error) {
		events := readEvents(t, log.Name())
		for what, is := range wanted {
			if !slices.ContainsFunc(events, is) {
				missing = errors.Join(missing, fmt.Errorf("the second node has not read %s", what))
			}
		}
		return missing
	})

	// Only the second node's list can bring in a daemon that has no other seed.
	address := l.address(101)
	newcomer := l.host.NewDaemon(address, "--private", "--listen", address, "--seed", second, "--min-prefixes", fmt.Sprint(core.RightFloor(loopbackNodes)))
	newcomer.Run(rig.Current(t)).AwaitServing(rig.Recovery)

	awaitSampled(t, l.nodes, second, started)
	id, service := readEvents(t, log.Name())[0].ID, fmt.Sprintf("127.101.%s:9651", l.tail)
	for _, d := range l.nodes {
		if saw := d.Saw(second); saw.ID != id || saw.ServiceAddress != service {
			t.Errorf("%s sampled %+v, want the key %s and the service %s", d.Name, saw, id, service)
		}
	}
}
