package spread

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/policy/netfile"
)

func TestANeighbourSpendsTheOfferOfAPublisherThatNobodyDraws(t *testing.T) {
	w := newWorld()
	w.giveJunk(netfile.MaxSize)
	victim, publisher, neighbour := w.add(t, hostIn(1, 0), 1), w.add(t, hostIn(2, 0), 2), hostIn(2, 1000)
	shout := func() { w.offer(neighbour, victim, victim.x.CookieFor(neighbour)) }
	w.run(time.Second, shout)
	w.run(time.Minute, func() { shout(); publisher.draw(victim.host) })
	knownbug.Shows(t, "k29-neighbour-holds-file", victim.edition != publisher.edition, "after a minute it has serial %d", victim.edition.Serial)
}
