package spread

import (
	"errors"
	"math"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// transfer fetches from one peer the files that the node lacks. The node takes them together,
// so that the settings in those which it needs only for their keys never come into force.
//
// Each transfer ends with its requests, and none waits for another. So the budgets bound
// how many are open, and a slow liar delays no file.
type transfer struct {
	*Spreader
	peer exchange.Contact
	// held is the node's version when it began. The next two are from the chain's Fork.
	held  wire.Edition
	try   func(text []byte) (wire.Rank, error)
	keep  func()
	tries exchange.Tries
	// waiting is a timer's file that is tried again after the publishers' files beside it.
	waiting []byte
}

func (s *Spreader) newTransfer(peer exchange.Contact) *transfer {
	t := &transfer{Spreader: s, peer: peer, held: s.version}
	t.try, t.keep = s.Chain.Fork()
	return t
}

// catchUp fetches from a drawn peer that has said what it has to give.
//
// The node may refuse the peer's next change of keys, and yet take a later one.
// So after a refusal each transfer tries one way, since trying all would multiply a liar's effect.
func (s *Spreader) catchUp(peer exchange.Contact, said *wire.PieceBody) {
	const skip, skipAll, past, ways = 0, 1, 2, 4
	own, ahead := s.rank.Rotation, said.Rank.Rotation-s.rank.Rotation
	way := ways
	if s.refused {
		way = s.x.Random.IntN(ways)
	}
	switch {
	case ahead > 0 && way == skip:
		s.newTransfer(peer).askAfter(lastOf(own + s.x.Random.IntN(ahead)))
	case ahead > 0 && way == skipAll: // the change that joins rivals is mostly the last
		s.newTransfer(peer).askAfter(lastOf(own + ahead - 1))
	case way == past && s.Chain.Lacks() > 0: // a timer's file may rest on one which that change has crossed
		s.fetchPast(peer)
	default:
		s.newTransfer(peer).fetch(wanted{rank: s.rank}, said.Size)
	}
}

// wanted is the first file after a rank, or else the nth that counts beside the file of that rank.
type wanted struct {
	rank wire.Rank
	nth  int
	// take is set for a file that is no newer than the node's own.
	take func(c Chain, text []byte) error
}

func (w wanted) body(offset, room int) wire.FetchBody {
	return wire.FetchBody{Rank: w.rank, Offset: w.nth*wire.MaxFile + offset, Room: room}
}

const (
	// maxMerged is as many as the offsets can name. A peer has at most one for each setting that can be published alone.
	maxMerged = math.MaxUint16 / wire.MaxFile
	// offerOfMerged is an offset in the first merged file at which no piece starts. It says that the sender has some too.
	offerOfMerged = wire.MaxFile + 1
)

// askMerged fetches from a drawn peer that has the same newest file, and yet differs.
func (s *Spreader) askMerged(peer exchange.Contact) {
	held, first := s.version, wanted{rank: s.rank, nth: 1}
	body := first.body(0, 0)
	if s.Chain.Merged(1) != nil {
		body.Offset = offerOfMerged
	}
	s.ask(peer, exchange.Twice, body, func(piece *wire.PieceBody) {
		if piece != nil && s.wants(held, piece.Size) && s.fromDrawn.Take(s.x.Now()) {
			s.newTransfer(peer).fetch(first, piece.Size)
		}
	})
}

// ask calls done with the reply, which is good until it returns, or with nil.
func (s *Spreader) ask(peer exchange.Contact, tries exchange.Tries, body wire.FetchBody, done func(*wire.PieceBody)) {
	s.x.Ask(exchange.Request{
		Kind: wire.Fetch, To: peer.Host, Cookie: peer.Cookie, Flags: body.Rank.Flags(), Body: body.Marshal(), Tries: tries,
		Done: func(r *exchange.Reply) {
			if r == nil {
				done(nil)
				return
			}
			done(new(wire.ReadPiece(r.Flags, r.Body)))
		},
	})
}

func (t *transfer) askAfter(after wire.Rank) { t.askFor(wanted{rank: after}) }

// askFor asks for the size of one of the peer's files, and fetches that.
func (t *transfer) askFor(file wanted) {
	t.ask(t.peer, t.tries, file.body(0, 0), func(piece *wire.PieceBody) {
		switch {
		case piece == nil:
		case t.wants(t.held, piece.Size):
			t.fetch(file, piece.Size)
		default:
			t.finish()
		}
	})
}

// wants is false once another transfer has brought a file.
func (s *Spreader) wants(held wire.Edition, size int) bool {
	return !s.Ignore && held == s.version && size > 0 && size <= wire.MaxFile
}

// fetch asks for all the pieces at once, so that a long file spreads as fast as a short one.
func (t *transfer) fetch(file wanted, size int) {
	text, missing := make([]byte, size), size
	for offset := 0; offset < size; offset += wire.PieceRoom {
		room := min(size-offset, wire.PieceRoom)
		t.ask(t.peer, t.tries, file.body(offset, room), func(piece *wire.PieceBody) {
			if piece == nil {
				return
			}
			missing -= copy(text[offset:offset+room], piece.Bytes)
			if missing == 0 && t.wants(t.held, size) {
				t.onFile(file, text, piece.Rank)
			}
		})
	}
}

func (t *transfer) onFile(file wanted, text []byte, theirs wire.Rank) {
	if file.take != nil {
		_ = file.take(t.Chain, text) // a peer that lacks it too gives another
		return
	}
	reached, err := t.try(text)
	if file.nth > 0 { // the node may well have this one, and lack the next
		if file.nth++; file.nth > maxMerged || err != nil && !errors.Is(err, wire.ErrNotNewer) {
			t.finish()
		} else {
			t.askFor(file)
		}
		return
	}
	if errors.Is(err, wire.ErrNeedsPublishers) {
		t.waiting, t.tries = text, exchange.Insist
		t.askFor(wanted{rank: theirs, nth: 1})
		return
	}
	t.note(err)
	if err != nil || !theirs.After(reached) {
		t.finish()
		return
	}
	// From here on, one request that fails would waste every file so far.
	t.tries = exchange.Insist
	t.askAfter(reached)
}

func (t *transfer) note(refusal error) {
	if refusal != nil {
		t.x.Counters.RefusedFiles++
		t.refused = true
	}
}

func (t *transfer) finish() {
	if t.waiting != nil {
		_, err := t.try(t.waiting)
		t.note(err)
	}
	t.keep()
	t.hold(t.peer.Host)
}
