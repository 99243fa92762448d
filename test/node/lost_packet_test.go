package node

import (
	"errors"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/test/harness"
)

// lostVotes has a tenth of the peers lose each first query, and reply to its repeat after so long in all. It counts the votes that a minute's polls lack.
func lostVotes(t *testing.T, p *harness.Puppets, replyTime time.Duration) (lost, losses int) {
	asked := map[wire.Nonce]bool{}
	p.Locked(func() {
		p.VoteLag = func(at prefix.Host, query wire.Nonce) time.Duration {
			switch {
			case at.Lo>>16%10 != 0:
				return 0
			case asked[query]:
				return replyTime - 2*harness.OneWayTo(at)
			}
			asked[query] = true
			return time.Minute
		}
	})
	next := harness.PullPolls(t, p.Polls(t.Context(), peersample.PollSchedule{PollRequest: harness.AskTwenty}))
	for range 240 {
		event, err := next()
		harness.WantNoError(t, errors.Join(err, event.Refusal))
		lost += len(event.Votes) - harness.CountVotes(event.PollResult)
	}
	p.Locked(func() { losses = len(asked) })
	return lost, losses
}

func TestOneLostPacketCostsNoVoteOfAPeerThatRepliesInHalfTheTimeout(t *testing.T) {
	harness.AmongPuppets(t, 200, func(t *testing.T, p *harness.Puppets) {
		if lost, losses := lostVotes(t, p, peersample.DefaultPollTimeout/2); lost > 0 || losses < 100 {
			t.Errorf("%d lost packets cost %d votes", losses, lost)
		}
	})
}

func TestOneLostPacketCostsTheVoteOfASlowerPeer(t *testing.T) {
	harness.AmongPuppets(t, 200, func(t *testing.T, p *harness.Puppets) {
		lost, losses := lostVotes(t, p, 400*time.Millisecond)
		knownbug.Shows(t, "lost-packet-costs-a-slow-vote", lost > 0, "%d lost packets cost %d votes", losses, lost)
	})
}
