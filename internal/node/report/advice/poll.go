package advice

import (
	"fmt"

	"github.com/tessellate/peersample/internal/node/protocol/poll"
)

// Under tellingShare of the peers, those on standby cost too few votes to speak of.
const tellingShare = 0.1

// heldByWithdrawn says so if the node would meet its floor with the peers that are set to not serving.
func (s *Facts) heldByWithdrawn() string {
	withdrawn := s.Standing.Withdrawn
	if s.Live >= s.Required || s.Live+withdrawn < s.Required {
		return ""
	}
	return fmt.Sprintf("Nodes that are set to not serving hold the network under its floor: about %d prefixes serve, %d have withdrawn, and %d are needed. Set those nodes to serving, and put one that is syncing on standby instead.", s.Live, withdrawn, s.Required)
}

func (s *Facts) whyOnStandby() string {
	switch standing := s.Standing; {
	case !standing.Standby:
		return ""
	case standing.NetworkVotes && !standing.Answering:
		return "The network votes and no application answers polls here, so the node is on standby and seldom sampled: start the application, if this node is meant to vote."
	}
	return "The node is set to standby, or its lease has run out, so it is seldom sampled: end that once its application is ready."
}

// tooManyOnStandby says so if the floor makes the node sample peers that can't vote.
func (s *Facts) tooManyOnStandby() string {
	share := s.Standing.StandbyShare
	if ready := float64(s.Live) * (1 - share); share < tellingShare || ready >= float64(s.Required) {
		return ""
	}
	return fmt.Sprintf("About %.0f%% of the peers are on standby, which is more than the floor can spare, so some are sampled and give no vote: ask their operators to start their applications, and do not lower the floor.", 100*share)
}

// votesMissing says so if the node's own polls get under the share of their votes at which PeersampleVotesMissing fires.
func (s *Facts) votesMissing() string {
	const leastBallots, leastShare = 100, 0.85
	votes, missing := s.Polling.Votes-s.Earlier.Polling.Votes, s.Polling.MissingVotes-s.Earlier.Polling.MissingVotes
	if votes+missing < leastBallots || float64(votes) >= leastShare*float64(votes+missing) {
		return ""
	}
	return fmt.Sprintf("This node's polls have lately got only %d%% of their votes: if other nodes say the same, ask the operators of idle ones to start their applications; if not, check this host's link, and give polls a longer timeout.", 100*votes/(votes+missing))
}

// untimedLink advises the setting uplink, after a separator, if the link seems full at a rate that the node does not know.
func (s *Facts) untimedLink(separator string) string {
	if !s.PingsOverdue {
		return ""
	}
	return separator + "Pings to peers stay late or lost, so this node may be filling a link that it can't time: if the link is thin, set uplink to its upload rate (--uplink 1Mbit/s), or lower that setting."
}

func (s *Facts) pollFault() string {
	switch s.Bottleneck {
	case poll.Uplink:
		return "The uplink is full, so the node holds back replies to polls: stop other uploads, shorten the replies, or find a faster link."
	case poll.Application:
		return "The application answers fewer queries than come, so others lose this node's vote: make it quicker, or answer from several threads."
	case poll.CPU:
		return "The node is short of CPU, so it refuses polls as overloaded, or drops queries: poll less often, or give it more of a core."
	case poll.Peers:
		return "Many of the peers are short of CPU, so the node refuses some polls as overloaded: poll less often, and tell the network's operators."
	case poll.Flood:
		return "Callers ask more than their quotas allow, and the excess is shed: watch the node's processor time and uplink."
	case poll.OpenPolls:
		return "Polls are refused because too many are open: poll less often, with smaller rounds or with a shorter timeout."
	}
	if s.Standing.Answering && !s.Standing.NetworkVotes {
		return "An application answers polls here, but the network's file lacks votes = true, so this node would stay in others' samples if the application stopped: install a file that has it and reload, or start with --votes."
	}
	return ""
}
