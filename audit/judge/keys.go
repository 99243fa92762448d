package judge

import (
	"slices"
	"strings"

	"github.com/tessellate/peersample/audit/record"
)

// clonedAdvice is the part of the status's advice that names a cloned key.
const clonedAdvice = "this node's key"

// sharesKey goes by the first keys, since no trial changes that of a clone.
func (n *node) sharesKey(other *node) bool {
	return n == other || n.lives[0].id != "" && n.lives[0].id == other.lives[0].id
}

// possiblePeers gives the addresses that a node could sample: those of its families, with other keys.
func (r *run) possiblePeers(n *node) []string {
	var peers []string
	for address, peer := range r.byAddress {
		hasFamily := n.also != "" || r.prefix(address).Addr().Is4() == n.prefix.Addr().Is4()
		if hasFamily && !n.sharesKey(peer) {
			peers = append(peers, address)
		}
	}
	return peers
}

// clones checks that no node returns its own key, and that the status of a settled node
// names a cloned key if it refuses for that, and never if it has no clone.
func (r *run) clones() *Verdict {
	v := newVerdict("cloned keys")
	r.each(record.Round, func(n *node, e *record.Event) {
		if slices.ContainsFunc(e.Peers, func(p string) bool { return r.byAddress[p] != nil && n.sharesKey(r.byAddress[p]) }) {
			v.fail(n, e.T, "returned its own key")
		}
	})
	r.each(record.Status, func(n *node, e *record.Event) {
		cloned := slices.ContainsFunc(r.nodes, func(other *node) bool { return other != n && n.sharesKey(other) })
		named := strings.Contains(e.Call.Answer.Advice, clonedAdvice)
		up, running := find(n.running(), e.T)
		switch {
		case named && !cloned:
			v.fail(n, e.T, "names a clone that it does not have")
		case cloned && !e.Call.Answer.Serving && running && e.T > up.from+recoveryTime:
			v.Checked++
			if !named {
				v.fail(n, e.T, "refuses, and does not name its clones: %q", e.Call.Answer.Advice)
			}
		}
	})
	return v
}
