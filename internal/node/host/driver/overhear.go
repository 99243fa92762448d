package driver

import (
	"github.com/tessellate/peersample/internal/node/host/udp"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// overhear tells Loud of a few of the packets that have been read.
func (l *loop) overhear(now core.Instant, packets []udp.Packet) {
	for at := l.Loud.Pick(len(packets)); at < len(packets); at += 1 + l.Loud.Pick(len(packets)-at-1) {
		from := prefix.From(packets[at].Remote)
		l.mu.Lock()
		switch proven, isReply := l.core.Vouches(from, packets[at].Data); {
		case proven:
			rules := l.core.Rules()
			l.Loud.NoteProven(now, from.Addr(), rules.Range(from))
		case !isReply:
			l.Loud.NoteUnproven(now)
		}
		l.mu.Unlock()
	}
}
