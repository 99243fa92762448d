// Package census tells a network who holds its prefixes.
//
// An attacker wants to paint the picture: to hide among ghosts, or to raise a
// false alarm with them. So only draws count, which are uniform over the prefixes
// that answer, and hearsay only dates a prefix that was then drawn.
//
// It is needed most when the network has just changed. So the node's every draw is recorded,
// answered or not, serving or not, and the count and the shares all come from one run of
// them: the longest recent one over which the network kept its size.
//
// It reads no clock and does no I/O, and nothing in it changes what a node samples.
package census

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// Window is the furthest that a census looks back: the span of the fairness promise.
const Window = 5 * time.Minute

// settleTime is how long a draw can take to go unanswered. Answers come sooner than
// that, so counting draws that are younger would count too many prefixes.
const settleTime = 6 * time.Second

// maxDraws holds a Window at the default rate if a quarter of the draws go
// unanswered and are made again. A node that draws faster looks back less far.
const maxDraws = int(Window/time.Second) * core.DefaultDraws * 4 / 3

// Lookup returns an address's AS, or zero if it is unknown.
type Lookup func(netip.Addr) uint32

// Recorder is a core.Observer that keeps what a census needs, in about 500 KiB.
// It is not safe for concurrent use.
type Recorder struct {
	rules  prefix.Rules
	lookup Lookup
	secret keyed.Hash

	draws          limit.Ring[draw]
	fileAnswers    limit.Ring[fileAnswer]
	lately, inHour arrivals
	trend          trend

	largest   holding
	largestAt core.Instant
}

// draw is the outcome of asking one uniformly chosen prefix.
type draw struct {
	began  core.Instant
	host   prefix.Host
	prefix prefixID
	as     uint32
	// population is how many prefixes it was chosen from, or zero if it was not answered.
	// So the mean over many draws is the number of prefixes that answer.
	population float32
	// These say whether its prefix appeared lately, and in the last hour.
	lately, inHour novelty
	// capped says that its AS was over the cap, so that its prefix is drawn more seldom than others.
	capped bool
}

// A prefixID is a secret hash of a prefix, so nobody can choose two that collide.
type prefixID uint32

// New returns a recorder for a node with these rules. The lookup may be nil. The secret must be random.
func New(rules prefix.Rules, lookup Lookup, secret keyed.Hash) *Recorder {
	return &Recorder{
		rules: rules, lookup: lookup, secret: secret, draws: limit.NewRing[draw](maxDraws), fileAnswers: limit.NewRing[fileAnswer](maxFileAnswers),
		lately: arrivals{span: Lately}, inHour: arrivals{span: NewFor}, trend: newTrend(),
	}
}

// Regroup starts afresh after a change of the rules or the map, since counts in two units do not compare.
func (r *Recorder) Regroup(rules prefix.Rules, lookup Lookup) { *r = *New(rules, lookup, r.secret) }

// Drawn implements core.Observer.
func (r *Recorder) Drawn(began core.Instant, host prefix.Host, population float64, capped bool) {
	d := draw{host: host, prefix: r.identify(host), began: began, population: float32(population), capped: capped}
	if r.lookup != nil {
		d.as = r.lookup(host.Addr())
	}
	d.lately, d.inHour = r.lately.novelty(began, d.prefix), r.inHour.novelty(began, d.prefix)
	r.draws.Add(d)
}

// Missed implements core.Observer.
func (r *Recorder) Missed(began core.Instant, host prefix.Host) {
	r.draws.Add(draw{host: host, prefix: r.identify(host), began: began})
}

// Appeared implements core.Observer.
func (r *Recorder) Appeared(now core.Instant, host prefix.Host) {
	id := r.identify(host)
	r.lately.add(now, id)
	r.inHour.add(now, id)
}

// Watch must be called about once a step. Every few seconds it reads status, which is Core.Status.
func (r *Recorder) Watch(now core.Instant, status func(core.Instant) core.Status) {
	if r.trend.due(now) {
		s := status(now)
		r.trend.read(now, &s)
	}
}

func (r *Recorder) identify(host prefix.Host) prefixID {
	return prefixID(r.secret.Sum(uint64(r.rules.Of(host)), 0, 0))
}

// settled sorts draws in place by when they began, and returns the last Window's that have had their time.
func settled(draws []draw, now core.Instant) []draw {
	slices.SortStableFunc(draws, func(a, b draw) int { return cmp.Compare(a.began, b.began) })
	open := since(draws, now-settleTime)
	return since(draws[:len(draws)-len(open)], now-Window)
}

func since(draws []draw, start core.Instant) []draw {
	for len(draws) > 0 && draws[0].began < start {
		draws = draws[1:]
	}
	return draws
}

func (d *draw) answered() bool { return d.population > 0 }

// address is the winner's IPv4 address, or the start of its IPv6 /64.
func (d *draw) address() netip.Addr {
	if d.host.Is4() || d.host.Hi == 0 {
		return d.host.Addr()
	}
	return prefix.Host{Hi: d.host.Hi}.Addr()
}
