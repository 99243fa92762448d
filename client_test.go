package peersample

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"
)

// sampleFor returns the addresses of a client's next round, and how many came too soon.
func sampleFor(t *testing.T, c *Client, request Request) (addrs []netip.AddrPort, tooSoon int) {
	round, err := c.SampleRound(request)
	if err != nil {
		t.Fatal(err)
	}
	for _, peer := range round.Peers {
		addrs = append(addrs, peer.Addr)
	}
	return addrs, round.TooSoon
}

func wantIndependent(t *testing.T, p *puppets, rounds [][]netip.AddrPort) {
	t.Helper()
	share := shareMet(rounds, len(p.hosts))
	if t.Logf("the rounds meet %.3f of the peers of independent ones, for %d draws a second", share, p.Status().DrawsPerSecond); share < 0.98 {
		t.Error("that is over 2% fewer")
	}
}

func TestCallersThatShareAnAnonymousClientEachHaveIndependentRounds(t *testing.T) {
	amongPuppets(t, 1000, func(t *testing.T, p *puppets) {
		const each = 800
		shared, order := p.NewAnonymousClient(), rand.New(rand.NewPCG(1, 2))
		var callers [2][][]netip.AddrPort
		everyInterval(each, func() {
			for _, i := range order.Perm(len(callers)) {
				round, _ := sampleFor(t, shared, Request{Count: 20})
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
	amongPuppets(t, 1000, func(t *testing.T, p *puppets) {
		client := p.NewClient()
		var used [][]netip.AddrPort
		everyInterval(800, func() {
			sampleFor(t, client, Request{Count: 20})
			round, _ := sampleFor(t, client, Request{Count: 20, Missed: 1})
			used = append(used, round)
		})
		wantIndependent(t, p, used)
	})
}

func TestRoundsSayTooSoonUntilTheDrawsHaveFollowedAJumpInDemand(t *testing.T) {
	amongPuppets(t, 1000, func(t *testing.T, p *puppets) {
		const followedWithin = 20 * time.Second
		clients := []*Client{p.NewClient(), p.NewClient(), p.NewClient(), p.NewClient()}
		tooSoonFor := func(span time.Duration) (sum int) {
			everyInterval(int(span/DefaultInterval), func() {
				for _, c := range clients {
					_, tooSoon := sampleFor(t, c, Request{Count: 20})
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

func TestStreamsThatFollowEachOtherCostNoMoreDrawsThanOne(t *testing.T) {
	amongPuppets(t, 1000, func(t *testing.T, p *puppets) {
		idle := p.Status().DrawsPerSecond
		everyInterval(600, func() {
			for _, err := range p.Stream(t.Context(), StreamRequest{Request: Request{Count: 20}}) {
				if err != nil {
					t.Fatal(err)
				}
				break
			}
		})
		if got := p.Status().DrawsPerSecond; idle == 0 || got > idle {
			t.Errorf("the node draws %d peers a second, and drew %d while idle", got, idle)
		}
	})
}
