package adversary

import (
	"time"

	"github.com/tessellate/peersample/internal/learn"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/wire"
	"github.com/tessellate/peersample/lab/scenario"
)

// A skimmed slice names live hosts in skimShare of the honest prefixes: about the
// fewest with which it passes for full, and most audits.
const skimShare = 0.62

// bucket is what the attackers can name in one part of a memory.
type bucket struct {
	// hostile and honest hold indexes of prefixes, and empty holds /16s.
	hostile, honest []int32
	empty           []uint16
}

func (a *Army) fillBuckets() {
	of := func(h prefix.Host) *bucket { return &a.buckets[learn.Bucket(&prefix.Rules{}, h)] }
	for i, hostile := range a.plan.HostilePrefixes {
		b := of(a.plan.Fakes[hostile.First].Addr)
		b.hostile = append(b.hostile, int32(i))
	}
	for i, first := range a.firsts {
		b := of(first)
		b.honest = append(b.honest, int32(i))
	}
	for _, slash16 := range a.empty {
		b := of(prefix.V4(uint32(slash16)<<16, deadPort))
		b.empty = append(b.empty, slash16)
	}
}

// sliceLie is how a fake fills a slice, beside naming its own prefixes.
type sliceLie uint8

const (
	ownOnly sliceLie = iota
	// baited adds as many dead addresses, so that it passes half of the audits.
	baited
	// stuffed adds a dead address for each honest prefix, so that it looks full.
	stuffed
	// skimmed names live hosts in some honest prefixes, and dead addresses for the others.
	skimmed
	sliceLies
)

// slice appends the reply to a pull for a slice, and reports whether it ends early.
func (g *Agent) slice(now time.Duration, s wire.Slice, hosts []prefix.Host) (_ []prefix.Host, more bool) {
	a, lie, live := g.army, ownOnly, 0.0
	if g.attacking(now) && (len(a.lies) > 0 || a.attack.Uses(scenario.FalseReady)) {
		lie = sliceLie(g.random.below(int(sliceLies)))
	}
	if !g.attacking(now) {
		live = 1
	} else if lie == skimmed {
		live = skimShare
	}
	for i := 0; i < s.Width() && len(hosts) < wire.MaxPacked; i++ {
		b := &a.buckets[s.First+uint8(i)]
		for _, hostile := range b.hostile {
			if (int(hostile)-g.first+len(a.plan.HostilePrefixes))%len(a.plan.HostilePrefixes) < g.open {
				hosts = append(hosts, g.fakeIn(int(hostile)))
			}
		}
		for n, honest := range b.honest {
			switch node := &a.plan.Nodes[pick(&g.random, a.honest[honest])]; {
			case g.random.fraction() < live && node.Running(now) && !behindNAT(node):
				hosts = append(hosts, node.Addr)
			case lie == ownOnly || lie == baited && n >= len(b.hostile):
			default:
				hosts = append(hosts, g.standIn(b, honest))
			}
		}
		more = i < s.Width()-1
	}
	return hosts, more
}

// standIn returns the dead address that is named in place of an honest prefix's host.
// It is the same for every victim and every time, so that lists seem to confirm each other.
func (g *Agent) standIn(b *bucket, honest int32) prefix.Host {
	a := g.army
	author := Agent{army: a, packs: g.packs, random: newRandom(a.plan.Scenario.Seed+uint64(honest), streamStock)}
	if len(b.empty) > 0 && a.attack.Uses(scenario.Ghosts) && author.random.oneIn(2) {
		return prefix.V4(uint32(pick(&author.random, b.empty))<<16|uint32(author.random.below(1<<16)), author.packable(deadPort))
	}
	return author.deadBeside(a.firsts[honest], prefixBits)
}
