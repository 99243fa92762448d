package spread

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/policy/netfile"
)

// heldUp returns how long a file takes to leave a node that nobody draws, up to a limit. A neighbour with
// so many addresses in its prefix has been offering junk to all 100 peers since some time before. They count so many live prefixes.
func heldUp(t *testing.T, addresses int, live float64, since, limit time.Duration) time.Duration {
	w := newWorld()
	w.giveJunk(1)
	var peers []*node
	for i := range 100 {
		peers = append(peers, w.add(t, hostIn(10+i, 0), 1))
		peers[i].Live = func() float64 { return live }
	}
	publisher := w.add(t, hostIn(2, 0), 2)
	// The neighbour is always first: it offers every 10 s, and the publisher meets every peer in the next step.
	round := func(draws int) {
		for _, peer := range peers {
			for i := range addresses {
				neighbour := hostIn(2, 1000+i)
				w.offer(neighbour, peer, peer.x.CookieFor(neighbour))
			}
			for range draws {
				publisher.draw(peer.host)
			}
		}
		w.run(10*time.Second, func() {})
	}
	for w.now < since {
		round(0)
	}
	for w.now < since+limit && !slices.ContainsFunc(peers, func(n *node) bool { return n.edition == publisher.edition }) {
		round(2)
	}
	return w.now - since
}

func TestANeighbourWithAFewAddressesCannotHoldAFileForGood(t *testing.T) {
	for _, addresses := range []int{1, 4} {
		if took := heldUp(t, addresses, manyPeers-1, 10*time.Second, time.Hour); took > offerTime {
			t.Errorf("%d addresses that have just begun hold it for %v", addresses, took)
		}
		if took := heldUp(t, addresses, manyPeers-1, 25*time.Minute, time.Hour); took > time.Minute {
			t.Errorf("%d addresses that are always at it hold it for %v", addresses, took)
		}
	}
}

func TestAmongManyPeersANeighbourWithAFewAddressesHoldsNoFile(t *testing.T) {
	for _, addresses := range []int{0, 1, 4} {
		for _, since := range []time.Duration{10 * time.Second, 5 * time.Minute, 25 * time.Minute} {
			if took := heldUp(t, addresses, 100, since, time.Hour); took > time.Minute {
				t.Errorf("%d addresses that began %v before hold it for %v", addresses, since, took)
			}
		}
	}
}

func TestANeighbourSpendsTheOfferOfAPublisherThatNobodyDraws(t *testing.T) {
	w := newWorld()
	w.giveJunk(netfile.MaxSize)
	victim, publisher, neighbour := w.add(t, hostIn(1, 0), 1), w.add(t, hostIn(2, 0), 2), hostIn(2, 1000)
	shout := func() { w.offer(neighbour, victim, victim.x.CookieFor(neighbour)) }
	w.run(time.Second, shout)
	w.run(time.Minute, func() { shout(); publisher.draw(victim.host) })
	knownbug.Shows(t, "k29-neighbour-holds-file", victim.edition != publisher.edition, "after a minute it has serial %d", victim.edition.Serial)
}
