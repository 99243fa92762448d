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
	wanted      bool
}

func (c *Core) queueChallenge(from, local prefix.Host, p *wire.Packet) {
	if p.Host != c.target || len(c.challengers) == wire.Leaves(c.cfg.ServiceKey) {
		c.answerChallenges()
	}
	wanted := p.Flags&wire.Announce != 0 && c.wantsNewsOf(from)
	c.target, c.challengers = p.Host, append(c.challengers, challenger{from, local, p.Nonce, wanted})
}

// answerChallenges answers in two batches, because flags are signed.
func (c *Core) answerChallenges() {
	wanted := 0
	for i, caller := range c.challengers {
		if caller.wanted {
			c.challengers[i], c.challengers[wanted] = c.challengers[wanted], caller
			wanted++
		}
	}
	c.answerBatch(c.challengers[:wanted], wire.Wanted)
	c.answerBatch(c.challengers[wanted:], 0)
	c.challengers = c.challengers[:0]
}

func (c *Core) answerBatch(batch []challenger, flags wire.Flags) {
	if len(batch) == 0 {
		return
	}
	if c.warns() {
		flags |= wire.CutOff
	}
	var tree wire.Tree
	for i := range batch {
		tree.Add(batch[i].nonce)
	}
	tree.Seal()
	answer := wire.Packet{
		Kind: wire.Answer, Flags: flags | c.offerFlag(),
		Key: c.cfg.Signer.Key(), ServicePort: c.cfg.ServicePort, ServiceKey: c.cfg.ServiceKey,
	}
	for i, caller := range batch {
		c.path = tree.AppendPath(c.path[:0], i)
		answer.Nonce, answer.Path, answer.Host, answer.Cookie = caller.nonce, c.path, caller.from, c.cookieFor(caller.from)
		if i == 0 {
			c.transcript = c.network.AppendTranscript(c.transcript[:0], &answer, c.target)
			answer.Signature = c.cfg.Signer.Sign(c.transcript)
			c.counters.Signatures++
		}
		c.send(caller.local, caller.from, &answer)
	}
}
