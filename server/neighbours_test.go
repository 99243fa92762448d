package server

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
	"github.com/tessellate/peersample/test/bubble"
	"github.com/tessellate/peersample/test/harness"
)

func (f *fakeNode) Neighbours(ctx context.Context, request peersample.NeighboursRequest) iter.Seq2[peersample.Neighbourhood, error] {
	return func(yield func(peersample.Neighbourhood, error) bool) {
		for began := time.Now(); ; {
			select {
			case hood := <-f.hoods:
				hood.Elapsed = time.Since(began)
				if hood.Peers = hood.Peers[:min(len(hood.Peers), request.Count)]; !yield(hood, nil) {
					return
				}
			case <-ctx.Done():
				yield(peersample.Neighbourhood{}, ctx.Err())
				return
			}
		}
	}
}

// wayToNeighbours passes on the events of a stream until use returns false.
type wayToNeighbours func(count int, use func(peersample.Neighbourhood) bool)

func waysToNeighbours(t testing.TB, r *rig) map[string]wayToNeighbours {
	grpc, plain := r.grpc(t), r.httpClient(t, false)
	decode := func(m *pb.StreamNeighboursResponse) peersample.Neighbourhood {
		hood, err := apiconv.DecodeNeighbourhood(m)
		check(t, err)
		return hood
	}
	return map[string]wayToNeighbours{
		"Go": func(count int, use func(peersample.Neighbourhood) bool) {
			for hood, err := range r.client.Neighbours(t.Context(), peersample.NeighboursRequest{Count: count}) {
				if check(t, err); !use(hood) {
					return
				}
			}
		},
		"gRPC": func(count int, use func(peersample.Neighbourhood) bool) {
			ctx, cancel := context.WithCancel(t.Context())
			stream, err := grpc.StreamNeighbours(ctx, &pb.StreamNeighboursRequest{Count: int32(count)})
			check(t, err)
			defer stream.Close()
			defer cancel()
			for stream.Receive() {
				if !use(decode(stream.Msg())) {
					return
				}
			}
			t.Fatal(stream.Err())
		},
		"JSON": func(count int, use func(peersample.Neighbourhood) bool) {
			response, err := plain.Post(serviceURL+"StreamNeighbours", "application/json", strings.NewReader(fmt.Sprintf(`{"count":%d}`, count)))
			check(t, err)
			defer response.Body.Close()
			lines := bufio.NewScanner(response.Body)
			for lines.Scan() {
				m := new(pb.StreamNeighboursResponse)
				if check(t, apiconv.JSON("").Unmarshal(lines.Bytes(), m)); !use(decode(m)) {
					return
				}
			}
			t.Fatal(lines.Err())
		},
	}
}

func (r *rig) somePeers(t testing.TB) []peersample.Peer {
	round, err := r.fake.draw(peersample.Request{Count: 2 * peersample.MaxNeighbours})
	check(t, err)
	return round.Peers
}

func (r *rig) awaitNoStream(t testing.TB) {
	await(t, "the stream has given back its place", func() bool {
		open, _ := r.rooms.streams.usage()
		return open == 0
	})
}

func TestEveryInterfaceGivesEachChangeOfNeighboursAndKeepsThemInAHalt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		peers, halt := r.somePeers(t), &peersample.Refusal{Reason: peersample.ErrCutOff, Have: 3, Need: 9}
		for name, way := range waysToNeighbours(t, r) {
			script := []peersample.Neighbourhood{{}, {Peers: peers[:64]}, {Peers: peers[1:65]}, {Peers: peers[1:5], Refusal: halt}, {Peers: peers[1:5]}}
			r.fake.hoods <- script[0]
			way(peersample.MaxNeighbours, func(got peersample.Neighbourhood) bool {
				want := script[0]
				if differs := got.Since(want.Peers); differs.Added != nil || differs.Removed != nil || errors.Is(got.Refusal, peersample.ErrCutOff) != (want.Refusal != nil) {
					t.Fatalf("%s: got %+v, want %+v", name, got, want)
				}
				if script = script[1:]; len(script) > 0 {
					r.fake.hoods <- script[0]
				}
				return len(script) > 0
			})
			r.awaitNoStream(t)
		}
	})
}

func TestTheClientsChangesOfNeighboursAddUpWhateverItSkips(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		peers := r.somePeers(t)
		const count = 8
		go func() {
			for i := range len(peers) - count + 1 {
				r.fake.hoods <- peersample.Neighbourhood{Peers: peers[i:]}
			}
		}()
		held := map[peersample.ID]bool{}
		for hood, err := range r.client.Neighbours(t.Context(), peersample.NeighboursRequest{Count: count}) {
			check(t, err)
			for _, p := range hood.Removed {
				delete(held, p.ID)
			}
			for _, p := range hood.Added {
				held[p.ID] = true
			}
			if len(held) != count || !held[hood.Peers[0].ID] || !held[hood.Peers[count-1].ID] {
				t.Fatalf("the changes leave %v of %+v", held, hood)
			}
			if clear(hood.Peers); held[peers[len(peers)-1].ID] { // they belong to the caller
				break
			}
		}
	})
}

func TestTheClientRefusesForADaemonThatLetsItsNeighboursExpire(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		for _, left := range []time.Duration{-time.Second, 300 * time.Millisecond} {
			old, fresh := r.somePeers(t), r.somePeers(t)
			old[3].Age, old[3].ExpiresAt = 30*time.Second-left, time.Now().Add(left)
			r.fake.hoods <- peersample.Neighbourhood{Peers: old}
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			refused := false
			for hood, err := range r.client.Neighbours(ctx, peersample.NeighboursRequest{Count: 8}) {
				if check(t, err); refused && hood.Refusal == nil {
					break
				}
				if len(hood.Peers) != 8 || len(hood.Removed) > 0 || refused || left < 0 && hood.Refusal == nil {
					t.Fatalf("with %v left: %+v", left, hood)
				}
				if refused = errors.Is(hood.Refusal, peersample.ErrCatchingUp); refused {
					r.fake.hoods <- peersample.Neighbourhood{Peers: fresh}
				}
			}
			cancel()
			r.awaitNoStream(t)
		}
	})
}

func TestAStreamOfNeighboursSaysWhyItEnds(t *testing.T) {
	for want, end := range map[string]func(*rig, context.CancelFunc){
		"the daemon is stopping":     func(r *rig, _ context.CancelFunc) { r.stop() },
		peersample.ErrClosed.Error(): func(r *rig, _ context.CancelFunc) { r.client.Close() },
		context.Canceled.Error():     func(_ *rig, cancel context.CancelFunc) { cancel() },
	} {
		r := newRig(t)
		ctx, cancel := context.WithCancel(t.Context())
		r.fake.hoods <- peersample.Neighbourhood{}
		var last error
		for _, last = range r.client.Neighbours(ctx, peersample.NeighboursRequest{Count: 1}) {
			end(r, cancel)
		}
		if cancel(); !strings.Contains(fmt.Sprint(last), want) {
			t.Errorf("got %v, want %s", last, want)
		}
	}
}

func TestABadCountOfNeighboursIsRefused(t *testing.T) {
	plain := newRig(t).httpClient(t, false)
	for _, request := range []string{`{}`, `{"count":-1}`, `{"count":65}`} {
		if code, reply := postJSON(t, plain, "StreamNeighbours", request); code != http.StatusBadRequest || !strings.Contains(reply, "from 1 to 64") {
			t.Errorf("%s: got %d %s", request, code, reply)
		}
	}
}

// BenchmarkNeighbours times one change, from the node to the reader.
func BenchmarkNeighbours(b *testing.B) {
	r := newRig(b)
	peers := r.somePeers(b)
	for name, way := range waysToNeighbours(b, r) {
		for _, count := range []int{8, peersample.MaxNeighbours} {
			b.Run(fmt.Sprint(name, "/", count), func(b *testing.B) {
				r.fake.hoods <- peersample.Neighbourhood{Peers: peers}
				changes := 0
				way(count, func(hood peersample.Neighbourhood) bool {
					if len(hood.Peers) != count || hood.Peers[0].ID != peers[changes%2].ID {
						b.Fatalf("got %+v", hood)
					}
					if changes++; changes < b.N {
						r.fake.hoods <- peersample.Neighbourhood{Peers: peers[changes%2:]}
					}
					return changes < b.N
				})
				r.awaitNoStream(b)
			})
		}
	}
}

func TestSlotsFillForAClientThatReadsOnlyTheFirstEvent(t *testing.T) {
	t.Parallel()
	address := "unix:" + socketPath(t)
	s, err := Start(harness.NewNetwork(t).Cluster(12)[1].Node, Config{API: address})
	check(t, err)
	defer s.Close()
	c := newClient(t, address)
	harness.Await(t, time.Minute, "eight neighbours", func() bool {
		for hood, err := range c.Neighbours(t.Context(), peersample.NeighboursRequest{Count: 8}) {
			check(t, err)
			return len(hood.Peers) == 8
		}
		return false
	})
}
