package exchange

import (
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// piecer answers a Fetch, and anything else as an end does.
type piecer struct{ *end }

func (p piecer) Serve(from, local prefix.Host, request *wire.Packet) Fate {
	if request.Kind != wire.Fetch {
		return p.end.Serve(from, local, request)
	}
	p.Send(local, from, &wire.Packet{Kind: wire.Piece, Nonce: request.Nonce, Body: request.Body})
	return Taken
}

func TestAnEchoAnswersNoRequest(t *testing.T) {
	echo, twin := hostNumber(7), hostNumber(8)
	plain, crossed := map[prefix.Host]prefix.Host{echo: echo}, map[prefix.Host]prefix.Host{echo: twin, twin: echo}
	for name, c := range map[string]struct {
		kind wire.Kind
		// returns gives the address from which a packet comes back.
		returns     map[prefix.Host]prefix.Host
		knowsCookie bool
	}{
		"ping":                         {wire.Ping, plain, false},
		"ping, from a second address":  {wire.Ping, crossed, false},
		"pull":                         {wire.Pull, plain, false},
		"pull, from a second address":  {wire.Pull, crossed, false},
		"pull, with the node's cookie": {wire.Pull, plain, true},
		"fetch":                        {wire.Fetch, plain, false},
	} {
		e := newEnd(1)
		request := Request{Kind: c.kind, To: echo, Tries: Insist, Body: new(wire.FetchBody).Marshal()}
		if c.knowsCookie {
			request.Cookie = e.CookieFor(echo)
		}
		got, returned := e.ask(request), 0
		for ; got.calls == 0; e.pass(step) {
			for mail := e.take(); len(mail) > 0; mail = e.take() {
				for _, l := range mail {
					returned++
					e.Receive(c.returns[l.to], e.host, l.bytes, piecer{e})
				}
			}
		}
		if got.reply != nil || e.Replying() != 0 || returned != 2*len(waits) {
			t.Errorf("%s: %+v, after %d packets", name, got.reply, returned)
		}
	}
}

func TestOnlyAPingIsAbandonedForItsNonce(t *testing.T) {
	for _, kind := range []wire.Kind{wire.Ping, wire.Challenge, wire.Pull} {
		e, peer := newEnd(1), hostNumber(2)
		got := e.ask(Request{Kind: kind, To: peer})
		if ended := e.AbandonPing(parse(t, e.take()[0]).Nonce, peer); ended != (kind == wire.Ping) || ended != (got.calls == 1) {
			t.Errorf("kind %d: abandoned %v, and ended %d times", kind, ended, got.calls)
		}
	}
}
