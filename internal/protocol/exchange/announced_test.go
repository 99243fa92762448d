package exchange

import (
	"testing"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// lastFlags serves a packet by noting its flags.
type lastFlags wire.Flags

func (f *lastFlags) Serve(_, _ prefix.Host, p *wire.Packet) Fate {
	*f = lastFlags(p.Flags)
	return Taken
}

// heard returns the flags with which a packet is served.
func (e *end) heard(from prefix.Host, p wire.Packet) wire.Flags {
	var flags lastFlags
	e.Receive(from, e.host, e.network.AppendMarshal(nil, &p), &flags)
	return wire.Flags(flags)
}

// floodWith repeats a push within one instant, and returns how often it was heard.
func (e *end) floodWith(from prefix.Host) (heard int) {
	for range 100 {
		heard += int(e.heard(from, wire.Packet{Kind: wire.Push, Flags: wire.Announce, Cookie: e.CookieFor(from)}) / wire.Announce)
	}
	return heard
}

func TestInAFloodACookieServesOneAnnouncementByAPushAndOneForEachWanted(t *testing.T) {
	e, caller := newEnd(1), newEnd(2)
	if heard := e.floodWith(hostNumber(9)); heard != 1+repeatRate {
		t.Errorf("%d pushes were heard", heard)
	}
	push := wire.Packet{Kind: wire.Push, Flags: wire.Announce | wire.Check, Cookie: e.CookieFor(caller.host)}
	for _, wanted := range []wire.Flags{0, wire.Wanted} {
		caller.ask(Request{Kind: wire.Challenge, To: e.host, Flags: wanted})
		e.receive(caller.take()...)
		if first, second := e.heard(caller.host, push), e.heard(caller.host, push); first != push.Flags || second != wire.Check {
			t.Errorf("after the flags %#x: %#x, and then %#x", wanted, first, second)
		}
	}
	caller.challenge(e)
	e.receive(caller.take()...)
	push.Cookie ^= runBits
	pull := wire.Packet{Kind: wire.Pull, Flags: wire.Announce, Cookie: push.Cookie}
	if pushed, pulled := e.heard(caller.host, push), e.heard(caller.host, pull); pushed != wire.Check || pulled != wire.Announce {
		t.Errorf("a push has the flags %#x, and a pull %#x", pushed, pulled)
	}
}

func TestAFloodOfPushesSilencesNoHostThatIsWanted(t *testing.T) {
	e := newEnd(1)
	for n := range uint32(20_000) {
		from := prefix.V4(10<<24|9<<16|n, 7946)
		e.heard(from, wire.Packet{Kind: wire.Push, Flags: wire.Announce, Cookie: e.CookieFor(from)})
	}
	e.floodWith(hostNumber(9))
	for n := range uint32(200) {
		caller := newEnd(20 + n)
		caller.ask(Request{Kind: wire.Challenge, To: e.host, Flags: wire.Wanted})
		push := wire.Packet{Kind: wire.Push, Flags: wire.Announce, Cookie: parse(t, e.receive(caller.take()...)[0]).Cookie}
		// A forger has the address, but not the cookie.
		e.heard(caller.host, wire.Packet{Kind: wire.Push, Flags: wire.Announce, Cookie: push.Cookie ^ 1<<40})
		if e.heard(caller.host, push) != wire.Announce {
			t.Fatalf("%v was not heard", caller.host)
		}
	}
}
