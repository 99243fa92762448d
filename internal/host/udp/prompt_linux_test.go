//go:build !portableudp

package udp

import (
	"errors"
	"net"
	"slices"
	"testing"
)

// The kernel numbers a port's sockets as they come, so each order is a case of its own.
func TestPromptPacketsKeepToTheirQueue(t *testing.T) {
	for _, separateFirst := range []bool{false, true} {
		s, at := cramped(t, "0.0.0.0:0", "127.3.0.1")
		peer, flooder := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
		separate := func() {
			if err := s.Separate(Shape{51, 1}); err != nil {
				t.Fatal(err)
			}
		}
		if separateFirst {
			separate()
		}
		expect(t, s, peer.LocalAddr())
		queue, err := s.Prompt(8, 10)
		if err != nil {
			t.Fatal(err)
		}
		if !separateFirst {
			separate()
		}

		// More prompt packets come than the common queue holds, and then some of each other kind.
		write := func(count int, data ...byte) {
			if n, err := flooder.WriteBatch(slices.Repeat([]Packet{{Remote: at, Data: data}}, count)); n != count {
				t.Fatal(err)
			}
		}
		write(1000, 1, 8)
		write(1000, 1, 10)
		write(1, 1, 7)
		write(1, 1, 11)
		write(1, 9)
		write(1, append([]byte{1, 1}, make([]byte, 49)...)...)
		s.Inspect()
		if got := drain(t, s, at)[flooder.LocalAddr()]; got != 4 {
			t.Errorf("the other queues have %d packets, want 4", got)
		}
		batch := make([]Packet, 8)
		n, err := queue.WaitBatch(batch)
		if n != len(batch) || batch[0].Data[1] != 8 || batch[0].Local != at {
			t.Fatalf("%d packets, the first %+v, error %v", n, batch[0], err)
		}

		if _, err := queue.WriteBatch([]Packet{{Remote: peer.LocalAddr(), Local: at, Data: []byte{1}}}); err != nil {
			t.Fatal(err)
		}
		if got := drain(t, peer, peer.LocalAddr()); got[at] != 1 {
			t.Errorf("a reply from %v came as %v", at, got)
		}
		ended := make(chan error)
		go func() {
			var err error
			for err == nil {
				_, err = queue.WaitBatch(batch)
			}
			ended <- err
		}()
		if err := errors.Join(queue.Close(), <-ended); !errors.Is(err, net.ErrClosed) {
			t.Error(err)
		}
	}
}
