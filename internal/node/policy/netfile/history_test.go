package netfile

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
)

var randomHistories = flag.Int("histories", 100, "how many random histories of keys to try")

// story is a random history of one network's files.
type story struct {
	t      *testing.T
	random *rand.Rand
	// boards are the lists of keys that have been in force, and honest the files that were published.
	boards []board
	honest []string
	// strays are all other files that were ever signed. Those in thefts are changes by a thief of a whole list.
	strays, thefts []string
	keysMade       byte
}

func (s *story) newKey() key {
	s.keysMade++
	return keyOf(100 + s.keysMade)
}

func oneOf[T any](random *rand.Rand, all []T) T { return all[random.IntN(len(all))] }

// successor drops, adds or brings back keys.
func (s *story) successor(b board) board {
	next := board{rotation: b.rotation + 1, timer: oneOf(s.random, []key{b.timer, s.newKey()})}
	for _, k := range append(slices.Concat(b.publishers, oneOf(s.random, s.boards).publishers[:1]), s.newKey()) {
		if !slices.Contains(next.publishers, k) && s.random.IntN(3) > 0 {
			next.publishers = append(next.publishers, k)
		}
	}
	if len(next.publishers) == 0 {
		next.publishers = []key{s.newKey()}
	}
	next.needed = 1 + s.random.IntN(len(next.publishers))
	return next
}

func newStory(t *testing.T, seed uint64) *story {
	s := &story{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	s.boards = []board{{rotation: s.random.IntN(2), needed: 1 + s.random.IntN(2), publishers: []key{alice, bob, carol}}}
	s.honest = []string{s.boards[0].text(1, 100)}
	for serial := 2; serial < 10; serial++ {
		now := s.boards[len(s.boards)-1]
		if s.random.IntN(2) == 0 {
			s.honest = append(s.honest, now.file(t, serial, 100+serial))
			continue
		}
		next := s.successor(now)
		s.boards, s.honest = append(s.boards, next), append(s.honest, now.change(t, next, serial))
		s.strays = append(s.strays, s.stray(now, next), s.stray(oneOf(s.random, s.boards[:len(s.boards)-1]), next))
	}
	return s
}

// stray returns a file that should not have been signed, for a list that has been replaced.
func (s *story) stray(old, now board) string {
	serial := oneOf(s.random, []int{2, 5, 9, 1000, MaxSerial})
	switch kind := s.random.IntN(9); {
	case kind < 2: // an old draft, released by mistake
		return signedBy(s.t, old.text(serial, 50), slices.Concat(old.publishers, now.publishers)...)
	case kind < 4: // a change that all had signed when it was abandoned
		return old.draft(s.t, s.successor(old), serial)
	case kind == 4 && old.timer != key{}:
		return signedBy(s.t, old.text(serial, 8), old.timer)
	case kind == 5 && old.timer != key{}:
		return board{publishers: []key{old.timer}}.change(s.t, boardOf(old.rotation+1, mallory), serial)
	case kind == 6:
		s.thefts = append(s.thefts, old.change(s.t, boardOf(old.rotation+1, mallory), serial))
		return s.thefts[len(s.thefts)-1]
	}
	return old.file(s.t, serial, 8)
}

// offer gives a node some files by any road, among restarts. It reports whether the node took a thief's change.
func (s *story) offer(node *Chain, local string, files []string) (captured bool) {
	for range 8 {
		text := oneOf(s.random, files)
		var err error
		if s.random.IntN(2) == 0 {
			err = node.Take([]byte(text))
		} else {
			err = node.Publish(parsed(s.t, text))
		}
		captured = captured || err == nil && slices.Contains(s.thefts, text)
		if s.random.IntN(3) == 0 {
			*node = *restarted(s.t, local, node)
		}
	}
	return captured
}

func TestNoNodeObeysAReplacedKeyOnceItHasMetAPeerThatKnowsBetter(t *testing.T) {
	var captured, misled int
	for seed := range uint64(*randomHistories) {
		s := newStory(t, seed)
		peer := restarted(t, s.honest[0], chainOf(t, s.honest[0], s.honest[1:]...))
		local := oneOf(s.random, s.honest)
		late := chainOf(t, local)
		if s.offer(late, local, slices.Concat(s.strays, s.strays, s.honest)) {
			captured++
			continue
		}
		if slices.Contains(s.strays, late.Newest().Text) {
			misled++
		}
		catchUp(peer, late)
		catchUp(late, peer)
		s.offer(late, local, slices.Concat(s.strays, s.honest[:1]))
		for _, node := range []*Chain{peer, late, restarted(t, local, late)} {
			if got := node.Newest().Text; got != s.honest[len(s.honest)-1] {
				t.Fatalf("seed %d: a node ends with\n%s", seed, got)
			}
		}
	}
	t.Logf("of %d late nodes, %d took a thief's change, and %d recovered from another stray file", *randomHistories, captured, misled)
	if 4*captured > *randomHistories || 10*misled < *randomHistories {
		t.Error("these histories show too little")
	}
}
