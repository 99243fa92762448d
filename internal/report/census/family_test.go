package census

import (
	"math"
	"testing"

	"github.com/tessellate/peersample/internal/protocol/core"
)

func TestLargerFamilyGetsAFloorAndItsPrice(t *testing.T) {
	r := Report{LiveIPv4: 200, LiveIPv6: 800, SuggestedMinPrefixes: 800}
	f, ok := r.SuggestedFamilyFloor()
	if !ok || f.Setting != "min-prefixes-ipv6" || f.Floor != 640 {
		t.Errorf("%+v", f)
	}
	if math.Abs(f.AttackerShare-100.0/800) > 1e-9 || math.Abs(f.ShareAtFloor-100.0/640) > 1e-9 {
		t.Errorf("attackers in 100 prefixes get %+v", f)
	}
	r.LiveIPv4 = 0
	if f, ok := r.SuggestedFamilyFloor(); ok {
		t.Errorf("a network of one family gets %+v", f)
	}
}

func TestNodesAcceptEverySuggestedFamilyFloor(t *testing.T) {
	for ipv4 := 1; ipv4 < 200; ipv4++ {
		for ipv6 := 1; ipv6 <= ipv4; ipv6++ {
			r := Report{LiveIPv4: ipv4, LiveIPv6: ipv6, SuggestedMinPrefixes: core.RightFloor(ipv4 + ipv6)}
			f, _ := r.SuggestedFamilyFloor()
			err := core.Floors{All: r.SuggestedMinPrefixes, IPv4: f.Floor}.Check()
			if err != nil || f.Floor == 0 {
				t.Fatalf("%d and %d prefixes get %+v: %v", ipv4, ipv6, f, err)
			}
		}
	}
}
