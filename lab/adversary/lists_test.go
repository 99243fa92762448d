package adversary

import (
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/scenario"
)

const longPull = wire.Crawl | wire.Long

func TestLiarsPackTheListsThatANodeCanRead(t *testing.T) {
	for _, tactic := range []scenario.Tactic{scenario.Ghosts, scenario.Poison, scenario.AimedPoison, scenario.FalseReady} {
		r := newRig(t, "nodes = 5000\n"+using(tactic))
		tips, lies := map[wire.Flags]int{}, map[wire.Flags]int{}
		for _, flags := range []wire.Flags{0, wire.Crawl, longPull} {
			for _, list := range r.lists(100, flags) {
				tips[flags], lies[flags] = tips[flags]+len(list), lies[flags]+len(r.dead(list))
				if flags != longPull && len(list) > wire.MaxTips {
					t.Fatalf("%s: a pull with flags %#x got %d tips", tactic, flags, len(list))
				}
			}
		}
		if 2*tips[longPull] < 3*tips[wire.Crawl] || lies[longPull] <= lies[wire.Crawl] {
			t.Errorf("%s: by the pull's flags, %v tips and %v lies", tactic, tips, lies)
		}
	}
}

func TestPackedFalseReadyListsSkipNoPrefix(t *testing.T) {
	for _, population := range []string{"", "[population]\nipv6 = 0.2\n"} {
		r := newRig(t, "nodes = 5000\n"+population+using(scenario.FalseReady))
		honest := len(r.honestPrefixes())
		var dead []prefix.Host
		for len(dead) < honest {
			dead = append(dead, r.dead(r.tacticList())...)
		}
		if got := len(prefixesOf(dead)); got != honest {
			t.Errorf("%d dead addresses lie in %d of %d honest prefixes", len(dead), got, honest)
		}
	}
}

// A host that the victim already knows is no news, and draws no packet.
func TestPackedListsNameTheBystanderUnderManyPorts(t *testing.T) {
	r := newRig(t, using(scenario.Cannon))
	ports := map[uint16]bool{}
	var named []prefix.Host
	for range 20 {
		named = append(named, r.tacticList()...)
	}
	for _, host := range r.dead(named) {
		ports[host.Port] = true
	}
	if len(ports) < 100 {
		t.Errorf("it is named under %d ports", len(ports))
	}
}

// tacticList returns the packed list for a crawl that is no tour.
func (r *rig) tacticList() []prefix.Host {
	r.agent.packs = true
	tips, _ := wire.AppendList(nil, r.agent.list(r.now, true, nil), wire.TipRoom, true)
	return tips.AppendHosts(nil)
}
