package gossip

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
)

// beside runs a load with this package and with plain gossipsub, on the same links and options.
func (l load) beside(t *testing.T) (ours, plain deliveries) {
	if testing.Short() {
		t.Skip("under the race detector the comparisons take minutes")
	}
	ours, plain = l.run(t, joinOurs), l.run(t, joinPlain)
	t.Logf("\nours:  %v\nplain: %v", ours, plain)
	if ours.repeats > 0 {
		t.Error("some blocks came twice")
	}
	return ours, plain
}

// wantAsGood takes sorted delays. By any time as many must have come as plain gossipsub had a second before.
func wantAsGood(t *testing.T, ours, plain []time.Duration) {
	t.Helper()
	if len(ours) < len(plain) {
		t.Fatalf("%d came, and with plain gossipsub %d", len(ours), len(plain))
	}
	for i := range plain {
		if ours[i] > plain[i]+time.Second {
			t.Fatalf("delivery %d took %v, and with plain gossipsub %v", i+1, ours[i], plain[i])
		}
	}
}

func TestAsMuchComesAsWithPlainGossipsubAsSoonAndNothingTwice(t *testing.T) {
	allAtOnce := func(w *world) {
		for from := range w.topics {
			w.send(from, 0, 100, []int{200, 2048}[from%2])
		}
	}
	amidChatter := func(w *world) {
		for i := range 10 {
			w.send(i%9, 375*time.Millisecond, 1, 100e3)
			w.send(8, 375*time.Millisecond, 3, 100)
		}
	}
	twoHomes := []place{{rate: sound}, {rate: sound, neighbours: []int{0}}, {rate: sound, neighbours: []int{0}}}
	slowCheck := func(ctx context.Context, _ peer.ID, _ *pubsub.Message) bool { return wait(ctx, time.Second) }
	checking := inRow(sound, sound, sound)
	checking[1].options = []pubsub.Option{pubsub.WithValidateWorkers(1), pubsub.WithDefaultValidator(slowCheck, pubsub.WithValidatorInline(true))}
	for name, l := range map[string]load{
		"a burst from every host":             {mixed(9), nil, allAtOnce},
		"a burst from a home":                 {withHome(mixed(9), sound), nil, sends(9, 0, burst, 2048)},
		"a burst from a home's one neighbour": {twoHomes, nil, sends(0, 0, burst, 200)},
		"a burst from home to home":           {twoHomes, longQueues, sends(1, 0, burst, 200)},
		"large blocks to a thin home":         {withHome(mixed(9), 2e6), nil, amidChatter},
		"a steady flow to a thin home":        {withHome(mixed(9), 1e6), nil, sends(0, time.Second/5, 50, 16e3)},
		"a slow validator":                    {checking, nameless, sends(0, time.Second/10, burst, 16)},
	} {
		t.Run(name, func(t *testing.T) {
			ours, plain := l.beside(t)
			for i := range l.places {
				wantAsGood(t, ours.delays[i], plain.delays[i])
			}
		})
	}
}

var nameless = []pubsub.Option{pubsub.WithNoAuthor(), pubsub.WithMessageIdFn(nameOf)}

// joinAsOf081 has the settings of that release, which kept a message for 5 s and asked all who announced it.
func joinAsOf081(t *testing.T, h host.Host, neighbours []host.Host, options ...pubsub.Option) *pubsub.PubSub {
	isNeighbour := func(id peer.ID) bool {
		return slices.ContainsFunc(neighbours, func(n host.Host) bool { return n.ID() == id })
	}
	p := pubsub.DefaultGossipSubParams()
	p.D, p.Dlo, p.Dhi, p.Dscore, p.Dout = DefaultCount, DefaultCount, DefaultCount+1, 0, 0
	p.HeartbeatInterval, p.HistoryLength, p.HistoryGossip, p.GossipFactor, p.GossipRetransmission = time.Second/10, 50, 1, 1, 1
	oneWay := func(from peer.ID, rpc *pubsub.RPC) error {
		if control := rpc.GetControl(); control != nil {
			if control.Graft = nil; !isNeighbour(from) {
				control.Ihave = nil
			}
		}
		return nil
	}
	return joinPlain(t, h, neighbours, append(options, pubsub.WithGossipSubParams(p), pubsub.WithAppSpecificRpcInspector(oneWay),
		withScore(pubsub.PeerScoreParams{}, pubsub.PeerScoreThresholds{}, isNeighbour))...)
}

func TestACallerWithDefaultSettingsGetsAHundredMessagesASecond(t *testing.T) {
	const sent = 1000
	places := append(inRow(sound, sound, sound), place{rate: sound, neighbours: []int{2}, join: joinPlain})
	got := load{places, nil, func(w *world) {
		random := rand.New(rand.NewPCG(*seed, 0))
		for range sent {
			w.send(0, time.Duration(random.ExpFloat64()*float64(time.Second/100)), 1, 200)
		}
	}}.run(t, joinOurs)
	if came := len(got.delays[3]); came != sent {
		t.Errorf("%d of %d came", came, sent)
	}
}
