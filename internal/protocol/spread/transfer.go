package spread

import (
	"math"

	"github.com/tessellate/peersample/internal/protocol/exchange"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// transfer fetches from one peer the files that the node lacks. The node takes them together,
// so that the settings in those which it needs only for their keys never come into force.
//
// Each transfer ends with its requests, and none waits for another. So the budgets bound
// how many are open, and a slow liar delays no file.
type transfer struct {
	*Spreader
	peer exchange.Contact
	// held is the node's rank when it began.
	held wire.Rank
	// files have passed try.
	files [][]byte
	try   func(text []byte) (wire.Rank, error)
}

// unnumberedEnd is the rank after which a peer's first numbered change of keys comes.
var unnumberedEnd = wire.Rank{Edition: wire.Edition{Serial: math.MaxUint32}}

func (s *Spreader) newTransfer(peer exchange.Contact) *transfer {
	return &transfer{Spreader: s, peer: peer, held: s.rank, try: s.Chain.Trial()}
}

// ask calls done with the reply, which is good until it returns, or with nil.
func (s *Spreader) ask(peer exchange.Contact, body wire.FetchBody, done func(*wire.PieceBody)) {
	s.x.Ask(exchange.Request{
		Kind: wire.Fetch, To: peer.Host, Cookie: peer.Cookie, Flags: body.Rank.Flags(), Body: body.Marshal(),
		Done: func(r *exchange.Reply) {
			if r == nil {
				done(nil)
				return
			}
			done(new(wire.ReadPiece(r.Flags, r.Body)))
		},
	})
}

// askAfter asks for the size of the peer's first file after a rank, and fetches that.
func (t *transfer) askAfter(after wire.Rank) {
	t.ask(t.peer, wire.FetchBody{Rank: after}, func(piece *wire.PieceBody) {
		switch {
		case piece == nil:
		case t.wants(t.held, piece.Size):
			t.fetch(after, piece.Size)
		default:
			t.finish()
		}
	})
}

// wants is false once another transfer has brought a file.
func (s *Spreader) wants(held wire.Rank, size int) bool {
	return !s.Ignore && held == s.rank && size > 0 && size <= wire.MaxFile
}

// fetch asks for all the pieces at once, so that a long file spreads as fast as a short one.
func (t *transfer) fetch(after wire.Rank, size int) {
	text, missing := make([]byte, size), size
	for offset := 0; offset < size; offset += wire.PieceRoom {
		room := min(size-offset, wire.PieceRoom)
		t.ask(t.peer, wire.FetchBody{Rank: after, Offset: offset, Room: room}, func(piece *wire.PieceBody) {
			if piece == nil {
				return
			}
			missing -= copy(text[offset:offset+room], piece.Bytes)
			if missing == 0 && t.wants(t.held, size) {
				t.onFile(text, after, piece.Rank)
			}
		})
	}
}

func (t *transfer) onFile(text []byte, after, theirs wire.Rank) {
	reached, err := t.try(text)
	if err == nil {
		t.files = append(t.files, text)
	} else {
		t.x.Counters.RefusedFiles++
	}
	switch {
	case err == nil && theirs.After(reached):
		t.askAfter(reached)
	case reached.Rotation == 0 && theirs.Rotation > 0 && after != unnumberedEnd && t.fromDrawn.Take(t.x.Now()):
		// Nodes can disagree on changes of keys that have no numbers. The first numbered one settles that.
		t.askAfter(unnumberedEnd)
	default:
		t.finish()
	}
}

func (t *transfer) finish() {
	for _, text := range t.files {
		_ = t.Chain.Take(text) // it refuses only what another file has overtaken
	}
	if rank := t.Chain.Rank(); rank != t.rank {
		t.hold(rank, t.peer.Host)
	}
}
