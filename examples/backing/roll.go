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
	// A call takes callPolls, the two minutes within which every node is sampled.
	callPolls = 480
	// A host that has left, or has an heir, is struck off when it has missed maxMissed calls in a row. With more,
	// a churn of 3% a minute would leave so many dead hosts on the roll that the living are not enough.
	maxMissed = 3
	// A newcomer is on trial for trialMusters: the one in which it comes, and a whole one.
	trialMusters = 2
)

// Roll has the hosts that have lately voted in each prefix. A split can leave every prefix on both
// sides, and then no node refuses. So a prefix backs a choice only by the share of its roll that does.
// Attackers with many hosts thereby weaken only the prefixes that they are in.
//
// The roll asks no less of a choice than before, until the hosts that it had have been enough since the
// change. Else each side of a split could change its roll to suit itself.
//
// Silence alone strikes nobody off, or a split would only have to come slowly. Nor does a farewell, since
// the host may come back on the other side. A host goes if it has long been silent, and has either said
// that it leaves, or a newcomer to its prefix, its heir, takes its place.
// A call stops halfway until those who have voted in it are enough by themselves. So at most one ends
// in a split, and none in the first minute of its heal.
//
// A newcomer makes up for no absent host during its trial. A muster ends as soon as those who have voted
// in it are enough by themselves, so a trial takes seconds in a whole network, and outlasts a split.
//
// The zero value is empty. Keep one for as long as the program runs.
type Roll struct {
	// hosts has the host that was heard last at the end.
	hosts map[peersample.Prefix][]Host
	size  int
	// call counts the polls of the present call.
	call int
}

// Host is one entry of a roll.
type Host struct {
	Range netip.Prefix
	AS    uint32
	IP    netip.Addr
	// Node was the last to vote from there. If it moves within its prefix, it takes the entry along.
	Node peersample.ID
	// Calls is how many have ended since that vote.
	Calls int
	// Heirs is how many more have come to the prefix than have left it since that vote, less those
	// who have taken another's place.
	Heirs int
	// Left says that it took leave with that vote.
	Left bool `json:",omitempty"`
	// Trial is how many musters must end before it is no newcomer.
	Trial int `json:",omitempty"`
	// mustered says that it has voted in the present muster.
	mustered bool
	// guessed says that it has been moved to this prefix with a neighbour, and has not voted since.
	guessed bool
}

func hostOf(peer peersample.Peer) Host {
	return Host{Range: peer.Prefix.Range, AS: peer.Prefix.AS, IP: peer.Addr.Addr(), Node: peer.ID}
}

// Add takes all who have voted in the next poll, for whatever choice, and what Count.Enough takes.
func (r *Roll) Add(peers []peersample.Peer, required int) {
	for _, peer := range peers {
		r.enter(hostOf(peer))
	}
	r.muster(required)
	if r.call == callPolls/2 {
		if prefixes, absent := r.weigh(func(h Host) bool { return h.Calls == 0 }, nil); !final.metBy(prefixes, absent, true, required) {
			return
		}
	}
	if r.call = (r.call + 1) % callPolls; r.call > 0 {
		return
	}
	for prefix, hosts := range r.hosts {
		for i := range hosts {
			hosts[i].Calls++
		}
		r.strike(prefix, func(h Host) bool { return h.Left && h.overdue() })
		r.succeed(prefix)
	}
}

// muster ends the present muster, if its voters are enough.
func (r *Roll) muster(required int) {
	if prefixes, absent := r.weigh(func(h Host) bool { return h.mustered }, nil); !final.metBy(prefixes, absent, false, required) {
		return
	}
	for _, hosts := range r.hosts {
		for i := range hosts {
			hosts[i].Trial, hosts[i].mustered = max(0, hosts[i].Trial-1), false
		}
	}
}

func (h Host) overdue() bool { return h.Calls > maxMissed }

// succeed strikes off the overdue hosts of a prefix that have an heir. The longest silent takes the earliest.
func (r *Roll) succeed(prefix peersample.Prefix) {
	for {
		hosts := r.hosts[prefix]
		i := slices.IndexFunc(hosts, func(h Host) bool { return h.overdue() && h.Heirs > 0 })
		if i < 0 {
			return
		}
		gone := hosts[i]
		r.strike(prefix, func(h Host) bool { return h == gone })
		for i, h := range r.hosts[prefix] {
			r.hosts[prefix][i].Heirs = min(h.Heirs, gone.Heirs-1)
		}
	}
}

// Leave takes those who have said in the latest poll that they are leaving. They need no heir to be
// struck off, but are missed until then like any other.
func (r *Roll) Leave(peers []peersample.Peer) {
	for _, peer := range peers {
		h := hostOf(peer)
		h.Left = true
		r.enter(h)
	}
}

// Len returns how many hosts the roll has.
func (r *Roll) Len() int { return r.size }

// Hosts returns the roll, for a program that must know it after a restart.
func (r *Roll) Hosts() []Host {
	all := make([]Host, 0, r.size)
	for _, hosts := range r.hosts {
		for _, h := range hosts {
			h.Calls, h.mustered = max(h.Calls, 1), false // none has voted yet in the next run
			all = append(all, h)
		}
	}
	return all
}

// stays is 1, or 0 for a host that is leaving.
func (h Host) stays() int {
	if h.Left {
		return 0
	}
	return 1
}

// Holder returns the prefix that the host counts for.
func (h Host) Holder() peersample.Prefix { return Holder(peersample.Prefix{Range: h.Range, AS: h.AS}) }

// enter puts a host that has just voted in the place of its last entry.
func (r *Roll) enter(h Host) {
	r.regroup(h)
	prefix, gain := h.Holder(), h.stays()
	h.Trial, h.mustered = trialMusters, true
	r.strike(prefix, func(old Host) bool {
		same := old.IP == h.IP || old.Node == h.Node && h.Node != peersample.ID{}
		if same {
			gain -= old.stays()
			h.Trial = min(h.Trial, old.Trial)
		}
		return same
	})
	for i := range r.hosts[prefix] {
		r.hosts[prefix][i].Heirs += gain
	}
	r.Enter(h)
}

// Enter puts a host that Hosts has returned on a new roll.
func (r *Roll) Enter(h Host) {
	if r.hosts == nil {
		r.hosts = map[peersample.Prefix][]Host{}
	}
	prefix := h.Holder()
	if r.size == MaxRoll {
		r.makeRoom()
	}
	r.hosts[prefix] = append(r.hosts[prefix], h)
	r.size++
}

func (r *Roll) strike(prefix peersample.Prefix, goes func(Host) bool) {
	rest := slices.DeleteFunc(r.hosts[prefix], goes)
	r.size -= len(r.hosts[prefix]) - len(rest)
	if len(rest) == 0 {
		delete(r.hosts, prefix)
	} else {
		r.hosts[prefix] = rest
	}
}

// makeRoom takes a place from a prefix whose hosts are all overdue, or else from the one that has
// the most, so that no crowd pushes the others out.
func (r *Roll) makeRoom() {
	var fullest peersample.Prefix
	most := 0
	for prefix, hosts := range r.hosts {
		if hosts[len(hosts)-1].overdue() {
			fullest = prefix
			break
		}
		if len(hosts) > most {
			fullest, most = prefix, len(hosts)
		}
	}
	oldest := r.hosts[fullest][0]
	r.strike(fullest, func(h Host) bool { return h == oldest })
}

// weigh returns in how many prefixes there are voters, and the sum of the shares of those that are absent.
// A prefix that is counted for a host which has lost its place is weighed too.
func (r *Roll) weigh(present func(Host) bool, counted map[peersample.Prefix]time.Duration) (prefixes int, absent float64) {
	for prefix, hosts := range r.hosts {
		var all, tried turnout
		for _, h := range hosts {
			here := present(h)
			if all.add(here); h.Trial == 0 {
				tried.add(here)
			}
		}
		if _, ok := counted[prefix]; ok || all.missing < all.hosts {
			prefixes++
			absent += max(all.absent(), tried.absent())
		}
	}
	return prefixes, absent
}

// turnout counts some hosts of a prefix.
type turnout struct{ hosts, missing int }

func (t *turnout) add(here bool) {
	if t.hosts++; !here {
		t.missing++
	}
}

func (t turnout) absent() float64 { return float64(t.missing) / float64(max(t.hosts, 1)) }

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
