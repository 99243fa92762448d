package view

import (
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/exchange"
	"github.com/tessellate/peersample/internal/pool"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/reach"
)

// A slot is stubborn: its seed ranks whatever the node hears of during a tenure, and
// the better-ranked takes the seat for what is left of it. So being heard of a hundred
// times has the same effect as being heard of once.

const (
	// usualSamples is what a client takes each second. A tenure has a contest
	// between each two of its samples, and at most maxContests.
	usualSamples = 80
	maxContests  = 3
)

// contest passes a seat around inside its prefix, when that has so many hosts that each
// is seldom seated. It moves samples within a prefix, and never between prefixes.
type contest struct {
	// rival is the best-ranked outsider since the last contest, or zero.
	rival prefix.Host
	// held counts the tenure's contests, each of which ranks afresh.
	held uint8
	// open admits outsiders of every subnet. Otherwise only the holder's own may be a crowd.
	open bool
}

// OfferPrefix lets a prefix that has just entered the memory take slots. It outranks any one
// slot's choice with the chance that it is the best of all prefixes, so the view stays uniform
// while the memory grows. It takes several only in a new view where it has missed none, and a
// prefix leaves the memory only by giving up a seat, so leaving and returning gains nothing.
func (v *View) OfferPrefix(key prefix.Key, host prefix.Host) {
	if _, seated := v.seated[key]; seated || v.gate.Phase() < reach.Filling {
		return
	}
	stride := max(int(v.pool.Population()), 1)
	if v.gate.Phase() == reach.Serving || v.missed[key] || len(v.missed) == len(v.slots) {
		stride = max(stride, len(v.slots))
	}
	for i := v.x.Random.IntN(stride); i < len(v.slots); i += stride {
		v.invite(i, host, 0)
	}
}

// Behind reports whether the view has yet to follow the memory's growth, in over a twentieth of its slots.
func (v *View) Behind() bool { return v.invited > len(v.slots)/20 }

// Wants reports whether a host that has no place in the memory leads a slot's next contest.
func (v *View) Wants(key prefix.Key, host prefix.Host) bool { return v.led(key, host) != nil }

// OfferHost enters such a host in that contest.
func (v *View) OfferHost(key prefix.Key, host prefix.Host) {
	if s := v.led(key, host); s != nil {
		s.rival = host
	}
}

func (v *View) led(key prefix.Key, host prefix.Host) *slot {
	i, seated := v.seated[key]
	if !seated || v.gate.Phase() != reach.Serving {
		return nil
	}
	s := &v.slots[i]
	if !s.open && host.Subnet() != s.holder.Host.Subnet() {
		return nil
	}
	if s.search != nil || v.alarms[i] >= s.ends-notice || !s.rival.IsZero() && s.ranking.compare(host, s.rival, s.held+1) >= 0 {
		return nil
	}
	return s
}

// awaitContest sets a holding slot's alarm, for its next contest or else its reseeding.
func (v *View) awaitContest(i int) {
	s := &v.slots[i]
	v.alarms[i] = s.ends - notice
	for contests := min(usualSamples/v.draws-1, maxContests); int(s.held) < contests; s.held++ {
		if at := s.ends - v.tenure + v.tenure*time.Duration(2*s.held+1)/time.Duration(2*contests+1); at > v.x.Now() {
			v.alarms[i] = min(v.alarms[i], at)
			return
		}
	}
}

// holdContest ranks the rival with the hosts that have places, so that calling
// gains a host nothing over being remembered.
func (v *View) holdContest(i int) {
	s := &v.slots[i]
	if s.held++; !s.rival.IsZero() {
		hosts := v.pool.AppendHosts(append(make([]prefix.Host, 0, pool.Places+1), s.rival), s.holder.Prefix)
		winner := slices.MinFunc(hosts, func(a, b prefix.Host) int { return s.ranking.compare(a, b, s.held) })
		if s.rival = (prefix.Host{}); winner != s.holder.Host {
			v.invite(i, winner, s.holder.Prefix)
		}
	}
	v.awaitContest(i)
}

// invite makes a host a slot's choice, once it is verified, if the slot's seed is then the
// same, and it is still that of the given prefix. Zero stands for any.
func (v *View) invite(i int, host prefix.Host, within prefix.Key) {
	s := &v.slots[i]
	seed := s.ranking.seed
	if s.search == nil && s.holder.Prefix == 0 {
		return
	}
	v.invited++
	v.challenge(host, func(r *exchange.Reply) {
		switch v.invited--; {
		case r == nil || s.ranking.seed != seed || within != 0 && within != s.holder.Prefix:
		case s.search != nil:
			s.search.guest = new(*r)
		default:
			s.rival = prefix.Host{}
			v.put(i, r)
		}
	})
}
