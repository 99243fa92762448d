package advice

import (
	"errors"
	"fmt"

	"github.com/tessellate/peersample/internal/node/protocol/core"
)

// A network of under fewFlows prefixes has too few hosts to fill even a small router's table.
const fewFlows = 256

// fullRouter is a sentence for a node that reaches too few prefixes from behind a router. A router whose
// table is full drops each new flow, and from the inside that looks just like a split, so both are named.
func (s *Facts) fullRouter() string {
	starting := !errors.Is(s.Refusal, core.ErrCutOff) && s.Now-s.Since < slowJoin
	// A router's firewall keeps IPv6 flows in the same table, and leaves no mark on their addresses.
	onlyIPv6 := !s.Observed.IsZero() && !s.Observed.Is4()
	if !s.BehindNAT && !onlyIPv6 || s.Floor < fewFlows || starting {
		return ""
	}
	return fmt.Sprintf(" If other volunteers' nodes serve, the likely cause is that your router's connection table is full: have the router forget flows of UDP port %d after 2 seconds, as docs/volunteer.md shows. If you can't and the node votes, put it on standby.", s.Port)
}
