package core

import (
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestAPeerWhoseAnswersComeTogetherIsNotMostOfTheWitnesses(t *testing.T) {
	w := newWorld(t)
	nodes := w.found(24)
	n, attacker := nodes[0], nodes[1].host
	for range keptWinners {
		n.lendDraw(&exchange.Reply{Contact: exchange.Contact{Host: attacker}})
	}
	var sent mailbox
	polls := n.NewPolls(w.now, &sent)
	query := wire.PollPacket{Kind: wire.TicketQuery, Cookie: n.x.CookieFor(attacker)}
	polls.Receive(w.now, attacker, n.host, wire.NewNetwork(n.x.Network).AppendPoll(nil, &query))
	sent = nil
	if polls.Advance(w.now); len(sent) != poll.Witnesses {
		t.Fatalf("it sends %d pings", len(sent))
	}
	hostile := 0
	for _, ping := range sent {
		if ping.to == attacker {
			hostile++
		}
	}
	if hostile > poll.Witnesses/2 {
		t.Errorf("%d witnesses are the attacker", hostile)
	}
}
