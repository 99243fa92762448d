package core

import (
	"fmt"
	"testing"
	"time"
)

// jobs take four rounds a second, as one new user after another, beside a steady user.
type jobs struct {
	// Jobs that retire are the same caller's as the steady user.
	retire       bool
	steadyRounds int
	// Each user lasts so long, and takes its rounds in bunches that are so far apart.
	lasts, apart    time.Duration
	theirs, steadys dealtTooSoon
	// draws a second are those at the end.
	draws int
}

type dealtTooSoon struct{ samples, tooSoon float64 }

func (d *dealtTooSoon) share() float64 { return d.tooSoon / max(d.samples, 1) }

func (d *dealtTooSoon) take(o *outage, user *Client, rounds int) {
	for range rounds {
		round, _ := o.victim.Sample(o.now, Request{Count: 20, Client: user}, nil)
		d.samples, d.tooSoon = d.samples+float64(len(round.Peers)), d.tooSoon+float64(round.TooSoon)
	}
}

// run counts the second minute of a loss.
func (j *jobs) run(t *testing.T, lost float64) {
	o := newOutage(t, 1000, *sweepSeed)
	var kin *Kin
	if j.retire {
		kin = new(Kin)
	}
	steady, latest := &Client{Kin: kin}, &Client{Kin: kin}
	o.ask = func() {
		j.steadys.take(o, steady, j.steadyRounds)
		if o.now%j.lasts == 0 {
			if j.retire {
				o.victim.Retire(latest)
			}
			latest = &Client{Kin: kin}
		}
		if o.now%j.apart == 0 {
			j.theirs.take(o, latest, int(j.apart/Step))
		}
	}
	o.settle(Config{})
	o.lose(lost)
	o.idle(time.Minute)
	j.theirs, j.steadys = dealtTooSoon{}, dealtTooSoon{}
	o.idle(time.Minute)
	j.draws = o.victim.view.DrawsPerSecond()
}

func TestUsersThatRetireLeaveSeatsForTheNextAtAnyDepth(t *testing.T) {
	t.Parallel()
	for _, lost := range []float64{0, 12, 17, 19, 21, 23} {
		for name, j := range map[string]jobs{
			"brief ones beside a usual user": {steadyRounds: 1, lasts: time.Second, apart: time.Second},
			"brief ones beside a fast user":  {steadyRounds: 3, lasts: time.Second, apart: time.Second},
			"long ones alone":                {lasts: 10 * time.Second, apart: Step},
		} {
			t.Run(fmt.Sprint(name, " ", lost), func(t *testing.T) {
				t.Parallel()
				j.retire = true
				if j.run(t, lost); j.theirs.samples < 4000 || max(j.theirs.share(), j.steadys.share()) > 0.01 {
					t.Errorf("the jobs got %+v, and the steady user %+v", j.theirs, j.steadys)
				}
			})
		}
	}
}

func TestJobsWithNewNamesCostASteadyUserNoSeats(t *testing.T) {
	t.Parallel()
	for _, lost := range []float64{0, 12, 17} {
		for _, steadyRounds := range []int{1, 3} {
			for _, j := range []jobs{
				{lasts: 2 * Step, apart: Step}, {lasts: 2 * Step, apart: 2 * Step},
				{lasts: time.Second, apart: Step}, {lasts: time.Second, apart: time.Second}, {lasts: 2 * time.Second, apart: Step},
			} {
				t.Run(fmt.Sprint(lost, steadyRounds, j.lasts, j.apart), func(t *testing.T) {
					t.Parallel()
					j.steadyRounds = steadyRounds
					if j.run(t, lost); j.theirs.samples < 4000 || max(j.theirs.share(), j.steadys.share()) > 0.01 || j.draws > 200 {
						t.Errorf("the jobs got %+v, and the steady user %+v, at %d draws a second", j.theirs, j.steadys, j.draws)
					}
				})
			}
		}
	}
}

func TestJobsThatComeSecondsApartFindSeatsUnderTheFloor(t *testing.T) {
	t.Parallel()
	for _, lasts := range []time.Duration{6 * time.Second, 7 * time.Second, 8 * time.Second} {
		o := newOutage(t, 1000, *sweepSeed)
		steady, job := new(Client), new(Client)
		var theirs, steadys dealtTooSoon
		o.ask = func() {
			steadys.take(o, steady, 1)
			if at := o.now % (lasts + 20*time.Second); at < lasts {
				theirs.take(o, job, 1)
			} else {
				job = new(Client)
			}
		}
		o.settle(Config{})
		o.lose(22)
		o.idle(time.Minute)
		theirs = dealtTooSoon{}
		if o.idle(5 * time.Minute); theirs.samples < 1000 || theirs.share() > 0.15 {
			t.Errorf("jobs of %v got %+v", lasts, theirs)
		}
	}
}
