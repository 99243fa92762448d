package seeds

import (
	"slices"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

func TestEverySeedKeepsAPlaceInAFullList(t *testing.T) {
	var all list
	for i := range uint32(core.MaxSeeds) {
		s := &seed{}
		for j := range uint32(50) {
			s.hosts = append(s.hosts, prefix.V4(127<<24|i<<16|j, 1))
		}
		all = append(all, s)
	}
	hosts := all.choose()
	for i, s := range all {
		if len(hosts) > core.MaxSeeds || !slices.Contains(hosts, s.hosts[0]) {
			t.Fatalf("seed %d has %v, and the list is %v", i, s.hosts, hosts)
		}
	}
}

func TestNameThatAlwaysGivesNewAddressesKeepsFewOldOnes(t *testing.T) {
	var s seed
	for i := range uint32(100) {
		host := prefix.V4(127<<24|i, 1)
		s.merge([]prefix.Host{host}, func(prefix.Host) bool { return true })
		if hosts := (list{&s}).choose(); len(s.hosts) > hostsPerName || !slices.Contains(hosts, host) || hosts[0] != prefix.V4(127<<24, 1) {
			t.Fatalf("answer %d left %v", i, s.hosts)
		}
	}
}
