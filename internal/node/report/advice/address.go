package advice

import (
	"fmt"
	"strings"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/presence"
)

func (s *Facts) seatedLately() bool { return s.Seated && s.Now-s.LastSeated < presence.SeatedTime }

// allIsWell is the advice to a node that has no fault. No caller can prove that its port is open, so that is left to its operator.
func (s *Facts) allIsWell() string {
	sampled := "others should sample it within 2 minutes of its start"
	if s.seatedLately() {
		sampled = "others sample it"
	}
	return fmt.Sprintf("Nothing to do if you have opened UDP port %d: the node serves samples, and %s.", s.Port, sampled)
}

// whyUnsampled says what keeps others from sampling the node, if anything does.
func (s *Facts) whyUnsampled() string {
	if s.Offered {
		return s.callersFault()
	}
	const withdrawn = "Nobody samples this node because it is set to not serving, or its lease has run out. That is right for a seed: at any other node, start the application, or set the node to serving once it is ready."
	return strings.TrimSpace(withdrawn + " " + s.callersFault())
}

// callersFault says what keeps callers from the node, if anything does. A seed needs them too.
func (s *Facts) callersFault() string {
	port, mapping := s.Port, s.Proposals.Mapping
	proposed := !s.Proposals.Advertised.IsZero() || mapping.Outside.IsValid()
	switch {
	case s.behindProxy():
		return fmt.Sprintf("Callers arrive from private addresses and are dropped, so a proxy seems to hide them: use the host's network, or forward UDP port %d in a way that keeps source addresses.", port)
	case s.Proposals.NameErr != nil:
		return fmt.Sprintf("The advertised name cannot be used (%v): check the name and this host's DNS.", s.Proposals.NameErr)
	case mapping.Problem != "":
		return fmt.Sprintf("Port mapping has failed (%s): mend that, or forward UDP port %d and any service port by hand and turn off port-mapping.", mapping.Problem, port)
	case !s.Offered && s.Probation == presence.Unconfirmed:
		// Such a node asks no peer to test its address, so this is no proof of a fault.
		return fmt.Sprintf("Peers have not confirmed its address%s: check that UDP port %d is open and any advertised address is right.", s.seenAt(), port)
	case !s.Offered:
		return ""
	case s.Probation == presence.Unconfirmed:
		return s.whyUnconfirmed()
	case s.Probation == presence.Pending && s.PortRewritten && !proposed:
		// Few people forward a port before they are told to, so this does not wait for the probation to end.
		return "Peers have not confirmed this node's address, and a NAT rewrites its port: " + forwardTo(port)
	case !s.StoodBy && !s.seatedLately() && s.Now-s.Started >= presence.SeatedTime:
		return fmt.Sprintf("Nobody has sampled this node for 2 minutes%s: check that UDP port %d is open and any advertised address is right, or move it out of a crowded prefix.", s.seenAt(), port)
	}
	return ""
}

// whyUnconfirmed says what the node has seen, and not that its port is closed: the peers' calls may be lost elsewhere.
func (s *Facts) whyUnconfirmed() string {
	port, mapped := s.Port, prefix.From(s.Proposals.Mapping.Outside)
	switch {
	case !s.Proposals.Advertised.IsZero():
		return fmt.Sprintf("Peers have not lately confirmed this node's advertised address %v%s: correct advertise, or forward that port to UDP port %d here.", s.Proposals.Advertised, s.seenAt(), port) + s.neighbour()
	case !mapped.IsZero() && mapped.Addr() != s.Observed.Addr():
		return fmt.Sprintf("Peers have not lately confirmed this node's address although the router has agreed to forward its port%s, which is not the router's address: forward UDP port %d at the modem or VPN that lies beyond the router too.", s.seenAt(), port)
	case !mapped.IsZero():
		return fmt.Sprintf("Peers have not lately confirmed this node's address although the router has agreed to forward its port: open UDP port %d in this host's firewall.", port) + s.neighbour()
	case s.PortRewritten || !s.Observed.IsZero() && s.Observed.Port != port:
		return "Peers have not lately confirmed this node's address, and a NAT rewrites its port: " + forwardTo(port) + s.neighbour()
	}
	return fmt.Sprintf("Peers have not lately confirmed this node's address, so perhaps only those that it has called can sample it: open or forward UDP port %d, or turn on port-mapping.", port)
}

// neighbour is a sentence for a node whose packets leave by another port. A router gives
// an outside port to the first host that sends from it, even if it forwards that port to another.
// The peers' packets then keep those flows alive.
func (s *Facts) neighbour() string {
	if s.Observed.IsZero() || s.Observed.Port == s.Port {
		return ""
	}
	return fmt.Sprintf(" If the node has moved to this machine, restart the router. If another node behind it listens on port %d too, give that another port, and then restart the router.", s.Port)
}

func forwardTo(port uint16) string {
	return fmt.Sprintf("to be sampled, forward UDP port %d to it and give the outside address with --advertise, or turn on port-mapping.", port)
}

func (s *Facts) seenAt() string {
	if s.Observed.IsZero() {
		return ""
	}
	return fmt.Sprintf(", and peers see its packets come from %v", s.Observed)
}
