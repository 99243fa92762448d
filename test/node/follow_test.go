package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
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

// Reports come at random, of peers that move, change keys and share prefixes.
func TestFollowKeepsFourPeersThroughAnyChangeAndFewMoreForLong(t *testing.T) {
	const count, enough, handover = 8, 4, 10 * time.Second
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			open, random := map[peersample.Peer]time.Time{}, rand.New(rand.NewPCG(seed, 0))
			clash := func(a, b peersample.Peer) bool {
				return a.Prefix == b.Prefix || a.ID == b.ID || a.ServiceKey == b.ServiceKey
			}
			ctx, cancel := context.WithCancel(t.Context())
			source, ended := make(scripted.Source), make(chan error)
			go func() {
				ended <- peersample.Follow(ctx, source, peersample.Follower{
					Count: count,
					Dial: func(_ context.Context, p peersample.Peer) {
						mu.Lock()
						defer mu.Unlock()
						for other := range open {
							if clash(p, other) {
								t.Errorf("seed %d: %v is dialled beside %v", seed, p, other)
							}
						}
						open[p] = time.Now()
					},
					HangUp: func(p peersample.Peer) {
						mu.Lock()
						defer mu.Unlock()
						delete(open, p)
					},
				})
			}()
			look := func() map[peersample.Peer]time.Time {
				synctest.Wait()
				mu.Lock()
				defer mu.Unlock()
				return maps.Clone(open)
			}
			named := map[peersample.Peer]time.Time{}
			var peers []peersample.Peer
			for range 40 {
				for _, p := range peers {
					named[p] = time.Now()
				}
				before, last := look(), peers
				peers = slices.DeleteFunc(slices.Clone(peers), func(peersample.Peer) bool { return random.IntN(4) > 0 })
				for size := 1 + random.IntN(count); len(peers) < size; {
					n := byte(random.IntN(24))
					key, _ := peersample.NewServiceKey([]byte{n + byte(random.IntN(8)/7)})
					at := netip.AddrFrom4([4]byte{20, n + byte(random.IntN(8)/7), 0, 1})
					p := peersample.Peer{ID: peersample.ID{n}, Addr: netip.AddrPortFrom(at, 1), Prefix: peersample.Prefix{Range: netip.PrefixFrom(at, 16)}, ServiceKey: key}
					if !slices.ContainsFunc(peers, func(other peersample.Peer) bool { return clash(p, other) }) {
						peers = append(peers, p)
					}
				}
				source <- peersample.Neighbourhood{Peers: peers}
				after, could, stayed := look(), 0, 0
				for p, since := range before {
					if after[p].Equal(since) {
						stayed++
					}
					if slices.Contains(last, p) && !slices.ContainsFunc(peers, func(other peersample.Peer) bool { return other != p && clash(p, other) }) {
						could++
					}
				}
				if stayed < min(could, enough) || len(after) > len(peers)+enough {
					t.Fatalf("seed %d: %d of %d stayed, and %d are open for %d neighbours", seed, stayed, could, len(after), len(peers))
				}
				time.Sleep(time.Duration(random.IntN(15)) * time.Second)
				after = look()
				for _, p := range peers {
					if _, dialled := after[p]; !dialled {
						t.Fatalf("seed %d: the neighbour %v is not dialled", seed, p)
					}
					delete(after, p)
				}
				for p := range after {
					if gone := time.Since(named[p]); gone >= handover {
						t.Fatalf("seed %d: %v is kept after %v", seed, p, gone)
					}
				}
			}
			cancel()
			if err := <-ended; !errors.Is(err, context.Canceled) || len(look()) > 0 {
				t.Errorf("seed %d: in the end it has %v", seed, look())
			}
		})
	}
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
