package main

import (
	"crypto/ed25519"
	"encoding/hex"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/knownbug"
)

func TestADaemonThatRestartsAsItselfUndoesALeave(t *testing.T) {
	v := openValidator(t, t.TempDir())
	same := facts{id: peersample.ID{1}, port: 1, key: hex.EncodeToString(v.store.Key.Public().(ed25519.PublicKey))}
	offered := false
	synctest.Test(t, func(t *testing.T) {
		d := &fakeDaemon{facts: same}
		v.sampler = d
		v.leaving.Store(true)
		go v.watch(t.Context()) //nolint:errcheck // it ends with the test
		time.Sleep(1500 * time.Millisecond)
		d.restartAs(same)
		d.mu.Lock()
		defer d.mu.Unlock()
		offered = d.offered
	})
	knownbug.Shows(t, "leave-undone", offered, "the daemon is offered again while its validator leaves")
}
