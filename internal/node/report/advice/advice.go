package advice

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tessellate/peersample/internal/node/host/seeds"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/learn"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/presence"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// A fault is blamed only after it has shown tellingCount times, since once or twice is chance.
const tellingCount = 3

// Advice says what to do next: a sentence on each kind of fault that the node has, the worst
// first, and one on each warning about its network, so that none hides another.
func (s *Facts) Advice() string {
	switch {
	case s.Closed:
		return "The node is closed: start a new one."
	case s.Refusal != nil && s.Refusal.HasNoFloor():
		return strings.Join(s.threats(), " ")
	case s.Refusal != nil:
		return strings.Join(append([]string{cmp.Or(s.heldByWithdrawn(), s.whyRefused()+s.fullRouter()+s.untimedLink(" "))}, s.threats()...), " ")
	}
	advice := append(s.hostFaults(), cmp.Or(s.whyUnsampled(), s.whyOnStandby()), s.pollFault(), s.untimedLink(""), cmp.Or(s.tooManyOnStandby(), s.votesMissing()), s.floorFault())
	advice = append(advice, s.threats()...)
	advice = slices.DeleteFunc(advice, func(sentence string) bool { return sentence == "" })
	return cmp.Or(strings.Join(advice, " "), s.allIsWell())
}

func (s *Facts) whyRefused() string {
	switch {
	case s.Bottleneck == poll.Uplink:
		return s.pollFault()
	case s.cannotSend():
		return "The host refuses to send this node's packets: check that its network is up, that it still has any address given by listen, and that its firewall allows outgoing UDP."
	case s.lacksPrivate():
		return "Private addresses are being ignored: if this is a private network, turn on the setting private (--private) on every node; if not, give public seeds, and let no proxy hide the callers."
	case s.losesLargePackets():
		return largePacketAdvice
	case s.recent().duplicateKey > 0:
		return clonedKeyAdvice
	case errors.Is(s.Refusal, core.ErrCutOff) && (s.Verified > 0 || s.Usual > 0):
		return s.whyCutOff()
	case s.Verified == 0 && !s.hasSeed(func(r seeds.Result) bool { return seeds.Answers(r.State) }):
		return s.whyAlone()
	case !errors.Is(s.Refusal, core.ErrTooFewPeers):
		return fmt.Sprintf("Wait: the node is learning the network, and serves once it has shown that %d prefixes answer, which usually takes under a minute.", max(s.Required, s.Floor))
	case s.Rules.Private && s.Rules.Bits4 == 0 && s.Rules.Bits6 == 0 && s.Verified <= 1:
		return fmt.Sprintf("Peers in %d different prefixes are needed: start more nodes, or, if they all share one subnet, set the prefix length to 32 (128 for IPv6) on every node.", core.MinPeers)
	}
	return fmt.Sprintf("Peers in %d different prefixes are needed and %d answer: wait, or start more nodes in other prefixes.", max(core.MinPeers, s.Floor), s.Verified)
}

// cannotSend reports whether a node that reaches nobody has lately had most of its packets refused.
func (s *Facts) cannotSend() bool {
	failed := s.TransportErrors - s.Earlier.TransportErrors
	return s.Verified == 0 && failed >= tellingCount && 2*failed > s.Counters.Sent-s.Earlier.Sent
}

// lacksPrivate reports whether the node seems to be on a private network without the
// setting. Anyone can gossip a private address, so only its seeds count, or a founder's callers.
func (s *Facts) lacksPrivate() bool {
	if s.Rules.Private || s.Verified > 0 {
		return false
	}
	privateSeed := s.hasSeed(func(r seeds.Result) bool { return r.Host.Scope() == prefix.Private })
	founder := len(s.SeedResults) == 0 && s.Remembered == 0
	return privateSeed || founder && s.recent().privateCallers > 0
}

// behindProxy reports whether a node of a public network is called from private addresses, and by no stranger from another.
// A router with NAT loopback gives its own address to a neighbour's calls, but strangers then get through too.
func (s *Facts) behindProxy() bool {
	return !s.Rules.Private && s.Verified > 0 && s.Probation != presence.Confirmed && s.recent().privateCallers >= tellingCount
}

// Pings are small, and pulls and their replies as large as a packet may be.
func (s *Facts) losesLargePackets() bool {
	return s.recent().pingsAnswered > 0 && s.recent().pullsAnswered == 0 && s.recent().pullsLost >= tellingCount
}

var largePacketAdvice = fmt.Sprintf("Small packets get through and large ones do not: the path must carry UDP payloads of size %d, so raise the MTU of this host's link or tunnel to 1280, or let fragments pass.", wire.MaxPacket)

// A node never samples its own key, so many clones can leave it under its floor.
const clonedKeyAdvice = "Another node has answered with this node's key, and clones do not sample each other: if a state directory was copied, delete the copy's contents and restart that node."

func (s *Facts) hasSeed(that func(seeds.Result) bool) bool {
	return slices.ContainsFunc(s.SeedResults, that)
}

func (s *Facts) whyAlone() string {
	switch {
	case s.hasSeed(func(r seeds.Result) bool { return !r.Host.IsZero() && r.State == learn.SeedSilent }):
		return fmt.Sprintf("No seed answers yet: if that lasts, check that the seeds are up, that their network is named %q, and that outgoing UDP is allowed.", s.Network)
	case s.Counters.OtherNetwork > 0:
		return fmt.Sprintf("Only nodes of another network have called: check that the network name %q is the same on every node.", s.Network)
	case s.hasSeed(func(r seeds.Result) bool { return r.Host.IsZero() && r.Err == nil }):
		return "Wait: the names of the seeds are being looked up."
	case s.hasSeed(func(r seeds.Result) bool { return r.Host.IsZero() }):
		return "No seed's name resolves: check the names and this host's DNS, or give a seed by its IP address."
	case s.hasSeed(func(r seeds.Result) bool { return r.State == learn.SeedNotAdmitted }):
		if s.Rules.Family != 0 {
			return fmt.Sprintf("No seed has an address that this node can contact: the network has family = %q, so this host needs a route, and a seed, in that family.", s.Rules.Family)
		}
		return "No seed has an address that this node can contact: give one that is not reserved, in an address family that this host has a route for."
	}
	return "The node has no seed to ask: give it one (--seed), or, if it founds the network, start other nodes with it as their seed."
}

func (s *Facts) hostFaults() (advice []string) {
	if s.recent().duplicateKey > 0 {
		advice = append(advice, clonedKeyAdvice)
	}
	if s.Strained {
		advice = append(advice, "The socket has just overflowed, so others may find this node silent: if that lasts, give it more processor time or raise net.core.rmem_max to 4194304.")
	}
	if s.losesLargePackets() {
		advice = append(advice, largePacketAdvice)
	}
	if s.DiskError != "" {
		advice = append(advice, "The memory cannot be saved, so a restart will be slower: make room in the state directory, or check its permissions.")
	}
	return advice
}

func (s *Facts) threats() (advice []string) {
	if s.FileApart {
		advice = append(advice, fileApartAdvice)
	}
	if s.Lacks != "" {
		advice = append(advice, s.Lacks)
	}
	if s.Signals.Flood {
		advice = append(advice, fmt.Sprintf("The node is being flooded, with %.0f unasked packets a second: that does not bias its samples, but watch its processor time and tell the network's operators.", s.Signals.UnaskedPerSecond))
	}
	if s.Signals.SuddenGrowth {
		advice = append(advice, fmt.Sprintf("The network has suddenly grown by %.0f%%: run peersample census to see who holds the new prefixes, since they could halt it by leaving.", 100*s.Signals.Growth))
	}
	if s.Signals.LargeHolder {
		advice = append(advice, fmt.Sprintf("One holder, %s, gets %.1f%% of the samples, and the promises end at 10%%: run peersample census, and tell the network's operators.", s.Signals.Holder, 100*s.Signals.HolderShare))
	}
	return advice
}
