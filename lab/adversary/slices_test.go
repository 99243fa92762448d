package adversary

import (
	"testing"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
)

// slices pulls a fake for a slice count times, and returns the replies that claim to be one.
func (r *rig) slices(count int, slice wire.Slice) (replies []sent) {
	for range count {
		reply := r.tell(r.plan.Fakes[0].Addr, wire.Packet{Kind: wire.Pull, Flags: longPull, Slice: slice})[0]
		if reply.err != nil || reply.Kind != wire.Peers {
			r.Fatalf("a pull got %+v", reply)
		}
		if reply.Flags&wire.Sliced != 0 {
			replies = append(replies, reply)
		}
	}
	return replies
}

// A node drops what lies outside the slice that it asked for, so such a lie would be wasted.
func TestLiesStayInsideTheSliceAndSayWhenTheyEndEarly(t *testing.T) {
	r := newRig(t, "nodes = 5000\n"+using(scenario.Ghosts))
	for slice, early := range map[wire.Slice]bool{{First: 250, Count: 12}: false, {First: 7, Count: 200}: true} {
		replies := r.slices(100, slice)
		for _, reply := range replies {
			for _, host := range reply.Tips.AppendHosts(nil) {
				if bucket := wire.Bucket(new(prefix.Rules).Range(host)); int(bucket-slice.First) >= slice.Width() {
					t.Fatalf("%+v names %v, of bucket %d", slice, host, bucket)
				}
			}
		}
		more := count(replies, func(s sent) bool { return s.Flags&wire.More != 0 })
		if len(replies) < 60 || len(replies) > 90 || (more > 0) != early {
			t.Errorf("%+v: %d of 100 replies are slices, and %d end early", slice, len(replies), more)
		}
	}
}

func TestLiarsTellEveryKindOfSlice(t *testing.T) {
	r, slice := newRig(t, "nodes = 5000\n"+using(scenario.Poison)), wire.Slice{Count: 8}
	honest, size := r.honestPrefixes(), 0
	for _, first := range r.army.firsts {
		if int(wire.Bucket(new(prefix.Rules).Range(first))) < slice.Width() {
			size++
		}
	}
	told := map[sliceLie]int{}
	for _, reply := range r.slices(200, slice) {
		hosts := reply.Tips.AppendHosts(nil)
		dead := len(r.dead(hosts))
		live := count(hosts, func(h prefix.Host) bool {
			owner, owned := r.plan.Lookup(h)
			return owned && !owner.Fake() && honest[plan.PrefixOf(h)]
		})
		switch {
		case live > 0 && live < size*3/4 && dead+live >= size:
			told[skimmed]++
		case live == 0 && dead >= size:
			told[stuffed]++
		case live == 0 && dead > 0 && dead <= len(hosts)/2:
			told[baited]++
		case live == 0 && dead == 0 && len(hosts) > 0:
			told[ownOnly]++
		}
	}
	for lie := range sliceLies {
		if told[lie] < 20 {
			t.Fatalf("by kind of lie, it told %v", told)
		}
	}
}
