package peersample

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// unseenAfter is how long a reachable node may go without being seated.
const unseenAfter = 2 * time.Minute

// advise names the most likely cause of what is wrong, in the order of an
// operator's questions: why am I refused, and why is nobody sampling me?
func (n *Node) advise(s *Status) string {
	switch {
	case s.Refusal == nil:
		return adviseServing(s)
	case n.lacksPrivate(s):
		return "Private addresses are being ignored: if this is a private network, turn on the setting private (--private) on every node."
	case errors.Is(s.Refusal, ErrCutOff):
		return n.adviseCutOff(s)
	case s.VerifiedPrefixes == 0 && !slices.ContainsFunc(s.Seeds, SeedStatus.answers):
		return adviseAlone(s)
	case errors.Is(s.Refusal, ErrCatchingUp) && s.hasSeed(SeedSilent) && !slices.ContainsFunc(s.Seeds, SeedStatus.answers):
		return "No seed answers, and those who call unasked may all be attackers: check the seeds, or use reset-reach if you trust the peers that the node has."
	case errors.Is(s.Refusal, ErrCatchingUp) && s.hasSeed(SeedUnresolved) && !slices.ContainsFunc(s.Seeds, SeedStatus.answers):
		return "A seed's name does not resolve and no seed answers: if that lasts, check the names and this host's DNS, or give a seed by its IP address."
	case errors.Is(s.Refusal, ErrCatchingUp) && s.hasSeed(SeedUnreliable) && !s.hasSeed(SeedDone) && n.minPrefixes == 0:
		return "The peers that a seed names do not answer, and no other seed has been confirmed: if that lasts, check this host's link and the seeds, or set min-prefixes."
	case errors.Is(s.Refusal, ErrCatchingUp) && s.hasSeed(SeedUnresolved) && n.minPrefixes == 0:
		return "Wait up to a minute: a seed whose name does not resolve may be the only honest one; correcting the name or this host's DNS, or setting min-prefixes, shortens this wait."
	case errors.Is(s.Refusal, ErrCatchingUp) && (s.hasSeed(SeedSilent) || s.hasSeed(SeedUnreliable)) && n.minPrefixes == 0:
		return "Wait up to a minute: a silent or unreliable seed may be the only honest one; setting min-prefixes, or removing such seeds, shortens this wait."
	case errors.Is(s.Refusal, ErrCatchingUp):
		return "Wait: the node is still learning the network, which usually takes under 30 seconds."
	case n.rules.Private && n.rules.Bits4 == 0 && n.rules.Bits6 == 0 && s.VerifiedPrefixes <= 1:
		return fmt.Sprintf("Peers in %d different prefixes are needed: start more nodes, or, if they all share one subnet, set the prefix length to 32 (128 for IPv6) on every node.", MinPeers)
	}
	return fmt.Sprintf("Peers in %d different prefixes are needed and %d answer: wait, or start more nodes in other prefixes.", MinPeers, s.VerifiedPrefixes)
}

// lacksPrivate reports whether the node seems to be on a private network without
// the setting. Anyone can gossip a private address, so a node with peers does not.
func (n *Node) lacksPrivate(s *Status) bool {
	return !n.rules.Private && s.Counters.PrivateAddresses > 0 && s.VerifiedPrefixes == 0
}

func (s SeedStatus) answers() bool {
	return slices.Contains([]SeedState{SeedCrawling, SeedCatchingUp, SeedDone, SeedUnreliable}, s.State)
}

func (s *Status) hasSeed(state SeedState) bool {
	return slices.ContainsFunc(s.Seeds, func(seed SeedStatus) bool { return seed.State == state })
}

func adviseAlone(s *Status) string {
	switch {
	case s.Counters.OtherNetwork > 0 && !s.hasSeed(SeedSilent):
		return fmt.Sprintf("Only nodes of another network have called: check that the network name %q is the same on every node.", s.Network)
	case s.hasSeed(SeedSilent):
		return fmt.Sprintf("No seed answers yet: if that lasts, check that the seeds are up, that their network is named %q, and that outgoing UDP is allowed.", s.Network)
	case s.hasSeed(SeedResolving):
		return "Wait: the names of the seeds are being looked up."
	case s.hasSeed(SeedUnresolved):
		return "No seed's name resolves: check the names and this host's DNS, or give a seed by its IP address."
	case s.hasSeed(SeedNotAdmitted):
		return "No seed has an address that this node can contact: give one that is not reserved, in an address family that this host has."
	}
	return "The node has no seed to ask: give it one (--seed), or, if it founds the network, start other nodes with it as their seed."
}

// adviseCutOff goes by the refusal's count. LivePrefixes also counts the peers
// that were verified before the cut, until they expire.
func (n *Node) adviseCutOff(s *Status) string {
	live := s.Refusal.Have
	if s.Refusal.Need == 0 {
		return fmt.Sprintf("About %d prefixes answer, and many of them say that they are cut off: wait for the split to heal, or use reset-reach if the network has truly shrunk.", live)
	}
	if live < n.minPrefixes {
		return fmt.Sprintf("About %d prefixes answer and min-prefixes asks for %d: check this host's connection and wait for a split to heal or more nodes to start; lower the setting only if the network is truly that small.", live, n.minPrefixes)
	}
	return fmt.Sprintf("About %d of the usual %d prefixes answer: check this host's connection and wait for the split to heal, or use reset-reach if the network has truly shrunk.", live, s.UsualPrefixes)
}

func adviseServing(s *Status) string {
	switch {
	case !s.Offered:
		return "Nobody samples this node because it is set to not serving: set it to serving once the application is ready."
	case s.PortRewritten && s.Reachability != Reachable:
		return fmt.Sprintf("Others cannot reach this node because a NAT rewrites its port: to be sampled, forward UDP port %d to it and give the outside address with --advertise.", s.Listen.Port())
	case s.Reachability == Unreachable:
		return fmt.Sprintf("Others cannot reach this node, so nobody samples it: open or forward UDP port %d.", s.Listen.Port())
	case s.Counters.DuplicateKey > 0:
		return "Another node has answered with this node's key: if a state directory was copied, delete the copy's contents and restart that node."
	case s.Overflowing:
		return "The socket has just overflowed, so others may find this node silent: if that lasts, give it more processor time or raise net.core.rmem_max to 4194304."
	case s.DiskError != "":
		return "The memory cannot be saved, so a restart will be slower: make room in the state directory, or check its permissions."
	case s.Seated && s.LastSeated < unseenAfter:
		return "Nothing to do: the node serves samples, and others sample it."
	case s.Uptime < unseenAfter:
		return "Nothing to do: the node serves samples, and others should sample it within 2 minutes of its start."
	}
	return fmt.Sprintf("Nobody has sampled this node for 2 minutes: check that UDP port %d is open and any advertised address is right, or move it out of a crowded prefix.", s.Listen.Port())
}
