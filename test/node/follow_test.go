package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
	"github.com/tessellate/peersample/test/scripted"
)

func TestFollowDialsAndHangsUpInOrderAndKeepsTheLastNeighboursInTrouble(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			mu    sync.Mutex
			calls []string
			logs  harness.LogBuffer
		)
		note := func(what string, p peersample.Peer) {
			mu.Lock()
			defer mu.Unlock()
			calls = append(calls, fmt.Sprint(what, p.ServicePort))
		}
		want := func(wanted ...string) {
			t.Helper()
			time.Sleep(time.Minute)
			mu.Lock()
			defer mu.Unlock()
			if !slices.Equal(calls, wanted) {
				t.Fatalf("got %q, want %q", calls, wanted)
			}
			calls = nil
		}
		on := func(ports ...uint16) (hood peersample.Neighbourhood) {
			for _, port := range ports {
				hood.Peers = append(hood.Peers, peersample.Peer{ServicePort: port})
			}
			return hood
		}
		ctx, cancel := context.WithCancel(t.Context())
		source, ended := make(scripted.Source), make(chan error)
		go func() {
			ended <- peersample.Follow(ctx, source, peersample.Follower{
				Count: 2, Logger: slog.New(slog.NewTextHandler(&logs, nil)),
				Dial: func(term context.Context, p peersample.Peer) {
					if note("dial ", p); p.ServicePort == 1 { // the others return at once
						<-term.Done()
						time.Sleep(time.Second)
						note("stop ", p)
					}
				},
				HangUp: func(p peersample.Peer) { note("hang up ", p) },
			})
		}()
		source <- peersample.Neighbourhood{Refusal: peersample.ErrCatchingUp}
		source <- os.ErrNotExist
		source <- on(1)
		want("dial 1")
		source <- on(1, 2)
		want("dial 2")
		for _, trouble := range []any{io.ErrUnexpectedEOF, io.ErrUnexpectedEOF, peersample.Neighbourhood{Refusal: peersample.ErrCatchingUp}, on(), on(2, 1)} {
			source <- trouble
			want()
		}
		source <- on(2, 3)
		want("stop 1", "hang up 1", "dial 3")
		source <- on(3)
		want("hang up 2")
		if cancel(); !errors.Is(<-ended, context.Canceled) || !slices.Equal(calls, []string{"hang up 3"}) || strings.Count(logs.String(), "no bound") != 2 {
			t.Errorf("it ended after %q, and logged %s", calls, logs.String())
		}
	})
}

func TestFollowEndsWithItsNode(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		n := m.Cluster(12)[1]
		var dials, hangUps atomic.Int64
		time.AfterFunc(20*time.Second, func() { harness.CloseNode(t, n.Node) })
		err := peersample.Follow(t.Context(), n, peersample.Follower{
			Count: 8, Dial: func(context.Context, peersample.Peer) { dials.Add(1) }, HangUp: func(peersample.Peer) { hangUps.Add(1) },
		})
		if !errors.Is(err, peersample.ErrClosed) || dials.Load() < 8 || hangUps.Load() != dials.Load() {
			t.Errorf("%v, after %d dials and %d hang-ups", err, dials.Load(), hangUps.Load())
		}
	})
}

func TestFollowRefusesABadFollower(t *testing.T) {
	for _, f := range []peersample.Follower{{Count: 8}, {Dial: func(context.Context, peersample.Peer) {}}} {
		if err := peersample.Follow(t.Context(), nil, f); !errors.Is(err, peersample.ErrInvalidRequest) {
			t.Errorf("%+v: got %v", f, err)
		}
	}
}
