// Package finality decides which blocks are final. It reads no clock, and does no I/O but through a Disk.
//
// Polls choose a block, but a fair sample is not a quorum: each side of a split can have one. So a
// block is final only with a certificate from over two thirds of the signers that the genesis file
// names. While fewer than a third of each list of signers are faulty, no two validators finalise
// different blocks, whatever the network and the sampler do. rule.go has the argument.
package finality

import (
	"crypto/ed25519"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessellate/peersample/examples/chain/block"
)

// Ledger is one validator's chain. It is safe for concurrent use. After an error the validator must stop.
type Ledger struct {
	key     ed25519.PrivateKey
	disk    Disk
	app     Application
	genesis Genesis
	// handover is the payload that HandOver has made.
	handover       []byte
	handoverSerial uint32

	// changing lets one change at a time work on a copy of shown.
	changing sync.Mutex
	// shown is all that peers are answered from. It is replaced only after the sync has returned, so
	// they never wait for the disk, and never see a vote that a power cut could take back.
	shown atomic.Pointer[stand]
}

// Open carries on from what a disk holds. It first gives the application the final blocks that it lacks.
//
// The key must be kept with that disk and lost with it, since a signer that forgets its votes is faulty.
func Open(g Genesis, key ed25519.PrivateKey, disk Disk, app Application) (*Ledger, error) {
	l := &Ledger{key: key, disk: disk, app: app, genesis: g}
	last := disk.Final()
	s, ok := newStand(g.base, g.first, key), last.Height <= g.base.Height
	if saved := disk.Stand(g.Hash()); saved != nil {
		s, ok = restore(saved, g.Hash(), last, key)
	}
	if !ok {
		return nil, fmt.Errorf("the store's block %d did not become final under this genesis file: give the chain's own file, which for a store from before certificates names the highest final block as its base", last.Height)
	}
	if last.Height <= g.base.Height {
		if err := l.descend(s, g.base); err != nil {
			return nil, err
		}
	}
	l.shown.Store(s)
	return l, l.execute()
}

// update makes a change, saves what must be saved, and only then shows it.
func (l *Ledger) update(change func(*stand) error) error {
	l.changing.Lock()
	defer l.changing.Unlock()
	before := l.shown.Load()
	s := new(*before)
	if err := change(s); err != nil {
		return err
	}
	if s.final != nil {
		return l.finalise(s)
	}
	if s.own != before.own {
		if err := l.disk.Save(s.saved()); err != nil {
			return err
		}
		s.sign(l.key)
	}
	l.shown.Store(s)
	if before.lacksBase() && !s.lacksBase() {
		return l.execute()
	}
	return nil
}

func (l *Ledger) finalise(s *stand) error {
	next := newStand(s.final.Ref, s.list.after(s.final.Payload()), l.key)
	change := next.saved()
	change.Block, change.Certificate, change.Final = s.final, s.certificate.append(nil), s.height
	if err := l.disk.Save(change); err != nil {
		return err
	}
	l.shown.Store(next)
	return l.execute()
}

// Propose makes a block the validator's candidate and returns it, unless it has one already.
func (l *Ledger) Propose(now time.Time, payload []byte) (made *block.Block, err error) {
	err = l.update(func(s *stand) error {
		made, err = l.propose(s, now, payload)
		return err
	})
	return made, err
}

func (l *Ledger) propose(s *stand, now time.Time, payload []byte) (*block.Block, error) {
	if s.candidate != none || s.lacksBase() {
		return nil, nil
	}
	if l.handsOver(s) {
		payload = l.handover
	}
	b, err := block.Make(l.key, s.parent, s.height, now, payload)
	if err == nil {
		s.take(b, signed{})
	}
	return b, err
}

// Height is that of the next block to become final.
func (l *Ledger) Height() uint64 { return l.shown.Load().height }

// Awaits says what that block waits for.
func (l *Ledger) Awaits() string {
	s := l.shown.Load()
	if s.lacksBase() {
		return fmt.Sprintf("a peer that holds block %d, which leads up to the genesis file's base", s.missing.Height)
	}
	if s.candidate == none {
		return "somebody to make a block, and to send it from an open TCP port"
	}
	steps := s.steps()
	return fmt.Sprintf("%d signers to agree; their steps, in the order of their list, are %d, and one whose step stays low is not being heard", needed(s.signers), steps[:s.signers])
}
