package backing

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tessellate/peersample"
)

func peer(number int, age time.Duration) peersample.Peer {
	ip := netip.AddrFrom4([4]byte{byte(number >> 8), byte(number), 0, 0})
	return peersample.Peer{Prefix: peersample.Prefix{Range: netip.PrefixFrom(ip, 16)}, Age: age}
}

func TestMostOfTheRequiredPrefixesAreEnough(t *testing.T) {
	var c Count
	for i := range 90 {
		if c.Enough(new(Roll), 100) {
			t.Fatalf("%d prefixes are enough", i)
		}
		c.Add([]peersample.Peer{peer(i, time.Hour), peer(0, time.Hour)})
	}
	if !c.Enough(new(Roll), 100) || c.Enough(new(Roll), 0) {
		t.Errorf("90 prefixes are enough of 100: %t, and of an unknown number: %t", c.Enough(new(Roll), 100), c.Enough(new(Roll), 0))
	}
}

func TestRangesOfACappedSystemCountOnce(t *testing.T) {
	var c Count
	a, b := peer(1, 0), peer(2, 0)
	a.Prefix.AS, b.Prefix.AS = 7, 7
	if c.Add([]peersample.Peer{a, b}); c.Enough(new(Roll), 2) {
		t.Error("they count twice")
	}
}

// Each poll has one new draw, and repeats earlier ones, of which some were made before the count began.
func TestEachNewDrawCountsOnceHoweverSlowlyTheyCome(t *testing.T) {
	for _, prefixes := range []int{30, 5000} {
		var c Count
		for poll := range Draws + 1 {
			if c.Enough(new(Roll), 10_000) {
				t.Fatalf("among %d prefixes, enough after %d polls", prefixes, poll)
			}
			var backers []peersample.Peer
			for back := range 20 {
				backers = append(backers, peer((prefixes+poll-back)%prefixes, time.Duration(back)*peersample.DefaultInterval))
			}
			c.Add(backers)
		}
		if !c.Enough(new(Roll), 10_000) {
			t.Errorf("among %d prefixes, %d draws are not enough", prefixes, c.draws)
		}
	}
}
