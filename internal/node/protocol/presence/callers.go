package presence

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

const (
	// SeatedTime is how long a peer that has seated the node is counted. Every node is sampled that often.
	SeatedTime = 2 * time.Minute
	// MostSeating is the most prefixes that are counted.
	MostSeating = 100
)

// Callers is what the node has seen of those who call it. It is only shown, since a caller can lie.
type Callers struct {
	// LastSeated is when a peer last challenged the node in order to return it, if Seated.
	Seated     bool
	LastSeated time.Duration
	// Seating counts the prefixes from which that has happened within SeatedTime, up to MostSeating.
	Seating int
	// StoodBy says that the node has been on standby within SeatedTime, and so has asked not to be seated.
	StoodBy bool
	// LastStranger is when a ping or a challenge last came from an IP address that was not among the contacts, if HadStranger.
	HadStranger  bool
	LastStranger time.Duration
}

// seating is the last time that a prefix seated the node.
type seating struct {
	by prefix.Key
	at time.Duration
}

// NoteSeating notes that a peer has challenged the node in order to return it.
func (p *Presence) NoteSeating(from prefix.Host) {
	if !p.Offered() {
		return
	}
	by := p.x.Rules.Of(from)
	if i := slices.IndexFunc(p.seatings, func(s seating) bool { return s.by == by }); i >= 0 {
		p.seatings = slices.Delete(p.seatings, i, i+1)
	} else if len(p.seatings) == MostSeating {
		p.seatings = slices.Delete(p.seatings, 0, 1)
	}
	p.seatings = append(p.seatings, seating{by, p.x.Now()})
}

// Callers returns what the node has seen.
func (p *Presence) Callers() (c Callers) {
	c.StoodBy = p.x.Now() < p.stoodBy+SeatedTime
	if p.stranger != longAgo {
		c.HadStranger, c.LastStranger = true, p.stranger
	}
	for _, s := range p.seatings {
		c.Seated, c.LastSeated = true, s.at
		if p.x.Now() < s.at+SeatedTime {
			c.Seating++
		}
	}
	return c
}
