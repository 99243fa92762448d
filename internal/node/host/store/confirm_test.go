package store

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// sluggishDisk takes its time over each write, each rename, and each sync of the directory.
type sluggishDisk struct {
	systemDisk
	writes, renames, syncs time.Duration
}

func (d sluggishDisk) write(path string, parts ...[]byte) error {
	time.Sleep(d.writes)
	return d.systemDisk.write(path, parts...)
}

func (d sluggishDisk) rename(from, to string) error {
	time.Sleep(d.renames)
	return d.systemDisk.rename(from, to)
}

func (d sluggishDisk) syncDir(path string) error {
	time.Sleep(d.syncs)
	return d.systemDisk.syncDir(path)
}

func filesOf(text string) NetworkFiles { return NetworkFiles{Signed: [][]byte{[]byte(text)}} }

// saverOn returns a saver that has saved the file "old" and a memory, and then has got another disk.
func saverOn(t *testing.T, d disk, inForce *atomic.Value) *Saver {
	inForce.Store("old")
	sv, err := NewSaver(t.TempDir(), slog.New(slog.DiscardHandler), func(bool) State {
		return State{Memory: Memory{Hosts: Hosts{4, 1, 2, 3, 4, 0, 1}}, Files: new(filesOf(inForce.Load().(string)))}
	})
	if err != nil {
		t.Fatal(err)
	}
	sv.worthy.Store(true)
	sv.Save(t.Context())
	sv.store.disk = d
	return sv
}

func TestAChangeIsInForceAndOnTheDiskIfAndOnlyIfItIsConfirmed(t *testing.T) {
	for name, c := range map[string]struct {
		disk     sluggishDisk
		patience time.Duration
		refusal  error
		want     string
	}{
		"a slow disk":               {sluggishDisk{writes: 1500 * time.Millisecond, syncs: 1500 * time.Millisecond}, time.Hour, nil, "new"},
		"a write hangs":             {sluggishDisk{writes: time.Minute}, time.Hour, nil, "old"},
		"renames are slow":          {sluggishDisk{renames: 12 * time.Second}, time.Hour, nil, "old"},
		"renames are a little slow": {sluggishDisk{renames: time.Second}, time.Hour, nil, "new"},
		"the last sync hangs":       {sluggishDisk{syncs: time.Minute}, time.Hour, nil, "old"},
		"the caller gives up":       {sluggishDisk{syncs: time.Second}, time.Second / 2, nil, "old"},
		"the node then refuses":     {sluggishDisk{}, time.Hour, errors.New("outrun"), "old"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var inForce atomic.Value
				sv := saverOn(t, c.disk, &inForce)
				running, stop := context.WithCancel(t.Context())
				go sv.Run(running)
				ctx, cancel := context.WithTimeout(t.Context(), c.patience)
				defer cancel()
				began := time.Now()
				err := sv.ConfirmFiles(ctx, func() (NetworkFiles, error) { return filesOf("new"), nil }, func() error {
					if c.refusal == nil {
						inForce.Store("new")
					}
					return c.refusal
				})
				if (err == nil) != (c.want == "new") || time.Since(began) > ConfirmTime {
					t.Errorf("after %v: %v", time.Since(began), err)
				}
				for _, when := range []string{"at once", "once the disk is done"} {
					if saved := string(must(sv.store.LoadNetworkFiles()).Signed[0]); saved != c.want || inForce.Load() != c.want {
						t.Errorf("%s the disk has the %s file, and the node the %s", when, saved, inForce.Load())
					}
					time.Sleep(time.Hour)
				}
				stop()
				time.Sleep(time.Hour)
				if err := sv.Close(); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestAFileThatThePlanRefusesIsNeverWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var inForce atomic.Value
		sv, refusal, began := saverOn(t, sluggishDisk{writes: time.Second}, &inForce), errors.New("forged"), time.Now()
		err := sv.ConfirmFiles(t.Context(), func() (NetworkFiles, error) { return filesOf("new"), refusal }, func() error { return nil })
		if saved := string(must(sv.store.LoadNetworkFiles()).Signed[0]); !errors.Is(err, refusal) || saved != "old" || time.Since(began) > 0 {
			t.Errorf("after %v the disk has the %s file, and the verdict is %v", time.Since(began), saved, err)
		}
		check(t, sv.Close())
	})
}

func TestAFailedResetLeavesTheDiskOfANodeThatHasNeverServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var inForce atomic.Value
		sv := saverOn(t, sluggishDisk{syncs: 2 * ConfirmTime}, &inForce)
		sv.worthy.Store(false)
		err := sv.ConfirmMemory(t.Context(), func(m *Memory) { m.Usual.Reset() }, func() error { return nil })
		for range 10 {
			if saved := must(sv.store.LoadMemory("")); !errors.Is(err, ErrNotSaved) || saved.Usual.Accepted {
				t.Errorf("the disk has %+v, after the verdict %v", saved.Usual, err)
			}
			time.Sleep(ConfirmTime)
			sv.Save(t.Context())
		}
		time.Sleep(time.Minute)
		check(t, sv.Close())
	})
}

func TestAHungDiskIsReportedAndHoldsUpNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var inForce atomic.Value
		sv := saverOn(t, sluggishDisk{writes: time.Hour}, &inForce)
		began := time.Now()
		if sv.Save(t.Context()); !strings.Contains(sv.LastError(), "too long") {
			t.Errorf("it reports %q", sv.LastError())
		}
		err := sv.ConfirmMemory(t.Context(), func(*Memory) {}, func() error { return nil })
		if !errors.Is(err, ErrNotSaved) {
			t.Errorf("a change gave %v", err)
		}
		if err := sv.Close(); err != nil || time.Since(began) > 20*time.Second {
			t.Errorf("closed after %v: %v", time.Since(began), err)
		}
		if _, err := Open(sv.store.dir, sv.log); !errors.Is(err, ErrLocked) {
			t.Errorf("with a write under way, another node got %v", err)
		}
		time.Sleep(2 * time.Hour)
	})
}

// stallingDisk is quick until it is to replace a file of the state.
type stallingDisk struct{ systemDisk }

func (d stallingDisk) rename(from, to string) error {
	if filepath.Ext(to) == "" {
		time.Sleep(time.Minute)
	}
	return d.systemDisk.rename(from, to)
}

func TestTheVerdictWaitsForARenameThatCannotBeCalledOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var inForce atomic.Value
		sv := saverOn(t, stallingDisk{}, &inForce)
		err := sv.ConfirmFiles(t.Context(), func() (NetworkFiles, error) { return filesOf("new"), nil }, func() error { return nil })
		for range 10 {
			if saved := string(must(sv.store.LoadNetworkFiles()).Signed[0]); !errors.Is(err, ErrNotSaved) || saved != "old" {
				t.Errorf("the disk has the %s file, after the verdict %v", saved, err)
			}
			time.Sleep(20 * time.Second)
		}
		check(t, sv.Close())
	})
}
