package peersampletest

import (
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/lab/standin"
)

// mostKeys bounds those that are kept, since attackers may change theirs all the time.
const mostKeys = 1 << 16

// scheme signs as the simulator does, but with real keys, under which votes are also sealed. Only one goroutine uses it at a time.
type scheme struct {
	standin.Scheme
	// signers are kept by seed, since attackers derive theirs for each packet.
	signers map[[32]byte]sign.Signer
}

func (s scheme) Signer(seed [32]byte) sign.Signer {
	if len(s.signers) == mostKeys {
		clear(s.signers)
	}
	if s.signers[seed] == nil {
		s.signers[seed] = new(standin.Signer(sign.Ed25519{}.Signer(seed).Key()))
	}
	return s.signers[seed]
}
