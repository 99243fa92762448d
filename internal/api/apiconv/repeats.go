package apiconv

import (
	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// A round that is larger than the view goes through its distinct peers again and
// again, in order. A client that knows this need not be sent the repeats.

// AsAsked returns a round without its repeats, if the request says so.
func AsAsked(round peersample.Round, request *pb.SampleRequest) peersample.Round {
	if request.GetOmitRepeats() {
		round.Peers = round.Peers[:round.Distinct]
	}
	return round
}

// RestoreRepeats is the inverse of AsAsked.
func RestoreRepeats(round peersample.Round, count int) peersample.Round {
	if round.Distinct == 0 || len(round.Peers) != round.Distinct || round.Distinct >= count {
		return round
	}
	peers := make([]peersample.Peer, count)
	for filled := 0; filled < count; {
		filled += copy(peers[filled:], round.Peers)
	}
	round.Peers = peers
	return round
}
