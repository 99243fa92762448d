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

	"github.com/tessellate/peersample"
)

// fakeDaemon can become another node between two calls, so that none fails.
type fakeDaemon struct {
	sampler
	queries chan peersample.Query
	answers chan peersample.Answer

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

func (d *fakeDaemon) TakeQueries(ctx context.Context, answers []peersample.Answer) ([]peersample.Query, error) {
	for _, answer := range answers {
		d.answers <- answer
	}
	select {
	case q := <-d.queries:
		return []peersample.Query{q}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestAValidatorFollowsItsDaemon(t *testing.T) {
	v := openValidator(t, t.TempDir())
	public := v.store.Key.Public().(ed25519.PublicKey)
	key, err := peersample.NewServiceKey(public)
	must(t, err)
	right := facts{id: peersample.ID{1}, port: 1, key: hex.EncodeToString(public)}
	start := func(t *testing.T) (*fakeDaemon, chan error) {
		d := &fakeDaemon{facts: right, queries: make(chan peersample.Query), answers: make(chan peersample.Answer)}
		v.sampler = d
		v.node.Store(new(facts))
		ended := make(chan error, 1)
		go func() { ended <- v.persist(t.Context(), v.watch) }()
		go v.answer(t.Context()) //nolint:errcheck // it ends with the test
		return d, ended
	}

	synctest.Test(t, func(t *testing.T) {
		d, _ := start(t)
		for id := range byte(3) {
			next := right
			next.id = peersample.ID{2 + id}
			v.leaving.Store(id == 2)
			d.restartAs(next)
			d.queries <- peersample.Query{Data: query{askPreferred, 0}.encode()}
			vote := peersample.Vote{Peer: peersample.Peer{ID: next.id, ServiceKey: key}, Reply: (<-d.answers).Reply}
			if _, err := parseReply(askPreferred, vote); err != nil {
				t.Errorf("after the daemon has got a new ID: %v", err)
			}
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.offered {
			t.Error("the daemon's restart has undone the leave")
		}
	})
	for _, wrong := range []facts{{id: right.id, port: 1, key: "00"}, {id: right.id, key: right.key}} {
		synctest.Test(t, func(t *testing.T) {
			d, ended := start(t)
			d.restartAs(wrong)
			if len(ended) == 0 || !strings.Contains((<-ended).Error(), "--service-key "+right.key) {
				t.Errorf("no error names the cure for a daemon with %+v", wrong)
			}
		})
	}
}
