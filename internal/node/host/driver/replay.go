package driver

import (
	"cmp"

	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
)

// Replay stands in for what differs from run to run, so that a test can be run again from its seed. A transport
// gives it by a method of that name, which no program outside this module can declare. Only Entropy is required.
type Replay struct {
	// Entropy gives the seed of the core's next secrets. The caller holds the driver's mu.
	Entropy func() [32]byte
	// Secrets gives those that the node keeps while it runs, its key first.
	Secrets func() [32]byte
	// Scheme signs and verifies.
	Scheme sign.Scheme
	// Sleeper is the loop's, and Turns orders all other goroutines that wait in the node.
	Sleeper clock.Sleeper
	Turns   clock.Turns
}

func replayOf(transport Transport) Replay {
	r := Replay{Entropy: keyed.Fresh}
	if t, ok := transport.(interface{ Replay() Replay }); ok {
		r = t.Replay()
	}
	r.Scheme = cmp.Or[sign.Scheme](r.Scheme, sign.Ed25519{})
	return r
}
