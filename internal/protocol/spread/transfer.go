package spread

import (
	"github.com/tessellate/peersample/internal/policy/netfile"
	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// transfer is the fetching of one file from one peer. Each ends with its requests, and
// none waits for another. So the budgets bound how many are open, and a slow liar delays no file.
type transfer struct {
	peer exchange.Contact
	// held is the node's edition when it began.
	held wire.Edition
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

// start asks a peer for the size of the node's next file, and fetches it.
func (s *Spreader) start(peer exchange.Contact) {
	held := s.edition
	s.ask(peer, wire.FetchBody{Edition: held}, func(piece *wire.PieceBody) {
		if piece == nil {
			return
		}
		t := transfer{peer, held, piece.Size}
		if s.wants(t) {
			s.fetch(t)
		}
	})
}

// wants is false once another transfer has brought a file.
func (s *Spreader) wants(t transfer) bool {
	return !s.Ignore && t.held == s.edition && t.size > 0 && t.size <= netfile.MaxSize
}

// fetch asks for all the pieces at once, so that a long file spreads as fast as a short one.
func (s *Spreader) fetch(t transfer) {
	text, missing := make([]byte, t.size), t.size
	for offset := 0; offset < t.size; offset += wire.PieceRoom {
		room := min(t.size-offset, wire.PieceRoom)
		s.ask(t.peer, wire.FetchBody{Edition: t.held, Offset: offset, Room: room}, func(piece *wire.PieceBody) {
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
	if err := s.Take(text, giver.Host); err != nil {
		s.x.Counters.RefusedFiles++
		return
	}
	// That was a change of publishers which the node had missed.
	if theirs.After(s.edition) {
		s.start(giver)
	}
}
