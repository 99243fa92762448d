package snowman

import (
	"net/netip"
	"slices"
)

// A network is small under a floor of smallFloor, with no more live prefixes than that floor suits.
const smallFloor, smallNetwork = 84, 120

// Network is what the sampler knows of the network, beside its floor.
type Network struct {
	// Live is how many prefixes answer it.
	Live int
	// Seeds has the addresses of each of its seeds, and nil for the node itself.
	Seeds [][]netip.Addr
}

// launches says whether a new node may begin a chain without its operator's word. It may only if
// it has heard from the whole of a small network, and nobody there has a chain: most seeds have
// voted, those who have not are too few for a Quorum, and no vote calls a block final.
func (j *Joiner) launches(s *State, poll []Vote, required int) bool {
	if s.Final() > 0 || j.Trust.inOther() || required >= smallFloor {
		return false
	}
	silent := 0
	for _, seed := range j.Network.Seeds {
		for _, vote := range poll {
			if ip := vote.Peer.Addr.Addr(); slices.Contains(seed, ip) && !slices.Contains(j.seedsHeard, ip) {
				j.seedsHeard = append(j.seedsHeard, ip)
			}
		}
		if seed != nil && !slices.ContainsFunc(seed, func(ip netip.Addr) bool { return slices.Contains(j.seedsHeard, ip) }) {
			silent++
		}
	}
	return (silent == 0 || 2*silent < len(j.Network.Seeds)) && j.polls >= j.patience && j.Network.Live <= smallNetwork &&
		j.tally.unheard <= Quorum && len(FinalAbove(j.tally.votes, 0)) == 0
}
