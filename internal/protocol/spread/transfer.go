package spread

import (
	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// transfer is the fetching of one file from one peer. Each ends with its requests, and
// none waits for another. So the budgets bound how many are open, and a slow liar delays no file.
type transfer struct {
	peer exchange.Contact
	// held is the node's edition when it began. The file is the peer's first after the edition after.
	held, after wire.Edition
	// size is what the peer has promised.
	size int
}

// ask calls done with the reply, which is good until it returns, or with nil.
func (s *Spreader) ask(peer exchange.Contact, body wire.FetchBody, done func(*wire.PieceBody)) {
	s.x.Ask(exchange.Request{
		Kind: wire.Fetch, To: peer.Host, Cookie: peer.Cookie, Body: body.Marshal(),
		Done: func(r *exchange.Reply) {
			if r == nil {
				done(nil)
				return
			}
			done(new(wire.ReadPiece(r.Body)))
		},
	})
}

// pick returns the edition after which to ask a peer for a file. The peer's next one may be a
// rival change of publishers, and its newest the one that both sides have signed. So a node that
// has refused a file sometimes skips to the newest. That costs no more than any other fetch,
// and rests on nothing in the refused text, so liars gain nothing by it.
func (s *Spreader) pick(theirs wire.Edition) wire.Edition {
	if s.refused && theirs.Serial > s.edition.Serial && s.x.Random.IntN(skipOdds) == 0 {
		return wire.Edition{Serial: theirs.Serial}
	}
	return s.edition
}

// start asks a peer for the size of its first file after an edition, and fetches that.
func (s *Spreader) start(peer exchange.Contact, after wire.Edition) {
	held := s.edition
	s.ask(peer, wire.FetchBody{Edition: after}, func(piece *wire.PieceBody) {
		if piece == nil {
			return
		}
		t := transfer{peer, held, after, piece.Size}
		if s.wants(t) {
			s.fetch(t)
		}
	})
}

// wants is false once another transfer has brought a file.
func (s *Spreader) wants(t transfer) bool {
	return !s.Ignore && t.held == s.edition && t.size > 0 && t.size <= wire.MaxFile
}

// fetch asks for all the pieces at once, so that a long file spreads as fast as a short one.
func (s *Spreader) fetch(t transfer) {
	text, missing := make([]byte, t.size), t.size
	for offset := 0; offset < t.size; offset += wire.PieceRoom {
		room := min(t.size-offset, wire.PieceRoom)
		s.ask(t.peer, wire.FetchBody{Edition: t.after, Offset: offset, Room: room}, func(piece *wire.PieceBody) {
			if piece == nil {
				return
			}
			missing -= copy(text[offset:offset+room], piece.Bytes)
			if missing == 0 && s.wants(t) {
				s.finish(text, t.peer, piece.Edition)
			}
		})
	}
}

func (s *Spreader) finish(text []byte, giver exchange.Contact, theirs wire.Edition) {
	if err := s.Chain.Take(text); err != nil {
		s.refused = true
		s.x.Counters.RefusedFiles++
		return
	}
	s.hold(s.Chain.Edition(), giver.Host)
	// That was a change of publishers which the node had missed.
	if theirs.After(s.edition) {
		s.start(giver, s.edition)
	}
}
