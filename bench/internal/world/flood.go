//go:build linux

package world

import (
	"errors"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// floodSpread is how long the flood takes to match a burst of honest gossip.
	floodSpread = 2 * time.Second
	// The flood comes from the latest usualCallers to have fetched a cookie, of whom recruitsPerSecond are new.
	usualCallers, recruitsPerSecond = 512, 10
)

// FloodKind is a flag that says what a flood sends. Empty is the mix of lab/adversary, which is the cheapest to receive.
type FloodKind string

// The kinds of flood.
const (
	Mix        FloodKind = "mix"
	Pings      FloodKind = "ping"
	Challenges FloodKind = "challenge"
	// Shares are challenges that each offer a fresh share and a fresh chain. In a Mirror, all nodes have always had that flood.
	Shares FloodKind = "share"
)

func (k *FloodKind) String() string { return string(*k) }

// Set implements flag.Value.
func (k *FloodKind) Set(text string) error {
	if *k = FloodKind(text); *k != Mix && *k != Pings && *k != Challenges && *k != Shares {
		return errors.New("want mix, ping, challenge or share")
	}
	return nil
}

type flooder struct {
	owed float64
	// callers are fakes that hold a cookie, the newest last.
	callers []caller
	stock   []byte
}

type caller struct {
	host   prefix.Host
	cookie uint64
}

var pushFlags = [...]wire.Flags{
	wire.Announce, wire.Announce, wire.Announce, wire.Announce,
	wire.Announce, wire.Announce, wire.Check, wire.Introduce,
}

func (w *world) enlist(fake prefix.Host, cookie uint64) {
	w.callers = append(w.callers[max(0, len(w.callers)-int(usualCallers*w.crowd())):], caller{fake, cookie})
}

func (w *world) crowd() float64 { return max(w.FloodCrowd, 1) }

func (w *world) flood(elapsed time.Duration) {
	if w.FloodRatio == 0 || w.ageing {
		w.owed = 0
		return
	}
	for range w.times(recruitsPerSecond * w.crowd() * elapsed.Seconds()) {
		w.ask(caller{host: w.fake()}, request{kind: wire.Ping})
	}
	if len(w.callers) == 0 {
		w.stock = w.network.AppendMarshal(w.stock[:0], &wire.Packet{Kind: wire.Peers, Tips: list(w.ghost)})
		return
	}
	due := w.times(w.owed * min(1, float64(elapsed)/float64(floodSpread)))
	w.owed = max(0, w.owed-float64(due))
	w.hostile.Add(int64(due))
	for range due {
		switch c := w.callers[w.random.IntN(len(w.callers))]; w.FloodKind {
		case Pings:
			w.send(c.host, &wire.Packet{Kind: wire.Ping, Cookie: c.cookie, Nonce: w.nonce()})
		case Challenges, Shares:
			w.post(c.host, w.hostileChallenge(c))
		default:
			w.sendMix(c)
		}
	}
}

// sendMix sends, of every 32 packets, 22 pushes and 2 pulls with valid cookies, 4
// lists that nobody asked for, and 4 with forged sources. A malformed one comes on top.
func (w *world) sendMix(c caller) {
	mix := w.random.IntN(32)
	p := wire.Packet{Kind: wire.Push, Flags: pushFlags[w.random.IntN(len(pushFlags))], Cookie: c.cookie, Host: c.host}
	switch {
	case mix == 0:
		w.post(c.host, w.stock[:wire.PingSize])
	case mix >= 28:
		c.host = w.ghost()
	case mix >= 24:
		w.post(c.host, w.stock)
		return
	}
	if mix == 22 || mix == 23 || mix == 31 {
		p.Kind, p.Flags, p.Nonce = wire.Pull, wire.Announce, w.nonce()
	}
	if mix == 23 { // a crawl gets the longest list
		p.Flags |= wire.Crawl | wire.Long
	}
	w.send(c.host, &p)
}
