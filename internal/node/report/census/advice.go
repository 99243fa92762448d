package census

import (
	"errors"
	"fmt"
	"time"

	"github.com/tessellate/peersample/internal/node/policy/floor"
	"github.com/tessellate/peersample/internal/node/protocol/core"
)

const (
	// A count is firm once it rests on firmTime of draws and its error is within firmError, which
	// leaves a floor between 78% and 82%. After longestWait, more draws would make it no firmer.
	firmTime    = 20 * time.Second
	firmError   = 0.03
	longestWait = 3 * time.Minute
	// A newer file is believed when most peers name it. A real one soon has them all, and liars never do.
	believedShare = 0.5
	// promisedShare is the most of a network's prefixes that attackers may hold.
	promisedShare = 0.1
	// The node's file has spread if it lacks no more than the liars' share and as much again.
	spreadShare = 1 - 2*promisedShare
)

// firm reports whether the count has enough draws. A floor must also allow for the hidden prefixes.
func (r *Report) firm() bool {
	window := time.Duration(r.WindowSeconds) * time.Second
	precise := float64(r.LiveError) <= firmError*float64(r.LivePrefixes)
	return window >= longestWait || window >= firmTime && precise
}

// advise tells a publisher the one thing to do next.
func (r *Report) advise(node *Subject, verdict floor.Verdict, unsure bool) string {
	own := r.largestFile(Own)
	switch {
	case node.Refusal != nil && node.Refusal.HasNoFloor():
		return "Publish nothing from this node, since it does not count as the network does: see peersample status."
	case r.fileIsOld():
		newer := r.largestFile(Newer)
		return fmt.Sprintf("Publish nothing from this node, since %.0f%% of the prefixes say that they have a newer file, serial %d: see peersample status for the one in force here.",
			100*newer.Share, newer.Serial)
	case r.OneFamily && r.firm() && r.LivePrefixes >= core.MinPeers && (!r.Serving || verdict.Action == floor.Lower):
		return "Take min-prefixes from a node on which both IPv4 and IPv6 work, since this one can count only one family; if the network has no other, take four fifths of the live prefixes."
	case unsure && r.firm() && r.LivePrefixes >= core.MinPeers:
		return waitForEvidence(verdict)
	case !r.Serving || r.Pressed:
		return r.adviseRefusing(node, verdict)
	case !r.firm():
		return waitForDraws
	case verdict.Action == floor.Keep && len(r.Files) > 0 && own.Share+own.ShareError < spreadShare:
		return fmt.Sprintf("The floor is right, but only %.0f%% of the prefixes say that they have serial %d: if it is over two minutes old, ask volunteers to upgrade and to install it.",
			100*own.Share, node.Rank.Serial)
	case verdict.Action == floor.Keep && floor.Judge(max(node.Required, node.Floor), r.LivePrefixes).TooHigh:
		return fmt.Sprintf("The floor is right, but this node has seen a larger network and requires %d of the %d live prefixes, so a small loss would halt it: if nodes in other places count the same, accept the loss with peersample network update.",
			node.Required, r.LivePrefixes)
	}
	return floorAdvice(verdict)
}

const waitForDraws = "Run the census again in a minute before you publish, since the count rests on too few draws of the network at its present size, or some prefixes may be hidden."

func waitForEvidence(v floor.Verdict) string {
	return fmt.Sprintf("Publish no floor under %d yet, though only %d prefixes answer: lost packets or hosts that have left may be hiding live ones. "+
		"Run the census again once the count has been this low for an hour, or in a few minutes at a node that refuses.", v.Suggested, v.Live)
}

func (r *Report) adviseRefusing(node *Subject, verdict floor.Verdict) string {
	switch {
	case r.LivePrefixes < core.MinPeers && !errors.Is(node.Refusal, core.ErrCatchingUp):
		return fmt.Sprintf("Publish nothing, since no floor helps a node that reaches under %d prefixes: see peersample status for its connection and seeds.", core.MinPeers)
	case !r.Pressed && !errors.Is(node.Refusal, core.ErrCutOff):
		return "Run the census again once this node has caught up, since it may not know the whole network yet."
	case !r.firm():
		return waitForDraws
	}
	return fmt.Sprintf("Only %d prefixes answer and this node requires %d: compare the census of nodes in other places, and publish min-prefixes = %d only if that shows a loss and not a split, as peersample network update does.",
		r.LivePrefixes, node.Required, r.SuggestedMinPrefixes)
}

// floorAdvice is for a network that serves.
func floorAdvice(v floor.Verdict) string {
	if v.NearsChoice() {
		return fmt.Sprintf("%s Hosts with only IPv4 reach just %d prefixes, and will halt if IPv6 grows further: soon, %s.", actionAdvice(v), v.IPv4, chooseFamily(v))
	}
	return actionAdvice(v)
}

func chooseFamily(v floor.Verdict) string {
	return fmt.Sprintf("announce that with peersample network set next-date=DATE %s, and have every volunteer install that file before the date", v.Choice())
}

func actionAdvice(v floor.Verdict) string {
	switch v.Action {
	case floor.Choose:
		return fmt.Sprintf("Count only one address family, since hosts with only IPv4 reach %d of the %d live prefixes, too few for a right floor: %s.", v.IPv4, v.Live, chooseFamily(v))
	case floor.Raise:
		return fmt.Sprintf("Publish min-prefixes = %d, since %s.", v.Suggested, v.Finding())
	case floor.Lower:
		return fmt.Sprintf("Publish min-prefixes = %d if nodes in other places count the same, as peersample network update does, since %s.", v.Suggested, v.Finding())
	case floor.Recruit:
		return fmt.Sprintf("Start nodes in more prefixes, since %s, and there is no lower floor.", v.Finding())
	}
	return fmt.Sprintf("There is nothing to publish, since %s.", v.Finding())
}
