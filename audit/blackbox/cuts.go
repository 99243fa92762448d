package blackbox

import (
	"context"
	"syscall"

	"github.com/tessellate/peersample/audit/record"
)

// shallowTrial cuts six groups of daemons off from more and more of the others, for 6 minutes.
// No marked daemon is hidden from anyone. In each group, two daemons restart inside the cut.
func shallowTrial() *trial {
	const (
		all, floor       = 100, 80
		firstGroup, size = 20, 6
		from, to         = 90, 450
	)
	t := newTrial(18956, all, floor)
	t.duration = to + 80
	t.mark(between(10, 20)...)
	t.launch(0, between(0, all)...)
	hidden := map[int][]int{}
	// Of their 99 peers these leave 87, 80, 76, 72, 69 and 67.
	for g, depth := range []int{12, 19, 23, 27, 30, 32} {
		group := between(firstGroup+g*size, firstGroup+(g+1)*size)
		for _, i := range group {
			hidden[i] = between(all-depth, all)
		}
		t.restart(100+20*float64(g), syscall.SIGKILL, "empty", group[0])
		t.restart(110+20*float64(g), syscall.SIGKILL, "good", group[1])
		if depth < all/4 {
			t.during(from, to, record.Outage, group[2:]...)
		}
	}
	t.cut(from, to, hidden)
	return t
}

// cut stops all packets, both ways, between each daemon and those that are hidden from it.
func (t *trial) cut(from, to float64, hidden map[int][]int) {
	bothWays := map[int][]int{}
	for i, others := range hidden {
		for _, j := range others {
			bothWays[i] = append(bothWays[i], j)
			bothWays[j] = append(bothWays[j], i)
		}
	}
	for i, others := range bothWays {
		t.add(from, t.cutFrom(others), i)
		t.add(to, t.cutFrom(nil), i)
	}
}

func (t *trial) cutFrom(others []int) action {
	return func(_ context.Context, d *daemon) error {
		e := record.Event{Kind: record.Cut, Node: d.address}
		for _, i := range others {
			e.Peers = append(e.Peers, t.members[i].address)
		}
		d.trace.Write(e)
		d.link.cut(d.index, others)
		return nil
	}
}
