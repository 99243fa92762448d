package backing

import (
	"net/netip"
	"testing"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/knownbug"
)

// peersOf24 are those of one validator among 24, one to a prefix. The first few have been replaced.
func peersOf24(replaced int) (all []peersample.Peer) {
	for i := range 23 {
		p, host := peer(i, 0), byte(1)
		if i < replaced {
			host = 2
		}
		p.Addr, p.ID = netip.AddrPortFrom(netip.AddrFrom4([4]byte{0, byte(i), 0, host}), 1), peersample.ID{host, byte(i)}
		all = append(all, p)
	}
	return all
}

// goesOn has each group vote for 12 minutes under the right floor for 24, and says whether the last is then enough.
func goesOn(groups ...[]peersample.Peer) bool {
	const required = 20
	var r Roll
	for _, group := range append([][]peersample.Peer{peersOf24(0)}, groups...) {
		for range 2 * maxMissed * callPolls {
			r.Add(group, required)
		}
	}
	var c Count
	c.Add(groups[len(groups)-1])
	return c.Enough(&r, required)
}

func TestAQuarterThatIsReplacedAtOnceHaltsAChoice(t *testing.T) {
	if !goesOn(peersOf24(5)) || !goesOn(peersOf24(3), peersOf24(6)) {
		t.Error("a fifth has been replaced at a time, and the rest have not enough")
	}
	knownbug.Shows(t, "replaced-halt", !goesOn(peersOf24(6)), "6 of 24 have been replaced, and their heirs are still on trial after 12 minutes")
}

// A half loses the other in two steps, and newcomers fill the prefixes. Each step looks like the halt above.
func TestAHalfThatReplacesTheOtherInTwoStepsHasTooLittle(t *testing.T) {
	for first := range 13 {
		if goesOn(peersOf24(first), peersOf24(12)) {
			t.Errorf("after a first step of %d, a half and its newcomers have enough", first)
		}
	}
}
