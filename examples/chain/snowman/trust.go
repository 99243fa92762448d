package snowman

import (
	"slices"

	"github.com/tessellate/peersample"
)

// Trust is the operator's word that one validator is honest and holds the chain. It ends the waits
// that votes can't: a joiner then believes that validator, in place of a count of prefixes.
// The zero value trusts nobody.
type Trust struct {
	// Key is that validator's, and Self says that it is this node's.
	Key  peersample.ServiceKey
	Self bool
}

func (t Trust) given() bool { return t != Trust{} }

func (t Trust) inOther() bool { return t.given() && !t.Self }

// gave says whether a vote is the trusted validator's. Each vote has been checked against its peer's key.
func (t Trust) gave(vote Vote) bool { return t.inOther() && vote.Peer.ServiceKey == t.Key }

func (t Trust) among(votes []Vote) bool { return slices.ContainsFunc(votes, t.gave) }
