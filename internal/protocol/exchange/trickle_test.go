package exchange

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

// A sampler of 0.8.2 answered these with a shared signature in each step, which takes less than one agreement.
func TestATrickleOfSharesBuysFewAgreementsOfASampler(t *testing.T) {
	const perStep, steps = 8, 40
	_, peer := haveMet(t)
	stranger := keeper(3, 3)
	stranger.challenge(peer)
	share, agreed := stranger.take()[0], 0
	peer.keys.spent = ofSamplers.burst
	for range steps {
		peer.pass(step)
		for range perStep {
			if formOf(t, peer.receive(share)[0]) == "b" {
				agreed++
			}
		}
	}
	knownbug.Shows(t, "trickle-of-shares", agreed > steps/2, "one caller has bought %d agreements in %v", agreed, steps*step)
}
