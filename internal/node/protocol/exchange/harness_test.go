package exchange

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// step is how often the tests advance an exchange.
const step = 250 * time.Millisecond

// hostNumber returns an address in the nth private /16. No packet leaves the test.
func hostNumber(n uint32) prefix.Host { return prefix.V4(10<<24|n<<16|1, 7946) }

// end is an exchange with its address, and all that it has sent.
type end struct {
	*Exchange
	host prefix.Host
	sent []letter
	// flags are set in all its answers.
	flags wire.Flags
	// memory is that of its keyring, if it has one.
	memory *memory.Memory
}

type letter struct {
	from, to prefix.Host
	at       time.Duration
	bytes    []byte
}

func configNumber(n uint32) Config {
	return Config{
		Network: "test", Scheme: sign.Ed25519{}, Signer: sign.Ed25519{}.Signer([32]byte{byte(n)}),
		Rules: prefix.Rules{Private: true}, Routed: prefix.IPv4,
	}
}

func newEnd(n uint32) *end { return newEndWith(n, configNumber(n)) }

func newEndWith(n uint32, cfg Config) *end {
	e := &end{Exchange: New(cfg, rand.New(rand.NewPCG(uint64(n), 0)), 0), host: hostNumber(n)}
	e.Begin(0, outbox{e})
	return e
}

type outbox struct{ *end }

func (o outbox) Send(_, to prefix.Host, packet []byte) {
	o.sent = append(o.sent, letter{o.host, to, o.Now(), slices.Clone(packet)})
}

// take returns what was sent since the last call.
func (e *end) take() []letter {
	sent := e.sent
	e.sent = nil
	return sent
}

// pass runs the timers for a time.
func (e *end) pass(d time.Duration) {
	for until := e.Now() + d; e.Now() < until; {
		e.Begin(e.Now()+step, outbox{e})
		e.Advance(false)
	}
}

// receive handles the letters that are addressed to it, as the core does, and then
// checks and signs without waiting. It returns what it has sent.
func (e *end) receive(letters ...letter) []letter {
	for _, l := range letters {
		e.read(l)
	}
	e.Advance(true)
	return e.take()
}

func (e *end) read(l letter) {
	if l.to == e.host {
		e.Receive(l.from, e.host, l.bytes, e)
	}
}

func (e *end) Serve(from, local prefix.Host, p *wire.Packet) Fate {
	switch p.Kind {
	case wire.Ping:
		e.SendCookie(from, local, p, 0)
	case wire.Challenge:
		e.Answer(from, local, p, p.Flags&wire.Wanted|e.flags) // so that an asker can choose the answer's flags
	default:
		tips, _ := wire.AppendList(nil, []prefix.Host{e.host}, wire.TipRoom, false)
		e.Send(local, from, &wire.Packet{Kind: wire.Peers, Nonce: p.Nonce, Tips: tips})
	}
	return Taken
}

// outcome is how a request has ended.
type outcome struct {
	calls int
	at    time.Duration
	reply *Reply
}

func (e *end) ask(r Request) *outcome {
	o := new(outcome)
	r.Done = func(reply *Reply) {
		o.calls++
		o.at = e.Now()
		if reply != nil {
			o.reply = new(*reply)
		}
	}
	e.Ask(r)
	return o
}

func (e *end) challenge(peer *end) *outcome {
	return e.ask(Request{Kind: wire.Challenge, To: peer.host})
}

func parse(t *testing.T, l letter) *wire.Packet {
	t.Helper()
	p := new(wire.Packet)
	if err := wire.NewNetwork("test").Parse(l.bytes, p); err != nil {
		t.Fatal(err)
	}
	return p
}

// altered returns a copy of a letter, with its packet changed.
func altered(t *testing.T, l letter, change func(*wire.Packet)) letter {
	t.Helper()
	p := parse(t, l)
	change(p)
	l.bytes = wire.NewNetwork("test").AppendMarshal(nil, p)
	return l
}
