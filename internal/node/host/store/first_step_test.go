package store

import (
	"log/slog"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/reach"
)

// A caller can learn that the node serves in the middle of a step, before Watch has.
func TestAChangeInTheFirstStepThatServesIsSaved(t *testing.T) {
	for _, serves := range []bool{true, false} {
		var sv *Saver
		sv, err := NewSaver(t.TempDir(), slog.New(slog.DiscardHandler), func(bool) State {
			sv.Watch(0, serves, 0) // the step ends before the state can be copied
			return State{Memory: Memory{Network: "test", Hosts: Hosts{4, 1, 2, 3, 4, 0, 1}}}
		})
		check(t, err)
		check(t, sv.ConfirmMemory(t.Context(), func(m *Memory) { m.Usual.Accepted = true }, func() error { return nil }))
		if m, err := sv.store.LoadMemory("test"); err != nil || !m.Usual.Accepted || len(m.Hosts) > 0 != serves {
			t.Errorf("serving %v: error %v, with the change %v and the hosts %v", serves, err, m.Usual.Accepted, m.Hosts)
		}
		check(t, sv.Close())
	}
}

func TestAWordWithoutHostsLetsNoLaterRunSaveHalfACrawl(t *testing.T) {
	dir := t.TempDir()
	for run := range 3 {
		sv, err := NewSaver(dir, slog.New(slog.DiscardHandler), func(bool) State {
			return State{Memory: Memory{Network: "test", Usual: reach.Usual{Accepted: true}, Hosts: Hosts{4, 1, 2, 3, 4, 0, 1}}}
		})
		check(t, err)
		if m, _, _ := sv.Recall("test"); len(m.Hosts) > 0 || m.Usual.Accepted != (run > 0) {
			t.Errorf("run %d recalls %+v", run, m)
		}
		sv.Save(t.Context())
		check(t, sv.Close())
	}
}

// The daemons of a host start together, and a memory takes milliseconds to copy and to write.
func TestHostsAreCopiedOnlyForASaveThatChangesTheDisk(t *testing.T) {
	dir, copies := t.TempDir(), 0
	held := Memory{Network: "test", Met: 20, Usual: reach.Usual{Sizes: []reach.Seen{{Prefixes: 30}}}, Hosts: Hosts{4, 1, 2, 3, 4, 0, 1}}
	for _, run := range []struct {
		name   string
		serves bool
		met    []uint32
		copies int
	}{
		{"a newcomer", false, []uint32{20, 20}, 0},
		{"one that serves", true, []uint32{20, 20}, 2},
		{"a restart", false, []uint32{20, 20}, 0},
		{"one with news", false, []uint32{20, 25}, 1},
		{"one that takes its news back", false, []uint32{20, 25}, 2},
	} {
		sv := must(NewSaver(dir, slog.New(slog.DiscardHandler), func(withHosts bool) State {
			if withHosts {
				copies++
			}
			return State{Memory: held}
		}))
		_, _, err := sv.Recall("test")
		check(t, err)
		copies = 0
		for _, held.Met = range run.met {
			sv.Watch(0, run.serves, 0)
			sv.Save(t.Context())
		}
		if m := must(sv.store.LoadMemory("test")); copies != run.copies || copies > 0 && m.Met != held.Met {
			t.Errorf("%s: %d copies, and the disk has %+v", run.name, copies, m)
		}
		check(t, sv.Close())
	}
}
