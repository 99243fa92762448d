package judge

import (
	"fmt"
	"slices"

	"github.com/tessellate/peersample/audit/record"
)

// trial judges a trial by the checks of any black box, and by its own.
func (r *run) trial(name string) ([]*Verdict, error) {
	identities := r.identities() // first, since a new ID shows a lost disk
	r.findDuties()
	verdicts := []*Verdict{
		r.departed(), identities, r.rounds(), r.refusals(), r.serving(), r.rate(), r.seen(),
		r.ages(), r.fields(), r.streams(), r.availability(), r.allowPartial(), r.minDistinct(),
	}
	switch name {
	case record.OverloadTrial, record.BurstsTrial:
		return append(verdicts, r.fair(), r.fairAtOnce(), r.servesOverloaded(), r.looksAlive()), nil
	case record.ShrinkTrial:
		return append(verdicts, r.lastingLoss(), r.warnedOfLoss(), r.resetLasts(), r.minimum(), r.statedReach()), nil
	case record.SeedsTrial:
		return append(verdicts, r.fair(), r.fairAtOnce(), r.quickRestarts(), r.withoutSeeds(), r.outlivesSeed(), r.withdrawals()), nil
	case record.LaunchTrial:
		return append(verdicts, r.minimum(), r.statedReach()), nil
	}
	return nil, fmt.Errorf("no trial is named %q", name)
}

// mustRefuse fails each round in a span. From sure on, the reason must be cut_off.
func (v *Verdict) mustRefuse(n *node, s span, sure float64, why string) {
	for _, e := range n.answers(s) {
		v.Checked++
		up, _ := find(n.running(), e.T)
		switch {
		case e.Kind == record.Round:
			v.fail(n, e.T, "served %s", why)
		case e.T >= max(sure, up.from+recoveryTime) && e.Reason != "cut_off":
			v.fail(n, e.T, "said %s, not cut_off, %s", e.Reason, why)
		}
	}
}

// mustServe fails a node that refuses from 60 s into a span, or gives no round
// then. It gives the time from the span's start to the end of the last refusal.
func (v *Verdict) mustServe(n *node, s span, after string) (took float64) {
	took = forever
	for _, e := range n.answers(s) {
		if e.Kind == record.Refusal {
			took = forever
		} else {
			took = min(took, e.T-s.from)
		}
	}
	if s.to-s.from <= recoveryTime+1 {
		return took
	}
	v.Checked++
	late := n.answers(span{s.from + recoveryTime, s.to})
	if i := slices.IndexFunc(late, func(e *record.Event) bool { return e.Kind == record.Refusal }); i >= 0 {
		v.fail(n, late[i].T, "refused with %s, %.1f s after %s", late[i].Reason, late[i].T-s.from, after)
	} else if len(late) == 0 {
		v.fail(n, s.from+recoveryTime, "gave no answer after %s", after)
	}
	return took
}

// lastingLoss checks that a node which lost over a third of the network refuses until reset-reach, over restarts too.
func (r *run) lastingLoss() *Verdict {
	v := newVerdict("refuses after a lasting loss")
	slowest := 0.0
	for _, n := range r.nodes {
		for _, s := range n.bars[lostNetwork] {
			lost := s.from - 1
			v.mustRefuse(n, span{lost + cutOffTime, s.to}, lost+recoveryTime, "after the loss, with no reset-reach")
			for _, e := range n.answers(s) {
				if e.Kind == record.Round {
					slowest = max(slowest, e.T-lost)
				}
			}
		}
	}
	v.notef("last round %.1f s after the loss", slowest)
	return v
}

func (r *run) warnedOfLoss() *Verdict {
	v := newVerdict("warned newcomers")
	for _, n := range r.nodes {
		for _, s := range n.bars[warnedOff] {
			v.mustRefuse(n, s, s.from, "while its peers were cut off")
		}
	}
	return v
}

// resetLasts checks that a node serves after reset-reach, and after each later restart.
func (r *run) resetLasts() *Verdict {
	v := newVerdict("reset-reach lasts")
	slowest := 0.0
	for _, n := range r.nodes {
		reset := n.resetAfter(0)
		for _, s := range n.undisturbed(n.running()) {
			switch {
			case s.to <= reset:
			case s.from <= reset+1:
				if took := v.mustServe(n, span{reset, s.to}, "reset-reach"); s.to-reset > recoveryTime {
					slowest = max(slowest, took)
				}
			default:
				after := fmt.Sprintf("a %s, %.0f s after reset-reach", n.cause(s.from), s.from-reset)
				v.notef("%s served %.1f s after %s", n.address, v.mustServe(n, s, after), after)
			}
		}
	}
	v.notef("with no restart, the slowest served %.1f s after reset-reach", slowest)
	return v
}

// minimum checks min-prefixes. A node that was serving has 60 s to notice, since the shortfall may be marginal.
func (r *run) minimum() *Verdict {
	v := newVerdict("min-prefixes")
	slowest := 0.0
	for _, n := range r.nodes {
		for _, s := range n.bars[underMinimum] {
			for _, l := range n.lives {
				judged := span{max(s.from, l.from), min(s.to, l.to)}
				if before, _ := n.roundsAround(s.from); before >= l.from {
					judged.from += recoveryTime
					for _, e := range n.answers(s) {
						if e.Kind == record.Round {
							slowest = max(slowest, e.T-s.from+1)
						}
					}
				}
				v.mustRefuse(n, judged, s.from+recoveryTime, fmt.Sprintf("under its min-prefixes of %d", l.minPrefixes))
			}
		}
	}
	v.notef("last round %.1f s after the network fell short", slowest)
	return v
}

// withoutSeeds checks that a node with neither memory nor seed does not trust its
// callers, and serves once it has a seed or reset-reach. With min-prefixes the wait
// is not judged: the documents describe it, but the design promises 60 s with any disk.
func (r *run) withoutSeeds() *Verdict {
	v := newVerdict("no memory and no seed")
	for _, n := range r.nodes {
		for _, s := range n.bars[seedless] {
			if n.lives[0].minPrefixes == 0 {
				v.mustRefuse(n, s, forever, "with no memory and no seed")
			}
			if up, ok := find(n.running(), s.to); ok {
				after := "a seed's return"
				if slices.Contains(n.resets, s.to) {
					after = "reset-reach"
				}
				_, first := n.roundsAround(s.from)
				v.mustServe(n, span{s.to, up.to}, after)
				v.notef("%s (%s, min-prefixes %d) first served %.1f s after %s", n.address, n.cause(s.from), n.lives[0].minPrefixes, first-s.to, after)
			}
		}
	}
	return v
}

// outlivesSeed checks that one list from a seed is enough.
func (r *run) outlivesSeed() *Verdict {
	v := newVerdict("one list is enough")
	r.each(record.Listed, func(_ *node, e *record.Event) {
		if n := r.byAddress[e.Peer]; n != nil {
			up, _ := find(n.undisturbed(n.running()), e.T)
			took := v.mustServe(n, up, "a start whose only seed died")
			v.notef("%s (min-prefixes %d) served after %.1f s", n.address, n.lives[0].minPrefixes, took)
		}
	})
	return v
}

// returned gives, for each node, the sorted times at which another node returned it.
func (r *run) returned() map[string][]float64 {
	times := map[string][]float64{}
	r.each(record.Round, func(n *node, e *record.Event) {
		for _, p := range e.Peers {
			if p != n.address && r.byAddress[p] != nil {
				times[p] = append(times[p], e.T)
			}
		}
	})
	for _, t := range times {
		slices.Sort(t)
	}
	return times
}

func within(times []float64, s span) []float64 {
	first, _ := slices.BinarySearch(times, s.from)
	last, _ := slices.BinarySearch(times, s.to)
	return times[first:max(first, last)]
}

// withdrawals checks that not serving lasts until its expiry or a restart, and no longer.
func (r *run) withdrawals() *Verdict {
	v := newVerdict("set-serving expires")
	returned := r.returned()
	for _, n := range r.nodes {
		for _, h := range n.hidden {
			if early := within(returned[n.address], span{h.from + maxAge, h.to}); len(early) > 0 {
				v.fail(n, early[0], "was returned %.1f s after it was set to not serving", early[0]-h.from)
			}
			for _, s := range n.offered() {
				if s.from < h.to || s.from > h.to+shortestExcuse || s.to-s.from < maxUnseen {
					continue
				}
				v.Checked++
				if again := within(returned[n.address], span{s.from, s.from + maxUnseen}); len(again) > 0 {
					v.notef("%s was returned again after %.1f s", n.address, again[0]-s.from)
				} else {
					v.fail(n, s.from, "was not returned in the 2 minutes after the setting ended")
				}
			}
		}
	}
	return v
}
