// Package spread passes a network's signed file from node to node. It does no I/O.
//
// Every challenge names its sender's edition, in padding, and the answer says whether the
// peer has the same. So while all agree, no byte is added. If a drawn peer differs, the
// two compare editions, and the one that is behind fetches. Nodes draw whether or not they
// serve, so a file crosses a halted network too.
//
// Attackers want to hold a file back, or to buy a node's work with false serials. A node
// picks the peers that it asks, so they have their share of the prefixes and no more. A
// peer that comes unasked must prove its address, and is paid for from a budget of its own.
package spread

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/keyed"
	"github.com/tessellate/peersample/internal/protocol/limit"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

const (
	// One draw in drawOdds is looked at. That is five a second, which spread a file in seconds.
	drawOdds = 4
	// A node starts fetchRate fetches a second from drawn peers, and as many from callers.
	fetchRate, fetchBurst = 1, 4
	// A prefix may offer a file once in offerTime, or until the node takes one. So attackers
	// in a thousand prefixes have under two offers a second, however loud they are.
	offerTime = 10 * time.Minute
	// offerBytes leaves a thousand prefixes 6% of the bits.
	offerBytes = 2 << 10
	// A prefix whose offer brought nothing has its next ones by lot, for up to lotTime. See winsLot.
	lotTime  = 24 * time.Hour
	lotSteps = 5
	// Among manyPeers even a first offer goes by lot. All of them turn an honest one away once in ten million times.
	manyPeers = 33
	// See pick.
	skipOdds = 3
	// apartTime is three times as long as a file takes to reach every node.
	apartTime = time.Minute
)

// Chain is a node's files, in order of edition. It alone knows who may sign one.
type Chain interface {
	// Edition is that of the newest file, or zero if that names no publishers. The Spreader then does nothing.
	Edition() wire.Edition
	// Next returns the first signed file after an edition, or nil.
	Next(after wire.Edition) []byte
	// Take adds a signed file, or says why not.
	Take(text []byte) error
}

// Holding is what a drawn peer has.
type Holding uint8

// The holdings.
const (
	// NoFile: its file names no publishers, or its release knows of none.
	NoFile Holding = iota
	// HoldsFile: it has named an edition, for which there is only its word.
	HoldsFile
	// Silent: it has another edition than the node, and did not say which.
	Silent
)

// Reading is what one drawn peer says of its file. Each draw has the same chance
// of giving one, and gives no more, whatever the peer does.
type Reading struct {
	Host    prefix.Host
	Holding Holding
	Edition wire.Edition
}

// Config says what a Spreader starts with.
type Config struct {
	// Chain may be nil.
	Chain Chain
	// Ignore keeps the node from fetching. It still tells and gives what it has.
	Ignore bool
	// Read, if set, hears of each reading. It must not call back into the core.
	Read func(now time.Duration, r Reading)
	// Live, if set, returns how many prefixes answer the node.
	Live func() float64
}

// Spreader keeps a node's chain of files up with its peers'.
type Spreader struct {
	Config
	x *exchange.Exchange
	// edition is that of the newest file, or zero, and giver the peer from which it came, or zero.
	edition wire.Edition
	giver   prefix.Host
	// refused says that the chain has refused a file since it took that one.
	refused bool

	fromDrawn, fromCallers limit.Bucket
	// offered has the prefixes that have spent their offer, and tried those that have done so within lotTime.
	offered, tried limit.Recent
	lots           keyed.Hash

	// lead is by how many the draws with another file have outnumbered the rest, in the
	// span that ends at tallyEnds. Apart is the outcome of the last span.
	lead      int
	tallyEnds time.Duration
	apart     bool
}

// New returns a Spreader that asks through an exchange.
func New(x *exchange.Exchange, cfg Config) *Spreader {
	bucket := limit.NewBucket(x.Now(), fetchRate, fetchBurst)
	s := &Spreader{Config: cfg, x: x, fromDrawn: bucket, fromCallers: bucket}
	if s.Read == nil {
		s.Read = func(time.Duration, Reading) {}
	}
	s.SetChain(cfg.Chain)
	return s
}

// SetChain is called when the chain has been replaced or added to.
func (s *Spreader) SetChain(chain Chain) {
	s.Chain = chain
	var edition wire.Edition
	if chain != nil {
		edition = chain.Edition()
	}
	if edition != s.edition {
		s.hold(edition, prefix.Host{})
	}
}

func (s *Spreader) hold(edition wire.Edition, giver prefix.Host) {
	s.edition, s.giver, s.refused = edition, giver, false
	s.lead, s.tallyEnds, s.apart = 0, s.x.Now()+apartTime, false
	s.x.NameEdition(edition)
	s.lots = keyed.New(s.x.Random)
	s.offered = limit.NewRecent(s.x.Now(), offerBytes, offerTime, s.lots)
	s.tried = limit.NewRecent(s.x.Now(), offerBytes, lotTime, s.lots)
}

func (s *Spreader) idle() bool { return s.edition == wire.Edition{} }

// Giver returns the peer that gave the newest file, or zero.
func (s *Spreader) Giver() prefix.Host { return s.giver }

// Apart reports whether most drawn peers have had another file for longer than one takes to
// spread. Then the node refuses theirs, or they refuse its own.
func (s *Spreader) Apart() bool { return s.apart }

// AnswerFlags returns those with which to answer a challenge that names an edition.
func (s *Spreader) AnswerFlags(named wire.Edition) wire.Flags {
	switch {
	case s.idle() || named == wire.Edition{}:
		return 0
	case named == s.edition:
		return wire.HasFile | wire.SameFile
	}
	return wire.HasFile
}

// Drawn looks at the answer of a draw's winner.
func (s *Spreader) Drawn(r *exchange.Reply) {
	if s.idle() {
		return
	}
	s.tally(r.Flags&(wire.HasFile|wire.SameFile) == wire.HasFile)
	if s.x.Random.IntN(drawOdds) != 0 {
		return
	}
	peer := r.Contact
	switch {
	case r.Flags&wire.HasFile == 0:
		s.Read(s.x.Now(), Reading{Host: peer.Host, Holding: NoFile})
	case r.Flags&wire.SameFile != 0:
		s.Read(s.x.Now(), Reading{peer.Host, HoldsFile, s.edition})
	default:
		s.compare(peer)
	}
}

func (s *Spreader) tally(differs bool) {
	if now := s.x.Now(); now >= s.tallyEnds {
		s.lead, s.tallyEnds, s.apart = 0, now+apartTime, s.lead > 0
	}
	if differs {
		s.lead++
	} else {
		s.lead--
	}
}

// compare learns a drawn peer's edition, and tells it the node's own.
func (s *Spreader) compare(peer exchange.Contact) {
	held := s.edition
	s.ask(peer, wire.FetchBody{Edition: held}, func(piece *wire.PieceBody) {
		if piece == nil {
			s.Read(s.x.Now(), Reading{Host: peer.Host, Holding: Silent})
			return
		}
		s.Read(s.x.Now(), Reading{peer.Host, HoldsFile, piece.Edition})
		t := transfer{peer, held, held, piece.Size}
		if !s.wants(t) || !s.fromDrawn.Take(s.x.Now()) {
			return
		}
		if after := s.pick(piece.Edition); after != held {
			s.start(peer, after)
			return
		}
		s.fetch(t)
	})
}

// OnFetch answers a Fetch, in no more bytes than it has, so a forged source gains nothing.
func (s *Spreader) OnFetch(from, local prefix.Host, p *wire.Packet) {
	if s.idle() {
		return
	}
	asked := wire.ReadFetch(p.Body)
	file := s.Chain.Next(asked.Edition)
	rest := file[min(asked.Offset, len(file)):]
	piece := wire.PieceBody{Edition: s.edition, Size: len(file), Bytes: rest[:min(asked.Room, len(rest))]}
	s.x.Send(local, from, &wire.Packet{Kind: wire.Piece, Nonce: p.Nonce, Body: piece.Marshal()})

	// A caller that is ahead may be one that nobody draws, such as a publisher's node behind a NAT.
	if asked.Edition.After(s.edition) && !s.Ignore && s.x.Proves(p.Cookie, from) {
		s.onOffer(from, asked.Edition)
	}
}

// onOffer spends a prefix's offer even if the budget then refuses it, so that repeating gains nothing.
func (s *Spreader) onOffer(caller prefix.Host, theirs wire.Edition) {
	now, key := s.x.Now(), uint64(s.x.Rules.Of(caller))
	byLot := !s.tried.Add(now, key, 1) || s.Live != nil && s.Live() >= manyPeers
	if byLot && !s.winsLot(key, caller) {
		return
	}
	if s.offered.Add(now, key, 0) && s.fromCallers.Take(now) {
		s.start(exchange.Contact{Host: caller}, s.pick(theirs))
	}
}

// winsLot reports whether an address may spend its prefix's offer at present. Otherwise a publisher's neighbour could be first
// at every node, for ever. All addresses may, or a secret half of them, a quarter and so on, so that some node hears
// the publisher and none of the neighbour's few. One site has any number of IPv6 addresses, and gets one lot.
func (s *Spreader) winsLot(key uint64, caller prefix.Host) bool {
	period, who := uint64(s.x.Now()/offerTime), caller.Subnet()
	if caller.Is4() {
		who = caller.Lo
	}
	halvings := keyed.Below(s.lots.Sum(key, period, 1), lotSteps)
	return s.lots.Sum(who, period, 2)%(1<<halvings) == 0
}
