package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/block"
	"github.com/tessellate/peersample/examples/chain/snowman"
	"github.com/tessellate/peersample/examples/chain/transfer"
)

// round has no repeats, so that no peer votes twice.
var round = peersample.Request{Count: snowman.PollSize, MinDistinct: snowman.PollSize}

// ballot is a valid reply, and who gave it.
type ballot struct {
	reply
	peer peersample.Peer
}

// ballots are those of one poll, in the round's order, which is random.
type ballots []ballot

// collect checks a poll's votes. One that is missing or invalid stays missing: asking another
// peer in its place would favour whoever answers fastest.
func (v *validator) collect(k kind, votes []peersample.Vote) (valid ballots) {
	for _, vote := range votes {
		r, err := parseReply(k, vote)
		if err != nil {
			v.log.Debug("missing vote", "peer", vote.Peer.Addr, "why", err)
			continue
		}
		valid = append(valid, ballot{r, vote.Peer})
	}
	return valid
}

func (bs ballots) branches() (branches []snowman.Branch) {
	for _, b := range bs {
		branches = append(branches, b.branch)
	}
	return branches
}

// finalBeyond says whether most of the round claims a final block above a height.
func (bs ballots) finalBeyond(height uint64) bool {
	count := 0
	for _, b := range bs {
		if b.final > height {
			count++
		}
	}
	return count >= snowman.Majority
}

// fetchTries is how many of the peers that named a block are asked for it, in turn.
const fetchTries = 3

// fetch gets a block from the peers that named it.
func (v *validator) fetch(ctx context.Context, from ballots, want snowman.Want) (*block.Block, error) {
	var failures []error
	for _, b := range from {
		if len(failures) < fetchTries && b.branch.Has(want.Height, want.ID) {
			got, err := transfer.Fetch(ctx, v.local, b.peer, want.Height, want.ID)
			if err == nil {
				return got, nil
			}
			failures = append(failures, err)
		}
	}
	return nil, fmt.Errorf("fetch block %d: %w", want.Height, errors.Join(failures...))
}
