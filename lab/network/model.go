package network

import (
	"slices"
	"time"
)

// Effect says what a Window does to packets between honest nodes.
type Effect uint8

// The effects. "Picked" nodes are those whose Link.Faults has the window's bit.
const (
	Split   Effect = iota + 1 // nothing passes between the picked and the rest
	OneWay                    // nothing passes from the picked to the rest
	Isolate                   // nothing passes to or from the picked
	Lossy                     // packets to or from the picked are lost with chance Loss
	Slow                      // packets to or from the picked take Delay longer
	Hide                      // nothing passes between the picked and the rest in the first Hidden places
)

// Window is one stretch of a network fault: from From up to, not including, To.
type Window struct {
	Effect   Effect
	From, To time.Duration
	Bit      uint32 // the fault's bit in Link.Faults
	Loss     float64
	Delay    time.Duration
	Hidden   uint8
	// Outside marks a fault that the operator causes on real hosts.
	Outside bool
}

// Cuts reports whether the window separates nodes. Its ends are a trace's
// "split" and "heal".
func (w *Window) Cuts() bool { return w.Effect != Lossy && w.Effect != Slow }

// Picks reports whether the window's fault picked the node with this link.
func (w *Window) Picks(l Link) bool { return l.Faults&w.Bit != 0 }

// Blocks reports whether the window, while open, stops every packet from one
// honest node to another.
func (w *Window) Blocks(from, to Link) bool {
	switch a, b := w.Picks(from), w.Picks(to); w.Effect {
	case Split:
		return a != b
	case OneWay:
		return a && !b
	case Isolate:
		return a || b
	case Hide:
		return a && !b && to.Place < w.Hidden || b && !a && from.Place < w.Hidden
	default:
		return false
	}
}

// Model decides each packet's fate. It is plain data that never changes, so it
// is safe for concurrent use and can be encoded. The zero Model has no faults.
type Model struct {
	// Windows is sorted by From.
	Windows []Window
}

// Emulated returns the model without the faults that the operator causes.
func (m *Model) Emulated() Model {
	return Model{slices.DeleteFunc(slices.Clone(m.Windows), func(w Window) bool { return w.Outside })}
}

// Fate returns how long a packet sent now takes, and whether it arrives at
// all. The caller supplies 64 fresh random bits. The delay is at least MinDelay.
func (m *Model) Fate(now time.Duration, from, to Link, random uint64) (delay time.Duration, delivered bool) {
	delay = from.Delay() + to.Delay()
	if from.Attacker() || to.Attacker() {
		return delay, true
	}
	loss := uint64(max(from.Loss, to.Loss))
	if picked := from.Faults | to.Faults; picked != 0 {
		for i := range m.Windows {
			w := &m.Windows[i]
			if w.From > now {
				break
			}
			if now >= w.To || picked&w.Bit == 0 {
				continue
			}
			if w.Blocks(from, to) {
				return delay, false
			}
			loss = max(loss, uint64(w.Loss*lossScale))
			delay += w.Delay
		}
	}
	return delay, random%lossScale >= loss
}

// Connected reports whether packets can pass both ways between two nodes now.
func (m *Model) Connected(now time.Duration, a, b Link) bool {
	if a.Attacker() || b.Attacker() {
		return true
	}
	for i := range m.Windows {
		if w := &m.Windows[i]; w.From <= now && now < w.To && (w.Blocks(a, b) || w.Blocks(b, a)) {
			return false
		}
	}
	return true
}
