package adversary

import (
	"maps"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/scenario"
)

// Witness is a signature scheme that is also told of each box, tag or link that a fake has rightly made.
type Witness interface {
	Saw(answer *wire.Packet, from prefix.Host)
}

// Sealers is a signature scheme that keeps the fakes' responders, since making one costs more than many votes.
type Sealers interface {
	Sealer(seed [32]byte) *seal.Responder
}

// keptFor is how long a victim may ask for votes under a key that it was shown.
const keptFor = 30 * time.Second

// KeepKeys is for a run in which victims poll. A query does not say which key it is for, and a caller soon gives up on a
// peer that guesses. So under the tactic rekey, a fake then keeps its key for as long as a victim may ask under it.
// Call it before any agent is made.
func (a *Army) KeepKeys() { a.keepsKeys = true }

// shown has the keys that the victim may still hold.
type shown struct {
	keys  map[prefix.Host]shownKey
	swept time.Duration
}

type shownKey struct{ epoch, at time.Duration }

// epoch numbers the key that a fake has for this victim.
func (g *Agent) epoch(now time.Duration, fake prefix.Host) time.Duration {
	if key, ok := g.shown.keys[fake]; ok && now-key.at <= keptFor {
		return key.epoch
	}
	if g.uses(now, scenario.Rekey) {
		return 1 + now/g.army.attack.RekeyEvery.Duration
	}
	return 0
}

// show notes that a fake has answered under its present key.
func (g *Agent) show(now time.Duration, fake prefix.Host) {
	if !g.army.keepsKeys || !g.army.attack.Uses(scenario.Rekey) {
		return
	}
	if g.shown.keys == nil {
		g.shown.keys = map[prefix.Host]shownKey{}
	}
	if g.shown.keys[fake] = (shownKey{g.epoch(now, fake), now}); now-g.shown.swept >= keptFor {
		g.shown.swept = now
		maps.DeleteFunc(g.shown.keys, func(_ prefix.Host, key shownKey) bool { return now-key.at > keptFor })
	}
}

func (g *Agent) sealer(now time.Duration, fake prefix.Host) *seal.Responder {
	if kept, ok := g.army.scheme.(Sealers); ok {
		return kept.Sealer(g.keySeed(now, fake))
	}
	return seal.NewResponder(g.army.network, g.keySeed(now, fake))
}

// prove completes an Answer. Fakes take up every offer and chain, which costs their victim most, and answer short challenges
// under their present key, whichever that was at the agreement. They keep the victim's ticket, which its other peers have too.
func (g *Agent) prove(now time.Duration, fake prefix.Host, signer sign.Signer, challenge, answer *wire.Packet) {
	network := g.army.network
	g.replay.chained = challenge.Flags & wire.Chained
	switch {
	case challenge.Short && g.replay.chained != 0:
		link, _ := g.sealer(now, fake).Link(answer, seal.Link(challenge.Ticket), fake) // an honest link is good
		answer.Short, answer.Tag, g.replay.ticket = true, wire.Tag(link), challenge.Ticket
	case challenge.Short:
		answer.Short, g.replay.ticket = true, challenge.Ticket
		g.sealer(now, fake).Tag(answer, challenge.Ticket, fake)
	case challenge.Share != wire.Share{}:
		g.replay.share = challenge.Share
		g.sealer(now, fake).Box(answer, challenge.Share, fake) // an honest share is good
	default:
		if g.replay.chained != 0 {
			anchor, _ := g.sealer(now, fake).Link(answer, seal.Link(challenge.Nonce), fake)
			answer.Anchored, answer.Path = true, anchor[:]
		}
		answer.Signature = signer.Sign(network.AppendTranscript(g.buf[:0], answer, fake))
		return
	}
	if witness, ok := g.army.scheme.(Witness); ok {
		witness.Saw(answer, fake)
	}
}
