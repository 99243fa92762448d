package testbed

import (
	"bytes"
	"runtime"
	"sync"
	"testing"
	"time"
)

func numbered(n int) letter {
	return appendLetter(nil, &envelope{due: time.Duration(n) * dueUnit}, bytes.Repeat([]byte{byte(n)}, n%maxPacket), n%maxPacket)
}

func TestAMailboxKeepsOrderWhileBothEndsWork(t *testing.T) {
	const letters = 5000 // they fit even if none is read
	m := new(mailbox)
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for n := range letters {
			m.put(numbered(n))
		}
	})
	for n := 0; n < letters && !t.Failed(); runtime.Gosched() {
		m.receive(func(l letter) {
			if !bytes.Equal(l, numbered(n)) {
				t.Errorf("letter %d is %x", n, []byte(l))
			}
			n++
		})
	}
}

func TestAFullMailboxCountsItsLossesAndRecovers(t *testing.T) {
	m, l := new(mailbox), numbered(1000)
	fit := mailboxSize / len(l)
	for round := range uint64(2) {
		for range fit + 1 {
			m.put(l)
		}
		got := 0
		if m.drain(func(letter) { got++ }); got != fit || m.lost.Load() != round+1 {
			t.Errorf("%d letters of %d came, and %d were lost", got, fit, m.lost.Load())
		}
	}
}
