package policy

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/policy/netfile"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

func signedFor(counted prefix.Family, floor, moved int) *netfile.File {
	f := &netfile.File{Signed: []byte{}, Counted: counted}
	f.MinPrefixes, f.MovedMinPrefixes = floor, moved
	return f
}

func TestAFloorThatHaltsIPv4IsDoubtedAndAMoveToOneFamilyIsNot(t *testing.T) {
	both := func(floor int) Sight {
		return Sight{Floor: floor, Live: 200, ByFamily: ByFamily{prefix.IPv4: 140, prefix.IPv6: 60}}
	}
	moved := Sight{Floor: 112, Live: 100, ByFamily: ByFamily{prefix.IPv4: 100}, Rules: prefix.Rules{Family: prefix.IPv4}}
	for name, c := range map[string]struct {
		file  *netfile.File
		sight Sight
		doubt string
	}{
		"four fifths of both":        {signedFor(0, 160, 0), both(120), "only IPv4"},
		"too near all of IPv4":       {signedFor(0, 130, 0), both(120), "only IPv4"},
		"lower, but still too high":  {signedFor(0, 160, 0), both(170), "only IPv4"},
		"the floor in force":         {signedFor(0, 160, 0), both(160), "<nil>"},
		"a move":                     {signedFor(prefix.IPv4, 120, 112), both(120), "<nil>"},
		"a move after a loss":        {signedFor(prefix.IPv4, 160, 112), both(230), "<nil>"},
		"a move that halts the rest": {signedFor(prefix.IPv4, 160, 112), both(120), "only IPv4"},
		"a move with one floor":      {signedFor(prefix.IPv4, 112, 0), both(120), "moved-min-prefixes"},
		"a move with the old floor":  {signedFor(prefix.IPv4, 160, 160), both(160), "over the 140"},
		"the two floors swapped":     {signedFor(prefix.IPv4, 112, 120), both(120), "under moved-min-prefixes"},
		"a loss after the move":      {signedFor(prefix.IPv4, 80, 0), moved, "<nil>"},
		"a draft from before it":     {signedFor(0, 80, 0), moved, "changes family"},
	} {
		if got := fmt.Sprint(Doubts(c.file, c.sight)); !strings.Contains(got, c.doubt) {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestASignedFileChangesNoFamilyAndGivesEachItsFloor(t *testing.T) {
	for counted, floor := range map[prefix.Family]int{0: 160, prefix.IPv4: 112} {
		f := Decide(&Local{File: new(netfile.File), Floor: 8, Rules: prefix.Rules{Family: counted}}, signedFor(prefix.IPv4, 160, 112))
		if f.Rules.Family != counted || f.Floors.All != floor || (f.AwaitedFamily() == "ipv4") != (counted == 0) {
			t.Errorf("a node that counts %v: %+v", counted, f)
		}
	}
}
