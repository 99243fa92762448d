package testbed

import "sync/atomic"

const (
	// mailboxSize is that of a socket's buffer. Only the pages that a burst has reached take memory.
	mailboxSize = 4 << 20
	// mailBatch is how many bytes are read at a time, so that a flood passes through little memory.
	mailBatch = 32 << 10
)

// mailbox carries letters from one process of a host to another, in shared memory and
// with no system call. Either may be killed at any time. It is no ring: whenever it is
// empty it starts again from its first byte, and so stays within a few warm pages.
type mailbox struct {
	// span is where the unread letters begin, above where they end.
	span atomic.Uint64
	// lost counts the letters that found no room.
	lost    atomic.Uint64
	letters [mailboxSize]byte
}

func (m *mailbox) put(l letter) {
	for {
		span := m.span.Load()
		if copy(m.letters[uint32(span):], l) < len(l) {
			m.lost.Add(1)
			return
		}
		if m.span.CompareAndSwap(span, span+uint64(len(l))) {
			return
		}
	}
}

// receive passes one batch of letters to use, and reports whether more are waiting.
func (m *mailbox) receive(use func(letter)) (more bool) {
	span := m.span.Load()
	if span == 0 {
		return false
	}
	next, end := uint32(span>>32), uint32(span)
	for stop := min(end, next+mailBatch); next < stop; {
		l, _ := cutLetter(m.letters[next:end])
		use(l)
		next += uint32(len(l))
	}
	for ; ; span = m.span.Load() {
		var left uint64
		if end = uint32(span); next < end {
			left = uint64(next)<<32 | uint64(end)
		}
		if m.span.CompareAndSwap(span, left) {
			return left != 0
		}
	}
}

// drain passes on the letters that are waiting. It stops after a mailbox's worth, however fast they come.
func (m *mailbox) drain(use func(letter)) {
	for batch := 0; batch < mailboxSize/mailBatch && m.receive(use); batch++ {
	}
}

// discard is the reader's way to forget what came before it.
func (m *mailbox) discard() { m.span.Store(0) }
