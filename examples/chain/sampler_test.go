package main

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// fakeDaemon can become another node between two calls, so that none fails.
type fakeDaemon struct {
	sampler

	mu      sync.Mutex
	facts   facts
	offered bool
}

func (d *fakeDaemon) restartAs(f facts) {
	d.mu.Lock()
	d.facts, d.offered = f, true
	d.mu.Unlock()
	time.Sleep(2 * time.Second)
}

func (d *fakeDaemon) describe(context.Context) (facts, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.facts.offered = d.offered
	return d.facts, nil
}

func (d *fakeDaemon) SetServing(_ context.Context, serving bool, _ time.Duration) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.offered = serving
	return nil
}

// An emptied disk has the same effect: the validator has a new key, and its daemon the old one.
func TestAValidatorStopsIfItsDaemonDoesNotPublishIt(t *testing.T) {
	v := openValidator(t)
	right := facts{port: 1, key: hex.EncodeToString(v.key.Public().(ed25519.PublicKey))}
	for _, wrong := range []facts{{port: 1, key: "00"}, {key: right.key}} {
		synctest.Test(t, func(t *testing.T) {
			d, ended := &fakeDaemon{facts: right}, make(chan error, 1)
			v.sampler = d
			go func() { ended <- v.persist(t.Context(), v.watch) }()
			if d.restartAs(right); len(ended) > 0 {
				t.Fatal(<-ended)
			}
			if d.restartAs(wrong); len(ended) == 0 || !strings.Contains((<-ended).Error(), "--service-key "+right.key) {
				t.Errorf("no error names the cure for a daemon with %+v", wrong)
			}
		})
	}
}
