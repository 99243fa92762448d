package adversary

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/scenario"
)

func TestHostileKeepersThinTheirSectorsOrSayNothing(t *testing.T) {
	r := newRig(t, "nodes = 5000\n"+using(scenario.Poison))
	r.run(time.Minute)
	fake, sectors := r.plan.Fakes[0].Addr, wire.Sectors(r.plan.Floors.At(0))
	elsewhere := func(h prefix.Host) bool {
		return wire.SectorOf(&r.plan.Rules, h, sectors) != wire.SectorOf(&r.plan.Rules, fake, sectors)
	}
	whole := r.plan.Size / sectors
	silent, thinned := 0, 0
	for range 200 {
		replies := r.ask(fake, wire.Pull, longPull|wire.Sector)
		if len(replies) == 0 {
			silent++
			continue
		}
		hosts := replies[0].Tips.AppendHosts(nil)
		named, dead := len(hosts)-count(hosts, elsewhere), len(r.dead(hosts))
		if named > whole*4/5 && dead > named/10 && dead < named*17/100 {
			thinned++
		}
	}
	if silent < 10 || thinned < 25 {
		t.Errorf("of 200 pulls, %d got no list and %d a thinned one", silent, thinned)
	}
}
