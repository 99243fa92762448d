package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// When the honest network comes into reach, the slots are still full of liars.
func TestLiarsMetFirstCannotGiveANewcomerTheirAddress(t *testing.T) {
	t.Parallel()
	w, hostile := newWorld(t), attackers(20)
	seed := w.found(180)[0]
	for _, fake := range hostile {
		w.puppet(fake, hostile, func(_ *prefix.Host, p *wire.Packet) { p.Host = hostile[0] })
	}
	seed.down = true
	r := &router{outside: public(500), forwarded: true}
	w.behind(r).down = true
	n := w.start(r.inside, Config{Seeds: append(hostile[:7:7], seed.host), MinPrefixes: 130})
	w.run(30*time.Second, nil)
	seed.down = false
	w.await("it learns an address", 30*time.Second, func() bool { return !n.address.IsZero() })
	if n.address != r.outside {
		t.Errorf("it takes %v for its own", n.address)
	}
}
