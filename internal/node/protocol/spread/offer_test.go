package spread

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// heldUp returns how long a file takes to leave a node that nobody draws. A neighbour in its prefix makes an offer
// from each of its addresses to every peer, four times a second and just ahead of the publisher, and then gives junk.
func heldUp(t *testing.T, peerCount, addresses int, lie func(publisher *node) wire.FetchBody) time.Duration {
	w := newWorld()
	w.giveJunk(1)
	var peers []*node
	for i := range peerCount {
		peers = append(peers, w.add(t, hostIn(10+i, 0), 1))
	}
	publisher := w.add(t, hostIn(2, 0), 2)
	offer := lie(publisher)
	const published, drawsPerStep = 5 * time.Second, 5
	for w.now < 2*time.Minute && !slices.ContainsFunc(peers, func(n *node) bool { return n.rank == publisher.rank }) {
		w.run(step, func() {
			for i := range peerCount * addresses {
				peer, neighbour := peers[i%peerCount], hostIn(2, 1000+i/peerCount)
				w.send(neighbour, peer.host, wire.Packet{Kind: wire.Fetch, Flags: offer.Rank.Flags(), Cookie: peer.x.CookieFor(neighbour), Body: offer.Marshal()})
			}
			for i := 0; i < drawsPerStep && w.now >= published; i++ {
				publisher.draw(peers[publisher.x.Random.IntN(peerCount)].host)
			}
		})
	}
	return w.now - published
}

func TestANeighbourCannotHoldUpAFile(t *testing.T) {
	for name, c := range map[string]struct {
		lie   func(*node) wire.FetchBody
		limit time.Duration
	}{
		"no proof":      {func(*node) wire.FetchBody { return wire.FetchBody{Rank: highest} }, 3 * time.Second},
		"a false proof": {func(p *node) wire.FetchBody { return wire.FetchBody{Rank: highest, Proof: p.Chain.Proof()} }, 10 * time.Second},
		"the true one":  {func(p *node) wire.FetchBody { return wire.FetchBody{Rank: p.rank, Proof: p.Chain.Proof()} }, time.Minute},
	} {
		for _, peers := range []int{9, 100} {
			for _, addresses := range []int{4, 100} {
				took := heldUp(t, peers, addresses, c.lie)
				t.Logf("with %s, %d addresses hold it from %d peers for %v", name, addresses, peers, took)
				if took > c.limit {
					t.Errorf("the limit is %v", c.limit)
				}
			}
		}
	}
}

// proofless is a chain whose newest file an earlier release has signed.
type proofless struct{ Chain }

func (proofless) Proof() []byte { return nil }

func TestAFileWithoutAProofGetsPastANeighbourWithAFewAddresses(t *testing.T) {
	for _, peers := range []int{9, 100} {
		took := heldUp(t, peers, 4, func(publisher *node) wire.FetchBody {
			publisher.SetChain(proofless{publisher.Chain})
			return wire.FetchBody{Rank: highest}
		})
		if t.Logf("among %d peers it takes %v", peers, took); took > time.Minute {
			t.Fail()
		}
	}
}
