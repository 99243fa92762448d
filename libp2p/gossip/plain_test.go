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

// The first host's link is overloaded for minutes. QUIC then starves and resets its streams at random, so what crosses
// it differs between two runs of plain gossipsub by a third, and by a minute. Only the other hosts can be compared closely.
func TestAnOverloadedHostCostsOthersNothingAndBringsNoBlockBack(t *testing.T) {
	old := withFirstOn(100e3, withHome(mixed(9), sound))
	old[0].join = joinAsOf081
	for name, places := range map[string][]place{"of this release": withFirstOn(100e3, withHome(mixed(9), sound)), "of 0.8.1": old} {
		t.Run(name, func(t *testing.T) {
			ours, plain := load{places, nil, sends(1, time.Second, 90, 8000)}.beside(t)
			for i := 1; i < len(places); i++ {
				wantAsGood(t, ours.delays[i], plain.delays[i])
			}
			wantAboutAsMany(t, ours.delays[0], plain.delays[0])
		})
	}
}

func wantAboutAsMany(t *testing.T, ours, plain []time.Duration) {
	t.Helper()
	if 2*len(ours) < len(plain) {
		t.Errorf("%d came, and with plain gossipsub %d", len(ours), len(plain))
	}
}

// With its default settings, gossipsub forgets a message after two minutes, and takes a later copy for a new one.
func TestBlocksThatAreMinutesLateComeOnlyOnce(t *testing.T) {
	shortcut := inRow(sound, 640e3, 320e3, 160e3, 80e3, 40e3, sound)
	shortcut[0].neighbours = []int{1, 6}
	for name, l := range map[string]load{
		"from a slow author":      {withFirstOn(100e3, mixed(9)), nil, sends(0, 6*time.Second, 30, 25e3)},
		"that name no author":     {withFirstOn(100e3, mixed(9)), nameless, sends(0, 2*time.Second, 25, 25e3)},
		"along ever slower hosts": {shortcut, nameless, sends(0, 300*time.Millisecond, 150, 50e3)},
	} {
		t.Run(name, func(t *testing.T) {
			ours, plain := l.beside(t)
			wantAboutAsMany(t, ours.all(), plain.all())
		})
	}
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
