package gossip

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
)

func TestABurstThatComesFasterThanItIsValidatedArrivesWhole(t *testing.T) {
	for _, takes := range []time.Duration{time.Millisecond, 20 * time.Millisecond} {
		check := func(ctx context.Context, _ peer.ID, _ *pubsub.Message) bool { return wait(ctx, takes) }
		checking := []pubsub.Option{pubsub.WithValidateWorkers(1), pubsub.WithDefaultValidator(check, pubsub.WithValidatorInline(true))}
		for name, places := range map[string][]place{
			"pushed":  {{rate: sound, neighbours: []int{1}}, {rate: sound, options: checking}},
			"fetched": {{rate: sound}, {rate: sound, neighbours: []int{0}, options: checking}},
		} {
			for _, options := range [][]pubsub.Option{nil, nameless} {
				const sent = 400
				if got := (load{places, options, sends(0, 0, sent, 200)}).run(t, joinOurs); len(got.all()) != sent || got.repeats > 0 {
					t.Errorf("%s, with a check of %v: of %d, %v", name, takes, sent, got)
				}
			}
		}
	}
}

func TestABurstThatAwaitsValidationOutlastsItsSendersConnection(t *testing.T) {
	for _, returns := range []bool{false, true} {
		inBubble(t, func(t *testing.T) {
			internet := newInternet(t)
			author, reader := newHost(t, internet, 0, 0), &member{Host: newHost(t, internet, 1, 0)}
			check := func(ctx context.Context, _ peer.ID, _ *pubsub.Message) bool { return wait(ctx, 40*time.Millisecond) }
			_, blocks := subscribe(t, joinOurs(t, reader.Host, nil, pubsub.WithValidateWorkers(1), pubsub.WithDefaultValidator(check, pubsub.WithValidatorInline(true))), topic)
			go reader.read(t.Context(), blocks)
			from, _ := subscribe(t, joinOurs(t, author, []host.Host{reader}), topic)
			settle()
			for range burst {
				must(t, from.Publish(t.Context(), make([]byte, 8)))
			}
			if time.Sleep(time.Second); returns {
				must(t, author.Network().ClosePeer(reader.ID()))
			} else {
				must(t, author.Close())
			}
			time.Sleep(keepTime)
			reader.mu.Lock()
			defer reader.mu.Unlock()
			if len(reader.delays) != burst || returns && len(from.ListPeers()) != 1 {
				t.Errorf("returns %t: %d came, and the author has the peers %v", returns, len(reader.delays), from.ListPeers())
			}
		})
	}
}

func TestTheOverflowIsBoundedAndForgetsWhoeverStalls(t *testing.T) {
	for size, holds := range map[int]int{1: maxOverflow, 1<<20 - 100: maxOverflowBytes >> 20} {
		inBubble(t, func(t *testing.T) {
			o, m := newOverflow(func(peer.ID) {}), &pb.Message{Data: make([]byte, size)}
			for _, c := range []struct {
				wait time.Duration
				want int
			}{{keepTime, 0}, {0, holds}, {keepTime / 2, holds}} {
				for i := range 2 * maxOverflow {
					if o.add("sender", m); i%2 == 0 {
						o.admitOne()
					}
				}
				time.Sleep(c.wait)
				o.forgetOld()
				for range maxOverflow {
					o.admitOne()
				}
				if got := len(o.take("sender")); got != c.want {
					t.Errorf("after %v it has %d of %d bytes", c.wait, got, size)
				}
				o.take("another")
			}
		})
	}
}

// framesOf returns the whole RPCs at the start of a stream, but for blank ones.
func framesOf(stream io.Reader) (frames [][]byte) {
	for buffered := bufio.NewReader(stream); ; {
		size, err := binary.ReadUvarint(buffered)
		if err != nil || size > 1<<16 {
			return frames
		}
		frame := make([]byte, size)
		if _, err := io.ReadFull(buffered, frame); err != nil {
			return frames
		}
		if !bytes.Equal(frame, blank[1:]) {
			frames = append(frames, frame)
		}
	}
}

func FuzzNudgesChangeNoRPCOfAStream(f *testing.F) {
	f.Add([]byte("\x03one\x00\x03two\x05cut"), uint8(3))
	f.Add(append([]byte{0x80, 1}, make([]byte, 130)...), uint8(100))
	f.Fuzz(func(t *testing.T, stream []byte, nudges uint8) {
		nudged := make(chan struct{}, nudges)
		for range nudges {
			nudged <- struct{}{}
		}
		got, want := framesOf(&incoming{Reader: iotest.HalfReader(bytes.NewReader(stream)), nudged: nudged}), framesOf(bytes.NewReader(stream))
		if !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("%q became %q", want, got)
		}
	})
}
