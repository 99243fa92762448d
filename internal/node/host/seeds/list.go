package seeds

import (
	"slices"

	"github.com/tessellate/peersample/internal/node/host/names"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/learn"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// hostsPerName is how many of a name's addresses are tried at a time.
const hostsPerName = 16

// seed is one entry of the setting.
type seed struct {
	names.Target
	// hosts are in the order of trying them. They outlive a failed look-up.
	hosts []prefix.Host
	err   error
	// stop ends the look-ups. It is nil until they start.
	stop func()
}

// list decides which of the seeds' addresses the core tries.
type list []*seed

// replace keeps what is known of the seeds that stay.
func (l *list) replace(targets []names.Target) {
	next := make(list, len(targets))
	for i, t := range targets {
		old := slices.IndexFunc(*l, func(s *seed) bool { return s.Same(t) })
		switch {
		case old >= 0:
			next[i] = (*l)[old]
		case t.Name == "":
			next[i] = &seed{Target: t, hosts: []prefix.Host{t.Host}}
		default:
			next[i] = &seed{Target: t}
		}
	}
	for _, s := range *l {
		if s.stop != nil && !slices.Contains(next, s) {
			s.stop()
		}
	}
	*l = next
}

// choose takes each seed's first address before any second, so that names with many cannot
// push an honest seed off the list.
func (l list) choose() (hosts []prefix.Host) {
	for i := range hostsPerName {
		for _, s := range l {
			if i < len(s.hosts) && len(hosts) < core.MaxSeeds && !slices.Contains(hosts, s.hosts[i]) {
				hosts = append(hosts, s.hosts[i])
			}
		}
	}
	return hosts
}

// rotate sends the addresses that were tried in vain to the back of their queues.
func (l list) rotate(results []core.SeedStatus) {
	for _, s := range l {
		var front, back []prefix.Host
		for _, host := range s.hosts {
			if state, tried := stateOf(results, host); tried && !Answers(state) {
				back = append(back, host)
			} else {
				front = append(front, host)
			}
		}
		s.hosts = append(front, back...)
	}
}

// merge takes a new answer. Addresses that stay keep their order. A few that have
// gone stay too, if keep says so.
func (s *seed) merge(answer []prefix.Host, keep func(prefix.Host) bool) {
	room := hostsPerName / 2
	s.hosts = slices.DeleteFunc(s.hosts, func(host prefix.Host) bool {
		if slices.Contains(answer, host) {
			return false
		}
		if keep(host) {
			room--
			return room < 0
		}
		return true
	})
	for _, host := range answer {
		if !slices.Contains(s.hosts, host) {
			s.hosts = append(s.hosts, host)
		}
	}
}

func stateOf(results []core.SeedStatus, host prefix.Host) (state learn.SeedState, tried bool) {
	if i := slices.IndexFunc(results, func(r core.SeedStatus) bool { return r.Host == host }); i >= 0 {
		return results[i].State, true
	}
	return learn.SeedSilent, false
}

// Answers reports whether a seed in this state has replied.
func Answers(state learn.SeedState) bool {
	return state != learn.SeedSilent && state != learn.SeedNotAdmitted && state != learn.SeedSelf
}
