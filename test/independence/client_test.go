package independence

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

// sampleFor returns the addresses of a client's next round, and how many came too soon.
func sampleFor(t *testing.T, c *peersample.Client, request peersample.Request) (addrs []netip.AddrPort, tooSoon int) {
	round, err := c.SampleRound(request)
	if err != nil {
		t.Fatal(err)
	}
	for _, peer := range round.Peers {
		addrs = append(addrs, peer.Addr)
	}
	return addrs, round.TooSoon
}

func wantIndependent(t *testing.T, p *harness.Puppets, rounds [][]netip.AddrPort) {
	t.Helper()
	share := shareMet(rounds, len(p.Hosts))
	if t.Logf("the rounds meet %.3f of the peers of independent ones, for %d draws a second", share, p.Status().DrawsPerSecond); share < 0.98 {
		t.Error("that is over 2% fewer")
	}
}

func TestCallersThatShareAnAnonymousClientEachHaveIndependentRounds(t *testing.T) {
	harness.AmongPuppets(t, 1000, func(t *testing.T, p *harness.Puppets) {
		const each = 800
		shared, order := p.NewAnonymousClient(), rand.New(rand.NewPCG(1, 2))
		var callers [2][][]netip.AddrPort
		everyInterval(each, func() {
			for _, i := range order.Perm(len(callers)) {
				round, _ := sampleFor(t, shared, peersample.Request{Count: 20})
				callers[i] = append(callers[i], round)
			}
		})
		for _, rounds := range callers {
			wantIndependent(t, p, rounds)
		}
		if got := p.Status().Counters.UnnamedSamples; got != 2*each*20 {
			t.Errorf("the status counts %d samples without a name", got)
		}
	})
}

func TestACallerThatReportsTheRoundsThatItDropsKeepsTheRestIndependent(t *testing.T) {
	harness.AmongPuppets(t, 1000, func(t *testing.T, p *harness.Puppets) {
		client := p.NewClient()
		var used [][]netip.AddrPort
		everyInterval(800, func() {
			sampleFor(t, client, peersample.Request{Count: 20})
			round, _ := sampleFor(t, client, peersample.Request{Count: 20, Missed: 1})
			used = append(used, round)
		})
		wantIndependent(t, p, used)
	})
}

func TestRoundsSayTooSoonUntilTheDrawsHaveFollowedAJumpInDemand(t *testing.T) {
	harness.AmongPuppets(t, 1000, func(t *testing.T, p *harness.Puppets) {
		const followedWithin = 20 * time.Second
		c := p.NewClient()
		tooSoonFor := func(span time.Duration) (sum int) {
			everyInterval(int(span/peersample.DefaultInterval), func() {
				for range 4 {
					_, tooSoon := sampleFor(t, c, peersample.Request{Count: 40})
					sum += tooSoon
				}
			})
			return sum
		}
		if first, later := tooSoonFor(followedWithin), tooSoonFor(time.Minute); first == 0 || later > 0 {
			t.Errorf("%d samples came too soon in the first %v, and %d in the next minute", first, followedWithin, later)
		}
	})
}

// marginDraws a second make up for the seats that the margin for unseen freezes takes from one sampler.
const marginDraws = 2

func TestThirtyClientsEachHaveIndependentRoundsForTheDrawsOfOne(t *testing.T) {
	harness.AmongPuppets(t, 1000, func(t *testing.T, p *harness.Puppets) {
		usual, rounds := p.Status().DrawsPerSecond+marginDraws, map[*peersample.Client][][]netip.AddrPort{}
		clients := make([]*peersample.Client, 30)
		for i := range clients {
			clients[i] = p.NewClient()
		}
		everyInterval(800, func() {
			for _, c := range clients {
				round, tooSoon := sampleFor(t, c, peersample.Request{Count: 20})
				// First rounds are those of callers without a name.
				if rounds[c] = append(rounds[c], round); tooSoon > 0 && len(rounds[c]) > 1 {
					t.Fatalf("%d peers of round %d came too soon", tooSoon, len(rounds[c]))
				}
			}
		})
		for _, c := range clients {
			wantIndependent(t, p, rounds[c])
		}
		if draws := p.Status().DrawsPerSecond; draws > usual {
			t.Errorf("the node draws %d a second, for %d", draws, usual)
		}
	})
}

func TestStreamsThatFollowEachOtherCostNoMoreDrawsThanOne(t *testing.T) {
	harness.AmongPuppets(t, 1000, func(t *testing.T, p *harness.Puppets) {
		idle := p.Status().DrawsPerSecond
		everyInterval(600, func() {
			for _, err := range p.Stream(t.Context(), peersample.StreamRequest{Request: peersample.Request{Count: 20}}) {
				if err != nil {
					t.Fatal(err)
				}
				break
			}
		})
		if got := p.Status().DrawsPerSecond; idle == 0 || got > idle+marginDraws {
			t.Errorf("the node draws %d peers a second, and drew %d while idle", got, idle)
		}
	})
}
