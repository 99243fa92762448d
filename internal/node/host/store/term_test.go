package store

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample/internal/node/host/term"
)

func TestOnlyAnIntactTermOrNoFileLetsATakerGoOn(t *testing.T) {
	const own = term.Term(1 << 40)
	good := termParts(own)[0]
	for name, c := range map[string]struct {
		file   []byte
		admits bool
	}{
		"none":    {nil, true},
		"intact":  {good, true},
		"another": {termParts(own + 1)[0], false},
		"empty":   {[]byte{}, false},
		"cut":     {good[:len(good)-1], false},
		"longer":  {endFrame(append(good[:len(good)-4:len(good)-4], 0)), false},
	} {
		dir := t.TempDir()
		if c.file != nil {
			check(t, os.WriteFile(filepath.Join(dir, termFile), c.file, 0o600))
		}
		sv := must(NewSaver(dir, slog.New(slog.DiscardHandler), nil))
		_, _, err := sv.Recall("")
		check(t, err)
		if admits := sv.Terms().Admit(new(own)); admits != c.admits {
			t.Errorf("%s: admitted is %v", name, admits)
		}
		check(t, sv.Close())
	}
}

func TestATermThatCannotBeReadStopsAStart(t *testing.T) {
	dir := t.TempDir()
	check(t, os.Mkdir(filepath.Join(dir, termFile), 0o700))
	sv := must(NewSaver(dir, slog.New(slog.DiscardHandler), nil))
	if _, _, err := sv.Recall(""); err == nil || CheckReadable(dir) == nil {
		t.Error("it was taken for absent")
	}
	check(t, sv.Close())
}

func TestAReplyAfterAClearThatWasNotSavedFailsOnlyIfTheDiskMayHaveThat(t *testing.T) {
	for d, fails := range map[sluggishDisk]bool{{writes: time.Minute}: false, {syncs: time.Minute}: true} {
		synctest.Test(t, func(t *testing.T) {
			sv := saverOn(t, d, new(atomic.Value))
			sv.lastTerm = term.None
			book, nothing := sv.Terms(), func() error { return nil }
			check(t, book.Clear(term.Remote(t.Context()), nothing))
			if err := book.Reply(t.Context(), nothing); (err != nil) != fails {
				t.Errorf("%+v: %v", d, err)
			}
			time.Sleep(time.Hour)
			check(t, sv.Close())
		})
	}
}
