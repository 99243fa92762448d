package presence

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// A home takes the lack of knocks for a closed port, so a node says that it knocks only while its knocks arrive.
// A firewall may drop them, unseen. So after one that got no reply, the node knocks at slot holders, whose ports
// work, until one replies.

const (
	// KnockPatience is how long the reply to a knock is awaited.
	KnockPatience = 2 * time.Second
	// At 20% loss each way, mostVainKnocks in a row get no reply once in 160 times.
	mostVainKnocks = 5
)

// knocker sends the node's knocks.
type knocker struct {
	// knock is nil if the node has no other port.
	knock   func(prefix.Host)
	onePort bool
	// unanswered says that the last knock to end got no reply. Since the last reply, vain have gone to holders.
	unanswered bool
	vain       int
	// nextTest is the earliest time for another of those.
	nextTest time.Duration
}

// cannotKnock reports whether the node has no other port, or one that leads nowhere.
func (k *knocker) cannotKnock() bool { return k.onePort || k.vain > mostVainKnocks }

func (p *Presence) triesKnocks() bool { return p.knocker.knock != nil && p.remembered < knockNetwork }

func (p *Presence) knocks() bool { return p.triesKnocks() && !p.knocker.cannotKnock() }

// Knock knocks at a port of a caller's own IP address, if the node does that.
func (p *Presence) Knock(caller, at prefix.Host) {
	if p.triesKnocks() && sameIP(caller, at) && at.Port != 0 && p.grant(&p.introducer.knocks, caller, p.turn()) {
		p.knocker.knock(at)
	}
}

// KnockAtSeed knocks at one of the node's seeds, if the node does that.
func (p *Presence) KnockAtSeed(seed prefix.Host) {
	if p.triesKnocks() {
		p.knocker.knock(seed)
	}
}

// NoteKnock notes whether a knock has had a reply.
func (p *Presence) NoteKnock(answered bool) {
	k := &p.knocker
	if k.unanswered = !answered; answered {
		k.vain, k.nextTest = 0, p.x.Now()+restTime
	}
}

// testKnocks knocks at a slot holder, when that is due.
func (p *Presence) testKnocks() {
	k, now := &p.knocker, p.x.Now()
	if !k.unanswered || now < k.nextTest || !p.triesKnocks() {
		return
	}
	holder, ok := p.view.RandomHolder()
	if !ok {
		return
	}
	k.vain, k.nextTest = k.vain+1, now+KnockPatience
	if k.cannotKnock() {
		k.nextTest = now + restTime
	}
	k.knock(holder.Host)
}
