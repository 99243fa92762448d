package core

import (
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
)

// answerer holds the challenges of one step, to answer them with one signature.
// Most challenges go to nodes that are alone in their prefix and get several a step.
type answerer struct {
	challengers []challenger
	// target is the address that they all challenged.
	target           prefix.Host
	path, transcript []byte
}

type challenger struct {
	from, local prefix.Host
	nonce       wire.Nonce
}

func (c *Core) queueChallenge(from, local prefix.Host, p *wire.Packet) {
	if p.Host != c.target || len(c.challengers) == wire.Leaves(c.cfg.ServiceKey) {
		c.answerChallenges()
	}
	c.target, c.challengers = p.Host, append(c.challengers, challenger{from, local, p.Nonce})
}

func (c *Core) answerChallenges() {
	if len(c.challengers) == 0 {
		return
	}
	var tree wire.Tree
	for i := range c.challengers {
		tree.Add(c.challengers[i].nonce)
	}
	tree.Seal()
	answer := wire.Packet{
		Kind: wire.Answer, Flags: c.offerFlag(),
		Key: c.cfg.Signer.Key(), ServicePort: c.cfg.ServicePort, ServiceKey: c.cfg.ServiceKey,
	}
	for i, caller := range c.challengers {
		c.path = tree.AppendPath(c.path[:0], i)
		answer.Nonce, answer.Path, answer.Host, answer.Cookie = caller.nonce, c.path, caller.from, c.cookieFor(caller.from)
		if i == 0 {
			c.transcript = c.network.AppendTranscript(c.transcript[:0], &answer, c.target)
			answer.Signature = c.cfg.Signer.Sign(c.transcript)
			c.counters.Signatures++
		}
		c.send(caller.local, caller.from, &answer)
	}
	c.challengers = c.challengers[:0]
}
