package term

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
)

// node is a book on a disk that can be broken.
type node struct {
	*Book
	disk   Term
	broken bool
	// sticks has a write that fails stay on the disk.
	sticks bool
	writes int
}

func startOn(disk Term) *node {
	n := &node{disk: disk}
	n.restart()
	return n
}

func (n *node) restart() {
	n.Book = NewBook(n.disk, func(_ context.Context, _, is Term, apply func() error) error {
		if n.writes++; n.broken && n.sticks {
			n.disk = is
			return ErrUnsure
		} else if n.broken {
			return errors.New("the disk is full")
		}
		n.disk = is
		return apply()
	})
}

func (n *node) reply() error {
	return n.Reply(context.Background(), func() error { n.End(); return nil })
}

func (n *node) clear(ctx context.Context) (t Term) {
	_ = n.Clear(ctx, func() error { t = n.Present(); return nil }) // only that function can fail it
	return t
}

// Each history begins with a taker of release 0.9.2. In every other one the disk breaks now and then.
func TestATakerLastsUntilAConfirmedReplyAndNoLonger(t *testing.T) {
	for seed := range uint64(2000) {
		random, n, faulty := rand.New(rand.NewPCG(seed, 0)), startOn(Unknown), seed%2 == 1
		var ended []Term
		rightful := []Term{1 << 50}
		if faulty {
			rightful = nil // no disk that is broken can learn of one which the node has never met
		}
		for step := range 30 {
			switch random.IntN(5) {
			case 0:
				n.restart()
			case 1:
				rightful = append(rightful, n.clear(Remote(t.Context())))
				if n.broken { // the disk knows nothing of this one
					rightful = rightful[:len(rightful)-1]
				}
			case 2:
				if err := n.reply(); err == nil {
					ended, rightful = append(ended, rightful...), nil
				} else if !n.broken {
					t.Fatalf("seed %d, step %d: %v", seed, step, err)
				}
			case 3:
				n.broken = faulty && !n.broken
			case 4:
				for _, own := range rightful {
					if !n.Admit(&own) {
						t.Fatalf("seed %d, step %d: a taker has ended without a reply", seed, step)
					}
				}
			}
			for _, own := range ended {
				if n.Admit(&own) {
					t.Fatalf("seed %d, step %d: a taker that was replaced goes on", seed, step)
				}
			}
		}
	}
}

func TestAReplyFailsIfTheDiskCannotLearnOfATakerThatItEnds(t *testing.T) {
	for name, meet := range map[string]func(*node) Term{
		"its clear was not saved": func(n *node) Term { return n.clear(Remote(t.Context())) },
		"it is of release 0.9.2":  func(n *node) Term { own := Term(1 << 50); n.Admit(&own); return own },
	} {
		n := startOn(Unknown)
		n.broken = true
		if own := meet(n); n.reply() == nil || !n.Admit(&own) {
			t.Errorf("%s: the reply was confirmed, or has ended it", name)
		}
	}
}

func TestOnlyARemoteTakerCostsAVoterWrites(t *testing.T) {
	for _, broken := range []bool{false, true} {
		n, runs := startOn(Unknown), 3
		n.broken = broken
		for range runs {
			for range 10 {
				if n.clear(t.Context()); n.reply() != nil {
					t.Fatal("a reply has failed")
				}
			}
			n.restart()
		}
		if want := map[bool]int{false: 1, true: runs}[broken]; n.writes != want {
			t.Errorf("%d writes, for %d", n.writes, want)
		}
	}
}

func TestABrokenDiskStopsAReplyOnlyIfItMayStillAdmitATaker(t *testing.T) {
	for _, sticks := range []bool{false, true} {
		n := startOn(None)
		n.broken, n.sticks = true, sticks
		own := n.clear(Remote(t.Context()))
		n.sticks = false
		err := n.reply()
		if n.restart(); (err != nil) != sticks || err == nil && n.Admit(&own) {
			t.Errorf("if the clear's write sticks is %v, the reply gives %v", sticks, err)
		}
	}
}
