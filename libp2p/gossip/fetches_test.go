package gossip

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
)

// One copy of each block takes two fifths of the link, and 0.4 s.
func TestAHostThatIsNobodysNeighbourKeepsUpOnAThinLink(t *testing.T) {
	eight := []int{1, 2, 3, 4, 5, 6, 7, 8}
	places := slices.Concat([]place{{rate: sound, neighbours: eight}}, slices.Repeat([]place{{rate: sound}}, len(eight)), []place{{rate: 1e6, neighbours: eight}})
	delays := load{places, nil, func(w *world) {
		for range 30 {
			w.send(0, time.Second/10, 1, 50e3)
			w.send(0, time.Second/10, 9, 16)
		}
	}}.run(t, joinOurs).delays[len(places)-1]
	if oldest := slices.Max(delays); len(delays) != 300 || oldest > 1500*time.Millisecond {
		t.Errorf("%d came, one after %v", len(delays), oldest)
	}
}

// Its own blocks are a minute of its link, and its neighbour keeps a message for half of that.
func TestAHostsRequestsDoNotWaitForItsOwnBlocks(t *testing.T) {
	const sent = 100
	for _, options := range [][]pubsub.Option{nil, longQueues} {
		got := load{inRow(100e3, sound), options, func(w *world) {
			w.send(0, 0, 45, 16e3)
			w.send(1, time.Second/2, sent, 200)
		}}.run(t, joinOurs)
		if came := len(got.delays[0]); came != sent {
			t.Errorf("%d of %d came", came, sent)
		}
	}
}

// joinTeaser announces each message at once, and sends none.
func joinTeaser(t *testing.T, h host.Host, neighbours []host.Host, options ...pubsub.Option) *pubsub.PubSub {
	p := pubsub.DefaultGossipSubParams()
	p.D, p.Dlo, p.Dhi, p.Dscore, p.Dout = 0, 0, 0, 0, 0
	p.HeartbeatInterval, p.HistoryGossip, p.GossipFactor, p.GossipRetransmission = heartbeat/5, 5, 1, 0
	return joinPlain(t, h, neighbours, append(options, pubsub.WithGossipSubParams(p))...)
}

// The teasers have each message from its author, and the last host's three honest neighbours have it later, by lead.
func TestWhoeverAnnouncesAndSendsNothingCostsOneTurnAsANeighbourAndNoneAsACaller(t *testing.T) {
	const sent, last, lead = 20, 8, 500 * time.Millisecond
	slowest := func(teasers ...int) time.Duration {
		places := slices.Repeat([]place{{rate: sound}}, last+1)
		places[0].neighbours, places[1].neighbours, places[last].neighbours = []int{1}, []int{2, 3, 4}, append(teasers, 2, 3, 4)
		places[1].options = []pubsub.Option{pubsub.WithDefaultValidator(func(ctx context.Context, _ peer.ID, _ *pubsub.Message) bool { return wait(ctx, lead) })}
		for i := 5; i < last; i++ {
			places[i] = place{rate: sound, neighbours: []int{0, last}, join: joinTeaser}
		}
		delays := load{places, nil, sends(0, 1010*time.Millisecond, sent, 200)}.run(t, joinOurs).delays[last]
		if len(delays) != sent {
			t.Fatalf("%d of %d came beside %d teasers", len(delays), sent, len(teasers))
		}
		return slices.Max(delays) - lead
	}
	callers, one, two := slowest(), slowest(5), slowest(5, 6)
	if turn := shortTurn + heartbeat; callers >= shortTurn || one <= callers || one > callers+turn || two > callers+2*turn {
		t.Errorf("the slowest took %v beside callers, %v beside one such neighbour, and %v beside two", callers, one, two)
	}
}

func TestFetchesAreBoundedAndEnd(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		f, ids := newFetches(), []string{strings.Repeat("x", maxID+1)}
		for i := range maxFetches + 5 {
			ids = append(ids, strconv.Itoa(i))
		}
		f.begin("first", []*pb.ControlIWant{{MessageIDs: ids}})
		for range 3 {
			announced := &pb.ControlIHave{MessageIDs: slices.Clone(ids)}
			if f.holdBack("second", []*pb.ControlIHave{announced}); len(announced.GetMessageIDs()) != 6 {
				t.Fatalf("%d announcements are left, and six messages have no fetch", len(announced.GetMessageIDs()))
			}
		}
		for turn, want := range [][2]int{{0, maxFetches}, {maxFetches, 0}, {0, 0}} {
			time.Sleep(shortTurn)
			if due := f.due(DefaultCount); [2]int{len(due["first"]), len(due["second"])} != want {
				t.Errorf("turn %d asks the first for %d and the second for %d", turn+1, len(due["first"]), len(due["second"]))
			}
		}
	})
}
