package backing

import (
	"net/netip"
	"slices"
	"time"

	"github.com/tessellate/peersample"
)

const (
	// MaxRoll bounds a roll.
	MaxRoll = 1024
	// callPolls are the two minutes within which every node is sampled.
	callPolls = 480
)

// Roll has the hosts that have lately voted in each prefix. A split can leave every prefix on both
// sides, and then no node refuses. So a prefix backs a choice only by the share of its roll that does.
// Attackers with many hosts thereby weaken only the prefixes that they are in.
//
// Time alone strikes nobody off, or a split would only have to last. The silent go once the others
// are enough by themselves. The zero value is empty. Keep one for as long as the program runs.
type Roll struct {
	// hosts has the host that was heard last at the end.
	hosts map[peersample.Prefix][]netip.Addr
	size  int
	// call has those who have voted in the polls since the silent last went.
	call  voters
	polls int
}

// Add takes all who have voted in the next poll, for whatever choice, and what Count.Enough takes.
func (r *Roll) Add(peers []peersample.Peer, required int) {
	for _, peer := range peers {
		r.Enter(Host{peer.Prefix.Range, peer.Prefix.AS, peer.Addr.Addr()})
	}
	r.call.add(peers)
	if r.polls++; r.polls < callPolls {
		return
	}
	if prefixes, absent := r.weigh(r.call, nil); final.metBy(prefixes, absent, true, required) {
		for prefix := range r.hosts {
			r.strike(prefix, func(host netip.Addr) bool { return !r.call[host] })
		}
		r.call, r.polls = nil, 0
	}
}

// Leave strikes off those who have said in the latest poll that they are leaving.
func (r *Roll) Leave(peers []peersample.Peer) {
	for _, peer := range peers {
		r.strike(Holder(peer.Prefix), func(host netip.Addr) bool { return host == peer.Addr.Addr() })
	}
}

// Host is one entry of a roll.
type Host struct {
	Range netip.Prefix
	AS    uint32
	IP    netip.Addr
}

// Hosts returns the roll, for a program that must know it after a restart.
func (r *Roll) Hosts() (all []Host) {
	for prefix, hosts := range r.hosts {
		for _, ip := range hosts {
			all = append(all, Host{prefix.Range, prefix.AS, ip})
		}
	}
	return all
}

// Enter puts a host on the roll.
func (r *Roll) Enter(h Host) {
	if r.hosts == nil {
		r.hosts = map[peersample.Prefix][]netip.Addr{}
	}
	prefix := Holder(peersample.Prefix{Range: h.Range, AS: h.AS})
	r.strike(prefix, func(host netip.Addr) bool { return host == h.IP })
	if r.size == MaxRoll {
		r.makeRoom()
	}
	r.hosts[prefix] = append(r.hosts[prefix], h.IP)
	r.size++
}

func (r *Roll) strike(prefix peersample.Prefix, goes func(netip.Addr) bool) {
	r.size -= len(r.hosts[prefix])
	r.hosts[prefix] = slices.DeleteFunc(r.hosts[prefix], goes)
	r.size += len(r.hosts[prefix])
	if len(r.hosts[prefix]) == 0 {
		delete(r.hosts, prefix)
	}
}

// makeRoom takes a place from the prefix that has the most, so that no crowd pushes the others out.
func (r *Roll) makeRoom() {
	var fullest peersample.Prefix
	most := 0
	for prefix, hosts := range r.hosts {
		if len(hosts) > most {
			fullest, most = prefix, len(hosts)
		}
	}
	oldest := r.hosts[fullest][0]
	r.strike(fullest, func(host netip.Addr) bool { return host == oldest })
}

// weigh returns in how many prefixes there are voters, and the sum of the shares of those that are absent.
// A prefix that is counted for a host which has since left the roll is weighed too.
func (r *Roll) weigh(present voters, counted map[peersample.Prefix]time.Duration) (prefixes int, absent float64) {
	for prefix, hosts := range r.hosts {
		missing := 0
		for _, host := range hosts {
			if !present[host] {
				missing++
			}
		}
		if _, ok := counted[prefix]; ok || missing < len(hosts) {
			prefixes++
			absent += float64(missing) / float64(len(hosts))
		}
	}
	return prefixes, absent
}

// voters is a set of hosts. It starts afresh when it has several times as many as a roll.
type voters map[netip.Addr]bool

func (v *voters) add(peers []peersample.Peer) {
	if *v == nil || len(*v) >= 4*MaxRoll {
		*v = voters{}
	}
	for _, peer := range peers {
		(*v)[peer.Addr.Addr()] = true
	}
}
