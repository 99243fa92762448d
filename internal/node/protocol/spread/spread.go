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

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// One draw in drawOdds is looked at. That is five a second, which spread a file in seconds.
	drawOdds = 4
	// A node starts fetchRate fetches a second from drawn peers.
	fetchRate, fetchBurst = 1, 4
	// apartTime is three times as long as a file takes to reach every node.
	apartTime = time.Minute
)

// Chain is a node's files, in order of rank. It alone knows who may sign one.
type Chain interface {
	// Rank is that of the newest file, or zero if that names no publishers. The Spreader then does nothing.
	Rank() wire.Rank
	// Next returns the signed file that a node of that rank needs first, or nil.
	Next(held wire.Rank) []byte
	// Merged returns the nth signed file of a lower rank that counts beside the newest, from 1, or nil.
	Merged(n int) []byte
	// Version is the edition of the newest file, with another digest if some count beside it.
	Version() wire.Edition
	// Lacks returns the rotation of an earlier change of keys that late peers may need, or zero. TakePast adds it.
	Lacks() int
	TakePast(text []byte) error
	// Short reports that the newest file lacks signatures, so that peers refuse it. TakeCopy replaces it.
	Short() bool
	TakeCopy(text []byte) error
	// Fork makes a copy of the chain. Try adds a file to the copy, and returns its rank. Keep replaces the chain with the copy.
	Fork() (try func(text []byte) (wire.Rank, error), keep func())
	// Proof returns the signers' word for the newest file's rank, and Proves checks a peer's.
	Proof() []byte
	Proves(r wire.Rank, proof []byte) bool
}

// Holding is what a drawn peer has.
type Holding uint8

// The holdings.
const (
	// NoFile: its file names no publishers, or its release knows of none.
	NoFile Holding = iota
	// HoldsFile: it has named a rank, for which there is only its word.
	HoldsFile
	// Silent: it has another edition than the node, and did not say which.
	Silent
)

// Reading is what one drawn peer says of its file. Each draw has the same chance
// of giving one, and gives no more, whatever the peer does.
type Reading struct {
	Host    prefix.Host
	Holding Holding
	Rank    wire.Rank
}

// Config says what a Spreader starts with.
type Config struct {
	// Chain may be nil.
	Chain Chain
	// Ignore keeps the node from fetching. It still tells and gives what it has.
	Ignore bool
	// Read, if set, hears of each reading. It must not call back into the core.
	Read func(now time.Duration, r Reading)
}

// Spreader keeps a node's chain of files up with its peers'.
type Spreader struct {
	Config
	x *exchange.Exchange
	// rank and version are the chain's, or zero, and giver the peer from which the last file came, or zero.
	rank    wire.Rank
	version wire.Edition
	giver   prefix.Host

	fromDrawn limit.Bucket
	offers    offers
	seeking   seeking
	// refused says that the node has refused a peer's file since it last took one.
	refused bool
	// pastAsked is how many peers have been asked for the change to the rotation lacked.
	lacked, pastAsked int
	// copyDue is when a peer may next be asked for its copy of the newest file.
	copyDue time.Duration

	// lead is by how many the draws with another file have outnumbered the rest, in the
	// span that ends at tallyEnds. Apart is the outcome of the last span.
	lead      int
	tallyEnds time.Duration
	apart     bool
}

// New returns a Spreader that asks through an exchange.
func New(x *exchange.Exchange, cfg Config) *Spreader {
	s := &Spreader{Config: cfg, x: x, fromDrawn: limit.NewBucket(x.Now(), fetchRate, fetchBurst)}
	if s.Read == nil {
		s.Read = func(time.Duration, Reading) {}
	}
	s.SetChain(cfg.Chain)
	return s
}

// SetChain is called when the chain has been replaced or added to.
func (s *Spreader) SetChain(chain Chain) {
	s.Chain = chain
	s.hold(prefix.Host{})
}

// hold notes any change of the chain.
func (s *Spreader) hold(giver prefix.Host) {
	var rank wire.Rank
	var version wire.Edition
	if s.Chain != nil {
		rank, version = s.Chain.Rank(), s.Chain.Version()
	}
	if rank == s.rank && version == s.version {
		return
	}
	s.rank, s.version, s.giver, s.offers, s.refused = rank, version, giver, newOffers(), false
	s.lead, s.tallyEnds, s.apart = 0, s.x.Now()+apartTime, false
	s.x.NameEdition(version)
}

func (s *Spreader) idle() bool { return s.rank == wire.Rank{} }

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
	case named == s.version || named == s.version.Short():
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
		s.Read(s.x.Now(), Reading{peer.Host, HoldsFile, s.rank})
		s.askPast(peer)
		s.askCopy(peer)
	default:
		s.compare(peer, s.Read)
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

// compare learns a peer's rank, and offers it the node's own.
func (s *Spreader) compare(peer exchange.Contact, read func(time.Duration, Reading)) {
	held := s.version
	s.ask(peer, exchange.Twice, wire.FetchBody{Rank: s.rank, Proof: s.Chain.Proof()}, func(piece *wire.PieceBody) {
		if piece == nil {
			read(s.x.Now(), Reading{Host: peer.Host, Holding: Silent})
			return
		}
		read(s.x.Now(), Reading{peer.Host, HoldsFile, piece.Rank})
		if piece.Rank == s.rank {
			s.askMerged(peer)
		} else if s.wants(held, piece.Size) && s.fromDrawn.Take(s.x.Now()) {
			s.catchUp(peer, piece)
		}
	})
}

// OnFetch answers a Fetch, in no more bytes than it has, so a forged source gains nothing.
func (s *Spreader) OnFetch(from, local prefix.Host, p *wire.Packet) {
	if s.idle() {
		return
	}
	asked := wire.ReadFetch(p.Flags, p.Body)
	file, nth := s.Chain.Next(asked.Rank), asked.Offset/wire.MaxFile
	if asked.Rank == s.rank {
		file = s.Chain.Merged(nth)
	}
	rest := file[min(asked.Offset%wire.MaxFile, len(file)):]
	piece := wire.PieceBody{Rank: s.rank, Size: len(file), Bytes: rest[:min(asked.Room, len(rest))]}
	s.x.Send(local, from, &wire.Packet{Kind: wire.Piece, Flags: s.rank.Flags(), Nonce: p.Nonce, Body: piece.Marshal()})

	// A caller that is ahead may be one that nobody draws, such as a publisher's node behind a NAT.
	ahead, merges := asked.Rank.After(s.rank), asked.Rank == s.rank && asked.Offset == offerOfMerged
	switch {
	case !ahead && !merges, s.Ignore, !s.x.Proves(p.Cookie, from):
	case ahead:
		s.onOffer(from, asked.Rank, asked.Proof)
	case s.offers.unproven.admits(s.x.Now(), s.x.Random):
		s.newTransfer(exchange.Contact{Host: from}).askFor(wanted{rank: s.rank, nth: 1})
	}
}
