package check

import (
	"math/bits"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// place is what each sample needs to know of an honest node.
type place struct {
	prefix int32
	// mature is the second from which the node has reached maturity. Until the
	// second safe it is certainly alive, which spares most samples a search.
	mature, safe int32
}

// directory finds honest nodes by address. It is read-only once built.
type directory struct {
	nodes    []place
	hosts    []prefix.Host
	prefixes map[prefix.Key]int32
	// index is open-addressed, and holds a node's index plus one under 32 bits of hash.
	index []uint64
}

func newDirectory(w *World) *directory {
	d := &directory{prefixes: make(map[prefix.Key]int32), index: make([]uint64, 2<<bits.Len(uint(len(w.Nodes))))}
	for i := range w.Nodes {
		n := &w.Nodes[i]
		key := w.Rules.Of(n.Host)
		if _, known := d.prefixes[key]; !known {
			d.prefixes[key] = int32(len(d.prefixes))
		}
		p := place{prefix: d.prefixes[key]}
		if len(n.Up) > 0 {
			p.mature = int32((second(n.Up[0].From+w.maturity())/w.binWidth() + 1) * w.binWidth())
			p.safe = int32(second(min(n.Up[0].To, w.Duration+time.Second)))
		}
		d.nodes, d.hosts = append(d.nodes, p), append(d.hosts, n.Host)
		slot, hash := d.slot(n.Host)
		*slot = hash<<32 | uint64(i+1)
	}
	return d
}

func (d *directory) slot(host prefix.Host) (slot *uint64, hash uint64) {
	full, mask := hashHost(host), uint64(len(d.index)-1)
	for i := full; ; i++ {
		slot = &d.index[i&mask]
		if *slot == 0 || *slot>>32 == full>>32 && d.hosts[uint32(*slot)-1] == host {
			return slot, full >> 32
		}
	}
}

// hostile is what lookUp returns for an address that no honest node ever has.
const hostile = -1

// lookUp returns the index of the node at host plus one, or hostile.
func (d *directory) lookUp(host prefix.Host) int32 {
	if slot, _ := d.slot(host); *slot != 0 {
		return int32(uint32(*slot))
	}
	return hostile
}
