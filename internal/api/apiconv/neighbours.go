package apiconv

import (
	"errors"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// EncodeNeighbourhood returns the message for a node's neighbours.
func EncodeNeighbourhood(hood peersample.Neighbourhood) *pb.StreamNeighboursResponse {
	refusal, _ := errors.AsType[*peersample.Refusal](hood.Refusal)
	round := EncodeRound(peersample.Round{Peers: hood.Peers, Distinct: len(hood.Peers)})
	return &pb.StreamNeighboursResponse{Peers: round.GetPeers(), Refusal: EncodeRefusal(refusal), ElapsedMs: new(Encoder).elapsed(hood.Elapsed)}
}

// DecodeNeighbourhood is the inverse of EncodeNeighbourhood, without Added and Removed.
func DecodeNeighbourhood(m *pb.StreamNeighboursResponse) (peersample.Neighbourhood, error) {
	round, err := DecodeRound(&pb.SampleResponse{Peers: m.GetPeers()})
	hood := peersample.Neighbourhood{Peers: round.Peers, Elapsed: decodeElapsed(m.GetElapsedMs())}
	if m.GetRefusal() != nil {
		hood.Refusal = DecodeRefusal(m.GetRefusal())
	}
	return hood, err
}
