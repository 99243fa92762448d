package main

import (
	"math"
	"net/netip"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

func TestSharesFollowPrefixThenSubnetThenHost(t *testing.T) {
	honest := []prefix.Host{subnet(0x010100).host(honestPort), subnet(0x020100).host(honestPort)}
	hostile := []prefix.Host{subnet(0x020100).host(hostilePort), subnet(0x020101).host(hostilePort), subnet(0x020200).host(hostilePort)}
	firstByte := func(a netip.Addr) uint32 { return uint32(a.As4()[0]) }

	for name, c := range map[string]struct {
		rules prefix.Rules
		want  float64
	}{
		"by /16":             {prefix.Rules{}, (0 + 0.75 + 1) / 3},
		"under a cap of one": {prefix.Rules{AS: firstByte}, (0 + 0.75/2 + 1.0/2) / 2},
	} {
		all := count(c.rules, 1, honest, hostile)
		if got := all.share(hostile); math.Abs(got-c.want) > 1e-12 {
			t.Errorf("%s: hostile share %v, want %v", name, got, c.want)
		}
		if got := all.share(honest) + all.share(hostile); math.Abs(got-1) > 1e-12 {
			t.Errorf("%s: shares add up to %v", name, got)
		}
	}
}
