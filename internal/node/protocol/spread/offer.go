package spread

import (
	"math/rand/v2"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// offers rations the work that callers can cause by saying that they have a newer file.
// It does not look at their addresses, so a publisher's neighbours can use up nothing of hers.
type offers struct {
	// checks admits a proof to be checked. The others admit an offer to be followed.
	checks, proven, unproven lottery
	// exists is the rank that was last proven. An offer of it needs no check, so repeats can't crowd one out twice.
	exists wire.Rank
}

func newOffers() offers {
	const freeChecks = 50
	return offers{
		checks: lottery{period: time.Second, free: freeChecks},
		// Anyone who has seen a proof can repeat it, and then withhold the file.
		proven: lottery{period: time.Second, free: 2},
		// A merged file has no proof, nor has one that an earlier release signed.
		unproven: lottery{period: 10 * time.Second, free: 1},
	}
}

func (s *Spreader) onOffer(caller prefix.Host, theirs wire.Rank, proof []byte) {
	now, lots := s.x.Now(), &s.offers.unproven
	if theirs == s.offers.exists || len(proof) > 0 && s.offers.checks.admits(now, s.x.Random) && s.Chain.Proves(theirs, proof) {
		s.offers.exists, lots = theirs, &s.offers.proven
	}
	if lots.admits(now, s.x.Random) {
		s.newTransfer(exchange.Contact{Host: caller}).askAfter(s.rank)
	}
}

// lottery admits the nth comer of each period with a chance of free in n. The work grows only with the logarithm
// of a flood. And unlike with a token bucket, whoever comes first can't shut the others out.
type lottery struct {
	period, ends time.Duration
	free, comers int
}

func (l *lottery) admits(now time.Duration, random *rand.Rand) bool {
	if now >= l.ends {
		l.ends, l.comers = now+l.period, 0
	}
	l.comers++
	return random.IntN(l.comers) < l.free
}
