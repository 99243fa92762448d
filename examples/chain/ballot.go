package main

import (
	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/snowman"
)

// round has no repeats, so that no peer votes twice.
var round = peersample.Request{Count: snowman.PollSize, MinDistinct: snowman.PollSize}

// collect checks a poll's votes. One that is missing or invalid stays missing: asking another
// peer in its place would favour whoever answers fastest.
func (v *validator) collect(k kind, votes []peersample.Vote) (valid []snowman.Vote) {
	for _, vote := range votes {
		r, err := parseReply(k, vote)
		if err != nil {
			v.log.Debug("missing vote", "peer", vote.Peer.Addr, "why", err)
			continue
		}
		valid = append(valid, snowman.Vote{Branch: r.branch, Final: r.final, Peer: &vote.Peer, Leaving: r.leaving})
	}
	return valid
}
