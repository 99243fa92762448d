// Package unseen carries word of rounds that nobody has used from the reader of a stream back to its
// source, which then deals their peers again. The word travels in the stream's context, so it passes
// whatever stands between the two.
package unseen

import (
	"context"
	"sync"
)

// maxRounds bounds a list. A source remembers only its latest rounds anyway.
const maxRounds = 256

// Round is known by its peers, since its number can change on the way.
type Round = [32]byte

// Name joins halves of the IDs of a round's first and last distinct peers, or is zero if it has none.
// One ID would not do, since it begins one of the recent rounds by chance too often.
func Name[Peer any](peers []Peer, distinct int, id func(Peer) [32]byte) Round {
	if distinct < 1 || distinct > len(peers) {
		return Round{}
	}
	first, last := id(peers[0]), id(peers[distinct-1])
	copy(first[len(first)/2:], last[len(last)/2:])
	return first
}

// List is safe for concurrent use.
type List struct {
	mu     sync.Mutex
	rounds []Round
}

type key struct{}

// With returns a context for a stream, and the list to which its reader adds.
func With(ctx context.Context) (context.Context, *List) {
	l := new(List)
	return context.WithValue(ctx, key{}, l), l
}

// Of returns a stream's list, or nil if its reader uses every round.
func Of(ctx context.Context) *List {
	l, _ := ctx.Value(key{}).(*List)
	return l
}

// Add notes a round that has been dropped, unless it has no name.
func (l *List) Add(round Round) {
	if round == (Round{}) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rounds = append(l.rounds[max(0, len(l.rounds)+1-maxRounds):], round)
}

// Take empties the list, which may be nil.
func (l *List) Take() (rounds []Round) {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	rounds, l.rounds = l.rounds, nil
	return rounds
}

// TakeBytes is Take, for sending.
func (l *List) TakeBytes() (b []byte) {
	for _, round := range l.Take() {
		b = append(b, round[:]...)
	}
	return b
}

// TakeLastBytes is TakeBytes for a reader that wants no more. A spare byte says so.
func (l *List) TakeLastBytes() []byte {
	if b := l.TakeBytes(); b != nil {
		return append(b, 0)
	}
	return nil
}

// AddBytes adds what TakeBytes or TakeLastBytes gave, and reports whether it was the latter.
func (l *List) AddBytes(b []byte) (last bool) {
	for ; len(b) >= len(Round{}); b = b[len(Round{}):] {
		l.Add(Round(b))
	}
	return len(b) > 0
}
