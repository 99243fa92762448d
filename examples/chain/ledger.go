package main

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/examples/chain/block"
	"github.com/tessellate/peersample/examples/chain/snowman"
	"github.com/tessellate/peersample/examples/chain/store"
)

// ledger writes each step of the decision rule to the store. Peers are answered from the store
// alone, so a node never gives a vote that a crash would make it forget. Final blocks would not
// be enough: if one node finalises a block and then all restart, they must still prefer it.
//
// It is safe for concurrent use. After an error the validator must stop.
type ledger struct {
	store *store.Store
	log   *slog.Logger
	// joined says whether the node has shown since its start that its tip is the network's.
	joined atomic.Bool

	mu     sync.Mutex
	state  *snowman.State
	joiner *snowman.Joiner
	// doubt is the last that was logged in the present wait.
	doubt snowman.Doubt
	// rollKept is when the roll was last saved, and hostsKept how many it had.
	rollKept  time.Time
	hostsKept int
}

func newLedger(s *store.Store, log *slog.Logger) (*ledger, error) {
	final, _, err := s.Read(0, 0)
	if err != nil {
		return nil, err
	}
	_, preferred, err := s.Read(final, maxIDs)
	if err != nil {
		return nil, err
	}
	l := &ledger{store: s, log: log, state: snowman.New(preferred), joiner: &snowman.Joiner{New: s.New}}
	l.restoreRoll()
	return l, nil
}

func (l *ledger) final() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.state.Final()
}

func (l *ledger) tip() (height uint64, id block.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.state.Tip()
}

// follows says whether the node is new, and has some of a chain.
func (l *ledger) follows() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.joiner.New && l.state.Final() > 0
}

// compare takes the votes of validators that have joined.
func (l *ledger) compare(votes []snowman.Vote) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.joiner.Compare(l.state, votes)
}

// record counts a poll, and returns the blocks to fetch.
func (l *ledger) record(votes []snowman.Vote, node *facts) ([]snowman.Want, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	before, wasNew, wasStranger := l.state.Final(), l.joiner.New, l.joiner.Stranger
	l.joiner.Network = node.network
	wants := l.joiner.Record(l.state, votes, node.required, time.Now())
	if doubt := l.joiner.Doubt(); doubt != "" && doubt != l.doubt {
		l.doubt = doubt
		l.log.Warn("waiting", "why", string(doubt))
	} else if doubt == "" && l.joiner.Joined() {
		l.doubt = ""
	}
	current := l.state.Final() > before || l.joiner.Joined() && len(votes) > 0
	// The roll comes first, so that no crash leaves a stranger's store that does not say so.
	if current && l.rollIsDue() || l.joiner.Stranger != wasStranger {
		if err := l.keepRoll(); err != nil {
			return nil, err
		}
	}
	if wasNew && !l.joiner.New {
		if err := l.store.Joined(); err != nil {
			return nil, err
		}
	}
	l.joined.Store(l.joiner.Joined())
	return wants, l.finalise(before, "votes")
}

// canSettle says whether witnesses could change anything: finalise a block, or show a fork.
func (l *ledger) canSettle(votes []snowman.Vote) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	tip, id := l.state.Tip()
	return tip > l.state.Final() || len(snowman.Through(votes, tip, id)) < snowman.Majority
}

// offer saves a block if the node now prefers it, and says whether it does.
func (l *ledger) offer(b *block.Block) (bool, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	tip, _ := l.state.Tip()
	if !l.state.Offer(b) {
		return false, nil
	}
	l.joiner.Took(b, time.Now())
	l.log.Debug("preferred", "height", b.Height, "id", b.ID.String(), "replaces", tip+1-b.Height)
	return true, l.store.Prefer(b)
}

// settle finalises those of the network's final blocks that the node holds.
func (l *ledger) settle(final snowman.Branch) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	before := l.state.Final()
	if err := l.state.Settle(final); err != nil {
		return err
	}
	return l.finalise(before, "witnesses")
}

// finalise saves and reports the blocks that have become final since a height.
func (l *ledger) finalise(before uint64, by string) error {
	final := l.state.Final()
	if final == before {
		return nil
	}
	l.doubt = ""
	if err := l.store.Finalise(final); err != nil {
		return err
	}
	_, fresh, err := l.store.Read(before+1, int(final-before))
	if err != nil {
		return err
	}
	for i, id := range fresh.IDs {
		b, err := l.load(fresh.From+uint64(i), id)
		if err != nil {
			return err
		}
		// A real chain executes the block here, and after a crash those that it has missed.
		l.log.Info("final", "height", b.Height, "id", id.String(), "bytes", len(b.Bytes), "after", time.Since(b.Made).Round(time.Millisecond), "by", by)
	}
	return nil
}

// load returns a block that the store holds, or store.ErrNoBlock.
func (l *ledger) load(height uint64, id block.ID) (*block.Block, error) {
	data, err := l.store.Block(height, id)
	if err != nil {
		return nil, err
	}
	return block.Parse(data)
}
