package core

import (
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestADealtPeersCookieProvesOnlyItsCaller(t *testing.T) {
	w := newWorld(t)
	nodes := w.found(12)
	caller := nodes[0]
	dealt := caller.PollPeer(caller.sample()[0])
	var peer *node
	for _, n := range nodes {
		if n.host == dealt.Host {
			peer = n
		}
	}
	query := &wire.PollPacket{Kind: wire.ShareQuery, Cookie: dealt.Cookie, Target: dealt.Host}
	if source := peer.Vet(caller.host, peer.host, query); !source.Admitted || !source.Proven || source.Misaddressed {
		t.Errorf("the caller is judged %+v", source)
	}
	moved := prefix.Host{Hi: caller.host.Hi, Lo: caller.host.Lo, Port: 1}
	source := peer.Vet(moved, peer.host, query)
	query.Cookie = source.Cookie
	if source.Proven || !peer.Vet(moved, peer.host, query).Proven {
		t.Errorf("at another port it is judged %+v", source)
	}
	query.Target = public(99)
	if !peer.Vet(moved, peer.host, query).Misaddressed {
		t.Error("a query for another's address is accepted")
	}
}

func TestANodeBehindANATVotesBeforeItKnowsItsAddress(t *testing.T) {
	w := newWorld(t)
	inside, outside := mustParse("192.168.1.2:7946"), public(1)
	n := w.start(inside, Config{})
	if n.Vet(public(2), inside, &wire.PollPacket{Kind: wire.ShareQuery, Target: outside}).Misaddressed {
		t.Error("it refuses a query for its outside address")
	}
}
