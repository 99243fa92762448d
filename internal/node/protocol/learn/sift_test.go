package learn

import (
	"math/rand/v2"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// BenchmarkLaunchLists has 100 nodes take turns, as on a shared core, to sift and admit four lists of each sector.
func BenchmarkLaunchLists(b *testing.B) {
	const nodes, prefixes, sectors, listsInStep = 100, 12_000, 40, 2
	random, bySector := rand.New(rand.NewPCG(5, 6)), make([][]int, sectors)
	for _, group := range random.Perm(100 << 8)[:prefixes] {
		sector := wire.SectorOf(&prefix.Rules{}, host(group, 0), sectors)
		bySector[sector] = append(bySector[sector], group)
	}
	var lists []wire.Tips
	for range 4 {
		for _, groups := range bySector {
			var hosts []prefix.Host
			for _, group := range groups {
				// Most prefixes have one host, and every fifth a crowd.
				hosts = append(hosts, host(group, group%5/4*random.IntN(256)))
			}
			tips, _ := wire.AppendList(nil, hosts, wire.TipRoom, true)
			lists = append(lists, tips)
		}
	}
	listed, room := 0, make([]prefix.Host, 0, wire.MaxPacked)
	for b.Loop() {
		rigs := make([]*rig, nodes)
		for i := range rigs {
			rigs[i] = newRig(b)
			rigs[i].hearAReply()
		}
		for n := 0; n < len(lists); n += listsInStep {
			for _, r := range rigs {
				r.now += step
				r.x.Begin(r.now, r)
				for _, tips := range lists[n:][:listsInStep] {
					hosts := tips.AppendHosts(room)
					s := r.sift(hosts)
					r.admit(s.news)
					r.admit(s.others)
					listed += len(hosts)
				}
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(listed), "ns/host")
}
