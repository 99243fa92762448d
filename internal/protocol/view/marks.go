package view

import "github.com/tessellate/peersample/internal/protocol/prefix"

// marks has the latest hosts that lists have marked while their prefix had no contest by host: one for each of a tenure's.
// They win those that nobody enters.
//
// A list has room for eight great crowds, and attackers can have one in a tenth of all prefixes. An honest crowd
// is then seldom marked during a contest. But at a list a second, it is still marked four times for each of its seats.
type marks map[prefix.Key][2]prefix.Host

// MostCrowds bounds the great crowds that a node keeps track of. It is over three times the attackers' prefixes among 50,000 nodes.
const MostCrowds = 4096

func (m marks) keep(key prefix.Key, host prefix.Host) {
	if len(m) >= MostCrowds {
		clear(m) // later lists mark them again
	}
	if latest := m[key][0]; latest != host {
		m[key] = [...]prefix.Host{host, latest}
	}
}

// take returns one of a prefix's hosts and forgets it, or returns zero.
func (m marks) take(key prefix.Key) prefix.Host {
	kept := m[key]
	if delete(m, key); !kept[1].IsZero() {
		m.keep(key, kept[1])
	}
	return kept[0]
}
