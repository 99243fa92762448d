package server

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/fresh"
	"github.com/tessellate/peersample/test/bubble"
)

// carry passes on what it reads, each part after the delay of the moment.
func carry(to, from net.Conn, delay *atomic.Int64) {
	type part struct {
		data []byte
		at   time.Time
	}
	parts := make(chan part, 1024)
	go func() {
		defer to.Close()
		for p := range parts {
			time.Sleep(time.Until(p.at))
			_, _ = to.Write(p.data) // the other way finds any failure
		}
	}()
	defer close(parts)
	for buffer := make([]byte, 64<<10); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		parts <- part{bytes.Clone(buffer[:n]), time.Now().Add(time.Duration(delay.Load()))}
	}
}

// farAway returns an address that is a round trip from the daemon, and a way to change that.
func (r *rig) farAway(t *testing.T, network string, trip time.Duration) (address string, move func(time.Duration)) {
	listener, err := bubble.Listen(network, map[string]string{"unix": socketPath(t), "tcp": "127.0.0.1:0"}[network])
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	var delay atomic.Int64
	move = func(trip time.Duration) { delay.Store(int64(trip / 2)) }
	move(trip)
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := bubble.Dial("unix", r.path); err == nil {
				go carry(near, far, &delay)
				go carry(far, near, &delay)
			}
		}
	}()
	return network + ":" + listener.Addr().String(), move
}

// unbroken reads numbers until so many in a row have no gap. A busy machine can cause a gap, and so put that off.
func unbroken(t *testing.T, wanted int, read func(ctx context.Context, got func(number uint64) (more bool))) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var last uint64
	inRow := 0
	read(ctx, func(number uint64) bool {
		if number != last+1 {
			inRow = 0
		}
		last, inRow = number, inRow+1
		return inRow < wanted
	})
	if inRow < wanted {
		t.Errorf("up to number %d, no %d came in a row", last, wanted)
	}
}

func TestPromptReaderOfAFarDaemonLosesNoRound(t *testing.T) {
	for _, network := range []string{"unix", "tcp"} {
		bubble.Run(t, network, func(t *testing.T) {
			address, _ := newRig(t).farAway(t, network, 200*time.Millisecond)
			request := peersample.StreamRequest{Request: twenty, Interval: peersample.MinInterval, Ahead: peersample.MaxAhead}
			wanted := uint64(1)
			for event, err := range newClient(t, address).Stream(t.Context(), request) {
				if check(t, err); event.Number != wanted {
					t.Fatalf("round %d came in place of %d", event.Number, wanted)
				}
				if wanted++; wanted > 100 {
					break
				}
			}
		})
	}
}

func TestFarReadersThatDoNotLookAheadKeepUp(t *testing.T) {
	const interval, trip, wanted = 50 * time.Millisecond, 300 * time.Millisecond, 16
	request := peersample.StreamRequest{Request: twenty, Interval: interval}
	bubble.Run(t, "WhenDue", func(t *testing.T) {
		address, _ := newRig(t).farAway(t, "tcp", trip)
		unbroken(t, wanted, func(ctx context.Context, got func(uint64) bool) {
			for event, err := range peersample.WhenDue(ctx, newClient(t, address), request, nil) {
				if err != nil || !got(event.Number) {
					return
				}
			}
		})
	})
	bubble.Run(t, "Stream, whose daemon moves away", func(t *testing.T) {
		address, move := newRig(t).farAway(t, "unix", 0)
		unbroken(t, wanted, func(ctx context.Context, got func(uint64) bool) {
			for event, err := range newClient(t, address).Stream(ctx, request) {
				if move(trip); err != nil || !got(event.Number) {
					return
				}
			}
		})
	})
	bubble.Run(t, "Polls", func(t *testing.T) {
		address, _ := newRig(t).farAway(t, "tcp", trip)
		unbroken(t, wanted, func(ctx context.Context, got func(uint64) bool) {
			for event, err := range newClient(t, address).Polls(ctx, peersample.PollSchedule{PollRequest: asking(1, ""), Interval: interval}) {
				if err != nil || !got(event.Number) {
					return
				}
			}
		})
	})
}

func TestRoundsComeAgainSoonAfterTheLinkHasGrownLonger(t *testing.T) {
	for _, ahead := range []time.Duration{0, 200 * time.Millisecond} {
		bubble.Run(t, ahead.String(), func(t *testing.T) {
			address, move := newRig(t).farAway(t, "tcp", 100*time.Millisecond)
			request := peersample.StreamRequest{Request: twenty, Interval: 100 * time.Millisecond, Ahead: ahead}
			unbroken(t, 16, func(ctx context.Context, got func(uint64) bool) {
				for event, err := range peersample.WhenDue(ctx, newClient(t, address), request, nil) {
					if move(1200 * time.Millisecond); err != nil || !got(event.Number) {
						return
					}
				}
			})
		})
	}
}

func TestFarReaderThatStallsReportsWhatWasOnItsWay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, told := newHeedingRig(t)
		address, _ := r.farAway(t, "tcp", 100*time.Millisecond)
		for event, err := range newClient(t, address).Stream(t.Context(), peersample.StreamRequest{Request: twenty, Interval: peersample.MinInterval}) {
			if check(t, err); told.missed.Load() > 0 {
				return
			}
			if event.Number > 50 {
				time.Sleep(fresh.Grace + 300*time.Millisecond)
			}
			if event.Number > 2000 {
				t.Fatal("no round was reported")
			}
		}
	})
}

// The opening of the stream and a result's own way here take more than its second of grace.
func TestPollsOfAFarDaemonDoNotExpireOnTheirWay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		address, _ := newRig(t).farAway(t, "tcp", 550*time.Millisecond)
		schedule := peersample.PollSchedule{PollRequest: asking(1, "")}
		schedule.Timeout = 10 * time.Millisecond
		unbroken(t, 4, func(ctx context.Context, got func(uint64) bool) {
			for event, err := range newClient(t, address).Polls(ctx, schedule) {
				if err != nil || event.Votes != nil && !got(event.Number) {
					return
				}
			}
		})
	})
}
