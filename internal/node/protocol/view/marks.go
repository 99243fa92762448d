package view

import (
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// marks has an entry for each great crowd that lists have marked.
type marks map[prefix.Key]*markedCrowd

type markedCrowd struct {
	// kept are the latest hosts that were marked while the crowd had no contest by host. They win those that nobody enters.
	//
	// A list has room for eight great crowds, and attackers can have one in a tenth of all prefixes. An honest crowd
	// is then seldom marked during a contest. But at a list a second, it is still marked four times for each of its seats.
	kept [2]prefix.Host
	// won has the subnets that won its last draws, the latest last. Each host of a great crowd has a place in
	// few memories, so their draws must not bunch. Taking turns leaves each remembered subnet its share.
	won [2]uint64
}

// MostCrowds bounds the great crowds that a node keeps track of. It is over three times the attackers' prefixes among 50,000 nodes.
const MostCrowds = 4096

func (m marks) keep(key prefix.Key, host prefix.Host) {
	if m[key] == nil {
		if len(m) >= MostCrowds {
			clear(m) // later lists mark them again
		}
		m[key] = new(markedCrowd)
	}
	if c := m[key]; c.kept[0] != host {
		c.kept = [...]prefix.Host{host, c.kept[0]}
	}
}

// take returns one of a prefix's kept hosts and forgets it, or returns zero.
func (m marks) take(key prefix.Key) (host prefix.Host) {
	if c := m[key]; c != nil {
		host, c.kept = c.kept[0], [...]prefix.Host{c.kept[1], {}}
	}
	return host
}

func (m marks) noteWinner(winner *Peer) {
	if c := m[winner.Prefix]; c != nil {
		c.won = [...]uint64{c.won[1], winner.Host.Subnet()}
	}
}

// putWinnersLast reorders the hosts of a prefix that has been drawn.
func (m marks) putWinnersLast(key prefix.Key, hosts []prefix.Host) {
	if c := m[key]; c != nil {
		slices.SortStableFunc(hosts, func(a, b prefix.Host) int {
			return slices.Index(c.won[:], a.Subnet()) - slices.Index(c.won[:], b.Subnet())
		})
	}
}
