package store

import (
	"log/slog"
	"reflect"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyServiceOrAnOperatorsWordMakesASavedMemoryFresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, accepted, began := t.TempDir(), false, time.Now()
		// run returns how old the memory is after a node has run for an hour.
		run := func(work func(sv *Saver)) time.Duration {
			sv := must(NewSaver(dir, slog.New(slog.DiscardHandler), func(bool) State {
				m := Memory{Hosts: Hosts{4, 1, 2, 3, 4, 0, 1}, SavedAt: time.Now()}
				m.Usual.Accepted = accepted
				return State{Memory: m}
			}))
			_, _, err := sv.Recall("")
			check(t, err)
			time.Sleep(time.Hour)
			work(sv)
			defer sv.Close()
			return time.Since(must(sv.store.LoadMemory("")).SavedAt)
		}
		step := func(serving bool) func(*Saver) {
			return func(sv *Saver) {
				sv.Watch(time.Since(began), serving, 0)
				sv.Save(t.Context())
			}
		}
		for i, c := range []struct {
			work func(*Saver)
			want time.Duration
		}{
			{step(true), 0},
			{step(false), time.Hour},
			{step(false), 2 * time.Hour},
			{func(sv *Saver) { step(true)(sv); time.Sleep(time.Minute); step(false)(sv) }, time.Minute},
			{func(sv *Saver) {
				check(t, sv.ConfirmMemory(t.Context(), func(m *Memory) { m.Usual.Reset() }, func() error { accepted = true; return nil }))
			}, 0},
			{step(false), 0},
		} {
			if got := run(c.work); got != c.want {
				t.Errorf("after run %d the memory is %v old, and not %v", i, got, c.want)
			}
		}
	})
}

func TestTheCapIsSavedWithTheSizes(t *testing.T) {
	m := sampleMemory
	m.Usual.Cap = 2.3
	if got, err := decodeMemory(encodeMemory(m), m.Network); err != nil || !reflect.DeepEqual(got, m) {
		t.Errorf("it has %+v (%v)", got.Usual, err)
	}
}
