package main

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/snowman"
)

func TestARestartInASplitThroughThePrefixesFinalisesNothing(t *testing.T) {
	// poll has the first so many hosts of each prefix vote for the validator's chain, in turn.
	poll := func(t *testing.T, v *validator, hosts int) {
		_, chain, err := v.store.Read(0, maxIDs)
		must(t, err)
		for number := range 3 * snowman.Streak {
			votes := make([]snowman.Vote, snowman.PollSize)
			for i := range votes {
				ip := netip.AddrFrom4([4]byte{10, byte(i), byte(number % hosts), 1})
				prefix := peersample.Prefix{Range: netip.PrefixFrom(ip, 16).Masked()}
				votes[i].Branch, votes[i].Peer = chain, &peersample.Peer{Addr: netip.AddrPortFrom(ip, 1), Prefix: prefix, Age: time.Minute}
			}
			_, err := v.ledger.record(votes, &facts{required: 16})
			must(t, err)
		}
	}
	for down, final := range map[time.Duration]uint64{time.Minute: 1, 2 * rollLasts: 2} {
		synctest.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			v := openValidator(t, dir)
			extend(t, v)
			poll(t, v, 2)
			must(t, v.store.Close())
			time.Sleep(down)
			v = openValidator(t, dir)
			extend(t, v)
			if poll(t, v, 1); v.ledger.final() != final {
				t.Errorf("after %v down, height %d is final", down, v.ledger.final())
			}
		})
	}
}
