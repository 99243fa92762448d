package snowman

import "testing"

// The network has 69 prefixes: 21 founders whose validators are away, and 48 joiners.
func TestJoinersLaunchNoChainUnderAFloorBelowFourFifths(t *testing.T) {
	for _, floor := range []int{55, 49, 18} {
		s, j := New(branch()), &Joiner{New: true, Network: Network{Live: 69}}
		j.pollAmong(1, s, floor, group{46, nil, 0, 0}, group{1, a, 0, 0})
		if tip, _ := s.Tip(); tip > 0 || j.Joined() {
			t.Errorf("under a floor of %d a joiner without the word takes or makes a first block", floor)
		}
	}
}
