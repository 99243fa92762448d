package snowman

import (
	"cmp"
	"context"
	"iter"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/ava-labs/avalanchego/ids"

	"github.com/tessellate/peersample"
)

// leastRetransmit is how much longer than a round trip Linux's TCP waits before it sends again.
const leastRetransmit = 200 * time.Millisecond

func nodeID(addr netip.AddrPort) (id ids.NodeID) {
	copy(id[:], addr.Addr().AsSlice())
	return id
}

// knownList is a model of a validator with an open connection to every other. Only the network takes
// time: nothing is sampled, signed or queued. A peer that is silent or dead stays on the list.
func knownList(from *host, loss float64, random *rand.Rand) asker {
	type reply struct {
		peer  ids.NodeID
		after time.Duration
	}
	others := slices.DeleteFunc(slices.Clone(from.hosts), func(h *host) bool { return h == from })
	return func(ctx context.Context, _ ids.ID) (peers []ids.NodeID, _ iter.Seq2[ids.NodeID, bool], _ error) {
		var replies []reply
		for i := range parameters.K {
			pick := i + random.IntN(len(others)-i)
			others[i], others[pick] = others[pick], others[i]
			peers = append(peers, nodeID(others[i].addr))
			replies = append(replies, reply{peers[i], replyTime(from, others[i], loss, random)})
		}
		slices.SortFunc(replies, func(a, b reply) int { return cmp.Compare(a.after, b.after) })
		began := time.Now()
		return peers, func(yield func(ids.NodeID, bool) bool) {
			for _, r := range replies {
				if !sleep(ctx, r.after-time.Since(began)) || !yield(r.peer, r.after < peersample.DefaultPollTimeout) {
					return
				}
			}
		}, nil
	}
}

// replyTime is at most the timeout of a poll.
func replyTime(from, to *host, loss float64, random *rand.Rand) time.Duration {
	if to.silent.Load() || to.dead.Load() {
		return peersample.DefaultPollTimeout
	}
	trip := 2 * from.oneWay(to)
	took := trip
	for delivered := 0; delivered < 2 && took < peersample.DefaultPollTimeout; {
		if random.Float64() < loss {
			took += trip + leastRetransmit
		} else {
			delivered++
		}
	}
	return min(took, peersample.DefaultPollTimeout)
}

// sleep reports whether ctx has lasted for so long.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
