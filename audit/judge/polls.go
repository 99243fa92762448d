package judge

import (
	"slices"
	"strings"

	"github.com/tessellate/peersample/audit/record"
)

const (
	// So many of the votes of live peers must arrive, at round trips of 20 to 300 ms and 1% loss.
	minVoteShare = 0.986
	// A signal is recorded before it is sent, and the process may vote for so much longer.
	stopSlack = 0.25
	// A new process has this long to open its API and be given its first reply.
	voterStart = 1.0
	// Votes are due within voteTime. A poll expires only a second after its timeout of 700 ms.
	voteTime, expiryTime = 0.5, 1.7

	notAwaited = "not_awaited"
)

// polls checks that a poll is a round, with no peer twice, and is refused when Sample is. One that a freeze kept open for too long may expire.
func (r *run) polls() *Verdict {
	v := newVerdict("a poll is a round")
	offered := r.offered()
	r.each(record.Poll, func(n *node, e *record.Event) {
		v.Checked++
		votes := e.Call.Answer.Votes
		var peers []string
		for _, vote := range votes {
			peers = append(peers, vote.Peer.Address)
		}
		around := n.around(e)
		_, settled := find(n.obliged(), e.Call.Asked)
		drawn := e.Call.Asked
		if pause, frozen := find(n.pauses, drawn); frozen {
			drawn = pause.from
		}
		overFreeze := slices.ContainsFunc(n.pauses, func(p span) bool { return e.Call.Asked < p.to && p.from < e.T })
		switch {
		case overFreeze && e.T-e.Call.Asked > expiryTime && len(votes) == 0 && strings.HasPrefix(e.Call.Answer.Message, "expired:"):
		case around != nil && (around[0].Kind == record.Round) != (len(votes) > 0):
			v.fail(n, e.T, "gave %d votes, where Sample gave a %s", len(votes), around[0].Kind)
		case len(votes) == 0:
		case len(votes) != roundSize:
			v.fail(n, e.T, "gave %d votes", len(votes))
		case r.distinct(peers) != e.Call.Answer.Distinct, settled && r.distinct(peers) < roundSize:
			v.fail(n, e.T, "counted a peer twice: %v", peers)
		case slices.Contains(peers, n.address):
			v.fail(n, e.T, "polled itself")
		case slices.ContainsFunc(peers, func(p string) bool { return absence(offered[p], drawn) > maxAge && absence(offered[p], e.T) > maxAge }):
			v.fail(n, e.T, "polled a peer that left over 30 s ago: %v", peers)
		}
	})
	return v
}

// voice is a reply that an application gave its node, and when the node could give it.
type voice struct {
	span
	query string // empty if it is for every query
}

// voices gives each node's replies by their text, which no other of that node's has.
func (r *run) voices() map[*node]map[string]*voice {
	all := map[*node]map[string]*voice{}
	for _, n := range r.nodes {
		voices := map[string]*voice{}
		all[n] = voices
		// Any of the standing replies since the last confirmed one may be in force.
		standing := []*voice{{}}
		end := func(at float64, these []*voice) {
			for _, v := range these {
				v.to = min(v.to, at)
			}
		}
		for _, e := range n.events {
			switch {
			case e.Kind == record.Voice && e.Query != "":
				if voices[e.Reply] == nil { // the same query can come twice
					voices[e.Reply] = &voice{span{e.T, forever}, e.Query}
				}
			case e.Kind == record.Voice:
				voices[e.Reply] = &voice{span: span{e.T, forever}}
				standing = append(standing, voices[e.Reply])
			case e.Kind == record.Confirm:
				end(e.T, standing[:len(standing)-1])
				standing = standing[len(standing)-1:]
				end(e.T+e.For, standing)
			case e.Kind == record.Down:
				end(e.T+stopSlack, standing)
			}
		}
	}
	return all
}

// trueVotes checks each vote against what that peer's application had said while the poll was open.
func (r *run) trueVotes() *Verdict {
	v := newVerdict("votes are true")
	voices := r.voices()
	r.each(record.Poll, func(n *node, e *record.Event) {
		for _, vote := range e.Call.Answer.Votes {
			v.Checked++
			peer := r.byAddress[vote.Peer.Address]
			said := voices[peer][string(vote.Reply)]
			switch {
			case len(vote.Reply) == 0 && slices.Contains([]string{"no_reply", "declined", "bad_reply"}, vote.Error):
			case len(vote.Reply) == 0 && vote.Error == notAwaited && e.Quorum > 0:
			case said == nil || vote.Error != "":
				v.fail(n, e.T, "counted %q %s, which %s never said", vote.Reply, vote.Error, vote.Peer.Address)
			case said.query != "" && said.query != e.Query:
				v.fail(n, e.T, "counted %q, the answer to another query", vote.Reply)
			case said.from > e.T || said.to < e.Call.Asked:
				v.fail(n, e.T, "counted %q, which was not the reply during the poll", vote.Reply)
			case !slices.ContainsFunc(peer.lives, func(l *life) bool {
				return l.id == vote.Peer.ID && l.from <= e.T && e.Call.Asked <= l.to+stopSlack
			}):
				v.fail(n, e.T, "counted a vote of %s under a key that was not there", vote.Peer.Address)
			}
		}
	})
	return v
}

// freshVotes allows no expired peer in a result, even in one that was open over a freeze.
func (r *run) freshVotes() *Verdict {
	v := newVerdict("no stale vote")
	frozen := 0
	r.each(record.Poll, func(n *node, e *record.Event) {
		v.Checked++
		if slices.ContainsFunc(n.pauses, func(p span) bool { return e.Call.Asked < p.from && p.from+maxAge < e.T }) {
			frozen++
		}
		for _, vote := range e.Call.Answer.Votes {
			if left := secondsTo(vote.Peer.ExpiresAt, e); left < 0 || left > maxAge {
				v.fail(n, e.T, "gave %s with %.1f s until its expiry", vote.Peer.Address, left)
			}
		}
	})
	v.notef("%d polls were open over a freeze of more than 30 s", frozen)
	return v
}

// eachDueVote visits the votes of peers that were there, with the sampled key and an application, for the whole poll.
func (r *run) eachDueVote(visit func(n, peer *node, e *record.Event, vote record.Vote)) {
	offered := r.offered()
	r.each(record.Poll, func(n *node, e *record.Event) {
		open := span{e.Call.Asked - voterStart, e.T}
		throughout := func(spans []span) bool {
			s, ok := find(spans, open.from)
			return ok && s.has(open.to)
		}
		if !throughout(n.running()) {
			return
		}
		for _, vote := range e.Call.Answer.Votes {
			p, peer := vote.Peer, r.byAddress[vote.Peer.Address]
			if throughout(offered[p.Address]) && absence(n.severed[p.Address], e.T) >= open.to-open.from && !peer.under(open, record.Mute) &&
				slices.ContainsFunc(peer.lives, func(l *life) bool { return l.has(e.T) && l.id == p.ID }) {
				visit(n, peer, e, vote)
			}
		}
	})
}

// votesArrive leaves out the links and applications that are short of room, which have checks of their own.
// Polls with a quorum are counted apart: a vote that they did not await is missing only if it was due by then.
func (r *run) votesArrive() *Verdict {
	v := newVerdict("votes arrive")
	for _, withQuorum := range []bool{false, true} {
		due, lost, missing := 0, 0, map[string]int{}
		r.eachDueVote(func(n, peer *node, e *record.Event, vote record.Vote) {
			open := span{e.Call.Asked, e.T}
			if e.Quorum > 0 != withQuorum || n.under(open, record.Shaped, record.Thin) || peer.under(open, record.Shaped, record.Thin, record.Slow) {
				return
			}
			if due++; vote.Error != "" && (vote.Error != notAwaited || open.to-open.from > voteTime) {
				lost++
				missing[vote.Error]++
			}
		})
		if v.Checked += due; due == 0 {
			continue
		}
		share, where := 1-float64(lost)/float64(due), ""
		if withQuorum {
			where = " or were not yet due, in polls with a quorum"
		}
		v.notef("%.2f%% arrived%s; missing: %v", 100*share, where, missing)
		if share < minVoteShare {
			v.fail(r.nodes[0], r.end, "in the whole network, only %.2f%% of the votes arrived%s", 100*share, where)
		}
	}
	return v
}
