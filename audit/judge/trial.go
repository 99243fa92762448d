package judge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tessellate/peersample/audit/record"
)

// trial judges a trial by the checks of any black box, and by its own.
func (r *run) trial(name string) ([]*Verdict, error) {
	r.findDuties()
	verdicts := []*Verdict{r.departed(), r.identities(), r.rounds(), r.refusals(), r.serving(), r.rate(), r.seen(), r.availability()}
	if name == record.UpgradeTrial { // the earlier releases lack some of what the other checks call
		return append(verdicts, r.fair(), r.fairAtOnce(), r.upgrades()), nil
	}
	verdicts = append(verdicts, r.ages(), r.fields(), r.streams(), r.lookAhead(), r.allowPartial(), r.minDistinct(), r.health(), r.statedReach())
	switch name {
	case record.ShallowTrial:
		return append(verdicts, r.fair(), r.fairAtOnce(), r.servingRule(), r.acrossCuts(), r.servesThroughLoss()), nil
	case record.KeysTrial:
		return append(verdicts, r.fair(), r.fairAtOnce(), r.servingRule(), r.clones()), nil
	case record.PollsTrial:
		return r.voting(verdicts, r.withdrawals()), nil
	case record.LinksTrial:
		return r.voting(verdicts, r.linksRecover(), r.bottlenecks(record.Thin, "uplink")), nil
	case record.BusyTrial:
		return r.voting(verdicts, r.slowHandlers(), r.bottlenecks(record.Slow, "application"), r.crowds(), r.unreadStreams()), nil
	case record.WaysTrial:
		return r.voting(verdicts, r.independentPolls(), r.queriesChange()), nil
	case record.FastTrial:
		return append(verdicts, r.fair(), r.fairAtOnce(), r.polls(), r.freshVotes(), r.nothingTooSoon(), r.independentUsers()), nil
	case record.OutageTrial:
		return r.voting(verdicts, r.servingRule(), r.acrossCuts(), r.servesThroughLoss(), r.refusesSlowCallers(), r.everyForm()), nil
	case record.FourTrial, record.TwentyTrial:
		return r.voting(verdicts, r.servingRule(), r.acrossCuts(), r.servesThroughLoss(), r.keepsPace(), r.nothingTooSoon(), r.independentUsers(), r.quorums(),
			r.verifiedNeighbours(), r.neighboursFollowService(), r.neighboursLast(), r.fairNeighbours()), nil
	case record.IdleTrial:
		return r.voting(verdicts, r.passedOver(), r.saysStandby(), r.notLured()), nil
	case record.SyncTrial:
		return r.voting(verdicts, r.passedOver(), r.saysStandby(), r.syncs(), r.servingRule(), r.namesWithdrawn()), nil
	case record.RollingTrial:
		return r.voting(verdicts, r.upgrades(), r.badFiles(), r.fileInForce()), nil
	case record.SignedTrial, record.CuresTrial:
		return append(verdicts, r.servingRule(), r.badFiles(), r.fileInForce()), nil
	case record.OverloadTrial:
		return append(verdicts, r.fair(), r.fairAtOnce(), r.servesOverloaded(), r.looksAlive(), r.validJunk(), r.hogs()), nil
	case record.ShrinkTrial, record.LaunchTrial:
		return append(verdicts, r.servingRule(), r.floors()), nil
	case record.ErodeTrial:
		return append(verdicts, r.servingRule()), nil
	case record.SeedsTrial:
		return append(verdicts, r.fair(), r.fairAtOnce(), r.outlivesSeed(), r.withdrawals()), nil
	}
	return nil, fmt.Errorf("no trial is named %q", name)
}

// voting gives the checks of any network that votes, between those of a black box and a trial's own.
func (r *run) voting(usual []*Verdict, own ...*Verdict) []*Verdict {
	return slices.Concat(usual, []*Verdict{r.fair(), r.fairAtOnce(), r.polls(), r.freshVotes(), r.trueVotes(), r.votesArrive()}, own)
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

// servingRule allows no round while too few prefixes are live. Only a process that
// was there when the shortfall began has time to notice it.
func (r *run) servingRule() *Verdict {
	v := newVerdict("refuses below required")
	slowest := 0.0
	for _, n := range r.nodes {
		for _, s := range n.bars {
			began := s.from - 1
			for _, e := range n.answers(s.span) {
				up, _ := find(n.running(), e.T)
				now := n.seconds[int(e.T)]
				if e.Kind == record.Round {
					slowest = max(slowest, e.T-began)
				}
				if up.from < began && e.T < began+s.notice {
					continue
				}
				v.Checked++
				switch {
				case e.Kind == record.Round:
					v.fail(n, e.T, "served with %.0f live prefixes, a floor of %.0f and a usual size of %.0f", now.live, now.floor, now.leastUsual)
				case e.T >= max(began, up.from)+recoveryTime && e.Reason != "cut_off":
					v.fail(n, e.T, "said %s, not cut_off, with %.0f live prefixes of %.0f required", e.Reason, now.live, now.required(now.leastUsual))
				}
			}
		}
	}
	v.notef("last round %.1f s into a shortfall", slowest)
	return v
}

// floors checks that the status shows the floor that the last start, good reload or call has set.
func (r *run) floors() *Verdict {
	v := newVerdict("floors are applied")
	r.each(record.Status, func(n *node, e *record.Event) {
		if s := n.settingsAt(e.T); e.Call.Asked > s.at+signalSlack {
			if v.Checked++; e.Call.Answer.Floor != s.floor {
				v.fail(n, e.T, "has a floor of %d, not %d, after %s", e.Call.Answer.Floor, s.floor, cmp.Or(s.how, "a start"))
			}
		}
	})
	return v
}

// outlivesSeed checks that one list from a seed is enough.
func (r *run) outlivesSeed() *Verdict {
	v := newVerdict("one list is enough")
	r.each(record.Listed, func(_ *node, e *record.Event) {
		if n := r.byAddress[e.Peer]; n != nil {
			up, _ := find(n.undisturbed(n.running()), e.T)
			took := v.mustServe(n, up, "a start whose only seed died")
			v.notef("%s served after %.1f s", n.address, took)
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
// A lease that has lapsed counts as that setting.
func (r *run) withdrawals() *Verdict {
	v := newVerdict("set-serving and the lease")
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
