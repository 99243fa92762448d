package prefix

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAListGivesBackItsHosts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for size := range 200 {
		var hosts []Host
		for range size {
			port := uint16(random.IntN(3) * 30000)
			hosts = append(hosts, []Host{{}, V4(random.Uint32(), port), {random.Uint64(), random.Uint64(), port}}[random.IntN(3)])
		}
		l := ListOf(hosts)
		for range 2 {
			if got := l.Hosts(); l.Len() != size || !slices.Equal(got, hosts) {
				t.Fatalf("%v became %v", hosts, got)
			}
		}
	}
}
