package spread

import (
	"github.com/tessellate/peersample/internal/exchange"
	"github.com/tessellate/peersample/internal/netfile"
	"github.com/tessellate/peersample/internal/wire"
)

// transfer is the fetching of one file from one peer. Each ends within a few requests, and
// none waits for another. So the budgets bound how many are open, and a slow liar delays no file.
type transfer struct {
	peer exchange.Contact
	// held is the node's edition when it began.
	held wire.Edition
	// size is what the peer has promised, and text what it has given.
	size int
	text []byte
}

// ask calls done with the reply, which is good until it returns, or with nil.
func (s *Spreader) ask(peer exchange.Contact, body wire.FetchBody, done func(*wire.PieceBody)) {
	s.x.Ask(exchange.Request{
		Kind: wire.Fetch, To: peer.Host, Cookie: peer.Cookie, Body: body.Marshal(), Tries: exchange.Insist,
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
		if piece != nil {
			s.fetch(&transfer{peer: peer, held: held, size: piece.Size})
		}
	})
}

// wants is false once another transfer has brought a file.
func (s *Spreader) wants(t *transfer) bool {
	return !s.Ignore && t.held == s.edition && t.size > 0 && t.size <= netfile.MaxSize
}

// fetch asks for the next piece. One that is not of the size asked ends the transfer.
func (s *Spreader) fetch(t *transfer) {
	if !s.wants(t) {
		return
	}
	room := min(t.size-len(t.text), wire.PieceRoom)
	s.ask(t.peer, wire.FetchBody{Edition: t.held, Offset: len(t.text), Room: room}, func(piece *wire.PieceBody) {
		if piece == nil || len(piece.Bytes) != room {
			return
		}
		t.text = append(t.text, piece.Bytes...)
		if len(t.text) < t.size {
			s.fetch(t)
			return
		}
		s.finish(t, piece.Edition)
	})
}

func (s *Spreader) finish(t *transfer, theirs wire.Edition) {
	if !s.wants(t) {
		return
	}
	if err := s.Take(t.text, t.peer.Host); err != nil {
		s.x.Counters.RefusedFiles++
		return
	}
	// That was a change of publishers which the node had missed.
	if theirs.After(s.edition) {
		s.start(t.peer)
	}
}
