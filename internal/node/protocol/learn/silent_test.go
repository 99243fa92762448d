package learn

import (
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

func TestAnAddressThatLiarsKeepNamingGetsOnlyARarePing(t *testing.T) {
	named := hosts(firstGhost, 3, 0)
	for name, lie := range map[string]func(r *rig){
		"as news":           func(r *rig) { r.takeList(named) },
		"in a known prefix": func(r *rig) { r.prove(hosts(firstGhost, 3, 1)); r.takeList(named) },
		"in an Introduce":   func(r *rig) { r.Introduced(host(0, 0), named[0], 0) },
	} {
		r := newRig(t)
		r.prove(hosts(0, 10, 0))
		r.settle()
		const minutes = 10
		for range minutes * time.Minute / step {
			r.hearAReply()
			lie(r)
		}
		for _, victim := range named {
			packets := len(slices.DeleteFunc(slices.Clone(r.pinged), func(h prefix.Host) bool { return h != victim }))
			if packets > 2*(mostUnanswered+minutes) || victim == named[0] && packets < minutes {
				t.Errorf("%s: %d packets in %d minutes", name, packets, minutes)
			}
		}
	}
}

func TestAFewSilentHostsAreAllWatchedUnderAnyKey(t *testing.T) {
	r, named := newRig(t), hosts(firstGhost, 4, 0)
	r.needs.Met = true
	r.pass(step)
	for range 1000 {
		r.silent = silent{hash: keyed.New(r.x.Random)}
		for _, h := range slices.Repeat(named, mostUnanswered) {
			r.silent.pinged(r.now, h)
		}
		if resting := slices.DeleteFunc(slices.Clone(named), func(h prefix.Host) bool { return !r.rests(h) }); len(resting) < len(named) {
			t.Fatalf("only %v rest", resting)
		}
	}
}

func TestAHostThatWasSilentIsLearnedOnceItIsBack(t *testing.T) {
	for name, back := range map[string]func(r *rig, h prefix.Host){
		"by its own call": func(r *rig, h prefix.Host) { r.Announced(exchange.Contact{Host: h}, 0) },
		"from a list":     func(r *rig, h prefix.Host) { r.pass(silentTime); r.hearAReply(); r.tell([]prefix.Host{h}) },
	} {
		r, list := newRig(t), hosts(100, 1, 0)
		r.needs.Met = true
		r.answers = func(h prefix.Host) bool { return h != list[0] }
		for range 2 * mostUnanswered {
			r.hearAReply()
			r.tell(list)
		}
		r.answers = isLive
		if back(r, list[0]); r.known(list) != 1 {
			t.Errorf("%s: it is not known", name)
		}
	}
}

func TestLiarsWhoVaryThePortOrFeedANewcomerGetOnlyARarePingToo(t *testing.T) {
	for name, met := range map[string]bool{"under many ports": true, "to a node that lacks prefixes": false} {
		r, victim := newRig(t), host(firstGhost, 0)
		r.prove(hosts(0, 10, 0))
		r.needs.Met = met
		for range time.Minute / step {
			if met {
				victim.Port++
			}
			r.hearAReply()
			r.takeList([]prefix.Host{victim})
		}
		packets := len(slices.DeleteFunc(r.pinged, isLive))
		knownbug.Shows(t, "k25-third-party", packets > 2*(mostUnanswered+1), "named %s, it gets %d packets in a minute", name, packets)
	}
}
