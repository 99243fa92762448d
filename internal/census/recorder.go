// Package census tells a network who holds its prefixes.
//
// An attacker wants to paint the picture: to hide among ghosts, or to raise a
// false alarm with them. So only draws count, which are uniform over the prefixes
// that answer, and hearsay only dates a prefix that was then drawn.
//
// It reads no clock and does no I/O, and nothing in it changes what a node samples.
package census

import (
	"net/netip"
	"time"

	"github.com/tessellate/peersample/internal/core"
	"github.com/tessellate/peersample/internal/keyed"
	"github.com/tessellate/peersample/internal/prefix"
)

// Window is how far back samples are recent: the span of the fairness promise.
const Window = 5 * time.Minute

// maxDraws holds a Window at the default rate. A node that draws faster looks back less far.
const maxDraws = int(Window/time.Second) * core.DefaultDraws

// Lookup returns an address's AS, or zero if it is unknown.
type Lookup func(netip.Addr) uint32

// Recorder is a core.Observer that keeps what a census needs, in under 200 KiB.
// It is not safe for concurrent use.
type Recorder struct {
	rules  prefix.Rules
	lookup Lookup
	secret keyed.Hash

	draws    ring[draw]
	arrivals arrivals
	trend    trend

	largest    holding
	largestDue core.Instant
}

// draw is one verified winner.
type draw struct {
	// addr is an IPv4 address, or the upper half of an IPv6 one.
	addr   uint64
	prefix prefixID
	as     uint32
	second int32
	is4    bool
	// fresh is zero for an old prefix, or else how many new prefixes this one stands for.
	fresh uint16
}

// A prefixID is a secret hash of a prefix, so nobody can choose two that collide.
type prefixID uint32

// New returns a recorder for a node with these rules. The lookup may be nil. The secret must be random.
func New(rules prefix.Rules, lookup Lookup, secret keyed.Hash) *Recorder {
	return &Recorder{rules: rules, lookup: lookup, secret: secret, draws: newRing[draw](maxDraws), trend: newTrend()}
}

// Regroup starts afresh after a change of the rules or the map, since counts in two units do not compare.
func (r *Recorder) Regroup(rules prefix.Rules, lookup Lookup) { *r = *New(rules, lookup, r.secret) }

// Drawn implements core.Observer.
func (r *Recorder) Drawn(now core.Instant, host prefix.Host) {
	d := draw{addr: host.Hi, prefix: r.identify(host), second: int32(now / time.Second), is4: host.Is4()}
	if d.is4 {
		d.addr = uint64(uint32(host.Lo))
	}
	if r.lookup != nil {
		d.as = r.lookup(host.Addr())
	}
	d.fresh = r.arrivals.weight(now, d.prefix)
	r.draws.add(d)
}

// Appeared implements core.Observer.
func (r *Recorder) Appeared(now core.Instant, host prefix.Host) {
	r.arrivals.add(now, r.identify(host))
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

// recent returns a copy of the last Window's draws, oldest first.
func (r *Recorder) recent(now core.Instant) []draw { return since(r.draws.all(), now-Window) }

func since(draws []draw, start core.Instant) []draw {
	for len(draws) > 0 && draws[0].at() < start {
		draws = draws[1:]
	}
	return draws
}

func (d *draw) at() core.Instant { return time.Duration(d.second) * time.Second }

func (d *draw) address() netip.Addr {
	if d.is4 {
		return prefix.V4(uint32(d.addr), 0).Addr()
	}
	if d.addr == 0 {
		return netip.IPv6Loopback()
	}
	return prefix.Host{Hi: d.addr}.Addr()
}
