package main

import (
	"bytes"
	"fmt"

	"github.com/tessellate/peersample"
)

// roundLines returns a line for each peer. A large round repeats its peers in order,
// and formatting each again would take a sixth of the command's time.
func roundLines(round peersample.Round) []byte {
	lines := make([][]byte, len(round.Peers))
	for i := range lines {
		if round.Distinct > 0 && i >= round.Distinct {
			lines[i] = lines[i-round.Distinct]
		} else {
			lines[i] = peerLine(&round.Peers[i])
		}
	}
	return bytes.Join(lines, nil)
}

func peerLine(p *peersample.Peer) []byte {
	service := "-"
	if p.ServicePort != 0 {
		service = p.ServiceAddr().String()
	}
	return fmt.Appendf(nil, "%-21s  %-14s  %4.1fs  %-21s  %s\n", p.Addr, p.Prefix, p.Age.Seconds(), service, p.ID)
}
