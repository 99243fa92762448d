package blackbox

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/tessellate/peersample/audit/record"
)

const trialDuration = 420 // seconds

var trials = map[string]func() *trial{
	record.OverloadTrial: overloadTrial,
	record.ErodeTrial:    erodeTrial,
	record.ShrinkTrial:   shrinkTrial,
	record.SeedsTrial:    seedsTrial,
	record.LaunchTrial:   launchTrial,
	record.ShallowTrial:  shallowTrial,
	record.KeysTrial:     keysTrial,
	record.PollsTrial:    pollsTrial,
	record.SignedTrial:   signedTrial,
	record.UpgradeTrial:  upgradeTrial,
	record.LinksTrial:    linksTrial,
	record.BusyTrial:     busyTrial,
	record.WaysTrial:     waysTrial,
	record.IdleTrial:     idleTrial,
	record.SyncTrial:     syncTrial,
	record.CuresTrial:    curesTrial,
	record.RollingTrial:  rollingTrial,
	record.FastTrial:     fastTrial,
	record.OutageTrial:   outageTrial,
	record.FourTrial:     func() *trial { return pacedTrial(18982, 4) },
	record.TwentyTrial:   func() *trial { return pacedTrial(18984, 20) },
}

// RunTrial is Run for one of the trials: a network of its own, behind a link with delay and loss.
func RunTrial(ctx context.Context, name, binary, dir string) error {
	build, ok := trials[name]
	if !ok {
		return fmt.Errorf("no trial is named %q", name)
	}
	t := build()
	t.events = []record.Event{{Kind: record.Trial, Reason: name}}
	if t.setUp != nil {
		err := t.setUp(binary)
		if err != nil {
			return err
		}
	}
	var addresses []string
	for _, m := range t.members {
		addresses = append(addresses, m.address)
		slices.SortStableFunc(m.steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	}
	if t.members[0].namespace != "" {
		return t.run(ctx, binary, dir)
	}
	var err error
	if t.link, err = newLink(addresses, t.modems, t.forges); err != nil {
		return err
	}
	defer t.link.close()
	err = t.run(ctx, binary, dir)
	// A relay that falls behind loses packets, which no daemon can tell from a cut.
	for _, p := range t.link.ports {
		if drops := kernelDrops(netip.AddrPortFrom(p.inner.Addr(), p.inner.Port()-1)); drops != "0" {
			fmt.Printf("starved: the relay lost %s packets to %s\n", drops, p.outer.LocalAddr())
		}
	}
	return err
}

// overloadTrial lays each burden on one serving daemon, and on one newcomer from its start.
// Two more daemons have their API misused.
func overloadTrial() *trial {
	const founding, from, joining, to = 46, 80, 110, 340
	t := newTrial(18946, founding+len(burdens), 37)
	t.mark(40, 41, 42, 43)
	t.launch(0, between(0, founding)...)
	t.add(from, hog(to-from), 4, 5)
	for i, b := range burdens {
		phase := float64(i) / float64(len(burdens))
		t.add(from+phase, overload(b, to-from), 10+i)
		t.add(joining+phase+0.08, start("empty"), founding+i)
		t.add(joining+phase+0.08, overload(b, to-joining), founding+i)
	}
	return t
}

// shrinkTrial loses 46 daemons of 72 for good, two of the three seeds among them. Those
// from 20 to 27 have a floor that the network had outgrown, so only their usual size stops them.
func shrinkTrial() *trial {
	const (
		founding, left = 72, 28 // less the two seeds
		loss, accept   = 80, 210
		right, low     = 58, 21
		early, late    = founding, founding + 1
	)
	t := newTrial(18948, founding+2, right)
	t.require(low, append(between(20, left), late)...)
	t.seed([]int{1, 2}, 7, 9, 11, 13, 21, 23)
	t.launch(0, between(0, founding)...)
	t.add(loss, stop(syscall.SIGKILL), append(between(left, founding), 1, 2)...)

	// None of these is a way round the refusal.
	t.restart(160, syscall.SIGKILL, "good", 3, 24)
	t.restart(160, syscall.SIGKILL, "damaged", 16)
	t.add(165, start("empty"), early)
	t.add(accept, resetReach, 4)
	t.add(accept, reloadBadFile(low), 19)
	t.add(accept, reload(low), 25)
	t.add(accept, reload(low-1), 26)

	// Each of these is: a floor that the rest meet, and reset-reach.
	t.add(accept, reload(low), append(between(5, 12), 0, early)...)
	t.add(accept, setFloor(low), between(12, 18)...)
	t.add(accept, resetReach, slices.Concat(between(5, 19), between(20, 24), []int{0, 27})...)
	t.add(accept, edit(low), 18)
	t.add(accept, edit(low-1), 27)
	t.restart(accept+1, syscall.SIGTERM, "good", 18, 27)

	// It lasts over a restart, unless only the API was told.
	t.restart(accept+2, syscall.SIGKILL, "good", 6, 7)
	t.restart(accept+10, syscall.SIGTERM, "good", 8, 9)
	t.restart(accept+18, syscall.SIGKILL, "good", 20, 21)
	t.restart(accept+70, syscall.SIGKILL, "good", 10, 11)
	t.restart(accept+80, syscall.SIGKILL, "good", 22, 23)
	t.restart(accept+90, syscall.SIGKILL, "empty", 5)
	t.add(accept+100, start("empty"), late)
	t.restart(accept+110, syscall.SIGKILL, "good", 12, 13)
	t.add(accept+110, reload(right), 14)
	return t
}

// erodeTrial has an outgrown floor. A short visit must not raise the usual size, nor a slow cut wear it down.
// A daemon that has lost its disk must go by the size that its peers state.
func erodeTrial() *trial {
	const founding, visitors, left = 36, 26, 18
	t := newTrial(18954, founding+visitors, 10)
	t.launch(0, between(0, founding)...)
	t.launch(145, between(founding, founding+visitors)...)
	t.add(180, stop(syscall.SIGKILL), between(founding, founding+visitors)...)
	t.restart(185, syscall.SIGKILL, "good", 4)
	for i := left; i < founding; i++ {
		t.add(230+8*float64(i-left), stop(syscall.SIGKILL), i)
	}
	t.restart(300, syscall.SIGKILL, "good", 5)
	t.restart(380, syscall.SIGKILL, "good", 6)
	t.restart(385, syscall.SIGKILL, "empty", 7)
	return t
}

// seedsTrial has no seed from 80 s to 280 s.
func seedsTrial() *trial {
	const founding, gone, blackout, back = 64, 80, 190, 280
	t := newTrial(18950, founding+4, 52)
	t.mark(40, 41, 42, 43)
	t.launch(0, between(0, founding)...)
	t.add(gone, stop(syscall.SIGKILL), 0, 1, 2)
	t.add(back, start("good"), 0)

	t.restart(100, syscall.SIGKILL, "good", 4, 5)
	t.restart(106, syscall.SIGKILL, "damaged", 6, 7)
	t.restart(112, syscall.SIGKILL, "empty", 8, 9, 10)
	t.add(120, start("empty"), founding, founding+1)
	t.add(210, reloadSeed(t.members[3].address), founding+1)

	// Each of two newcomers has one seed, which dies as soon as it has sent a list.
	for i, seed := range []int{12, 13} {
		newcomer := founding + 2 + i
		t.seed([]int{seed}, newcomer)
		t.add(89, dieAfterList(newcomer), seed)
		t.add(90, start("empty"), newcomer)
	}

	// Most of the daemons die at once, and have only their disks to come back with.
	for i := 14; i < founding; i++ {
		t.restart(blackout+float64(i)/100, syscall.SIGKILL, "good", i)
	}

	t.add(210, withdrawFor(60), 14, 15)
	t.add(220, serve(false), 15, 16) // outlasts the expiry, but not a restart
	t.restart(285, syscall.SIGTERM, "good", 16)
	t.add(40, lease(160), 11)
	t.add(270, lease(148), 11)
	return t
}

// launchTrial starts under the floor, and later loses a quarter of its daemons for a while.
// Four have a floor of two thirds, so only their usual size may stop them.
func launchTrial() *trial {
	const all, early, right = 40, 16, 32
	t := newTrial(18952, all, right)
	t.require(26, 4, 5, 20, 21)
	t.require(46, 6, 22)
	t.launch(0, between(0, early)...)
	t.launch(90, between(early, all)...)
	t.add(120, resetReach, 6)
	t.add(160, setFloor(50), 8)
	t.add(160, reload(50), 9)
	t.add(170, reload(right), 10)
	t.add(170, reloadBadFile(50), 11)
	t.add(200, reload(right), 8)
	t.add(220, stop(syscall.SIGKILL), between(30, all)...)
	t.restart(250, syscall.SIGKILL, "good", 5, 7)
	t.add(330, start("good"), between(30, all)...)
	return t
}

// trial builds a network in which each daemon has a /16 of its own, and the first three are the seeds.
type trial struct {
	network
	modems []int                     // the members that send through one
	forges bool                      // its link does
	setUp  func(binary string) error // what must be done first, if anything
}

// newTrial uses the port and the one after it.
func newTrial(port, size, floor int) *trial {
	t := &trial{network: network{duration: trialDuration, probed: true}}
	for i := range size {
		t.members = append(t.members, member{address: fmt.Sprintf("127.%d.77.4:%d", 101+i, port), minPrefixes: floor})
	}
	t.seed(between(0, seeds), between(0, size)...)
	return t
}

func between(from, to int) []int {
	var all []int
	for i := from; i < to; i++ {
		all = append(all, i)
	}
	return all
}

func (t *trial) seed(with []int, who ...int) {
	var addresses []string
	for _, i := range with {
		addresses = append(addresses, t.members[i].address)
	}
	for _, i := range who {
		t.members[i].seeds = addresses
	}
}

func (t *trial) require(prefixes int, who ...int) {
	for _, i := range who {
		t.members[i].minPrefixes = prefixes
	}
}

// mark has the judge count daemons as hostile.
func (t *trial) mark(who ...int) {
	for _, i := range who {
		t.layout += fmt.Sprintf("attacker %s 1\n", record.Prefix(t.members[i].address))
	}
}

func (t *trial) add(at float64, do action, who ...int) {
	for _, i := range who {
		t.members[i].steps = append(t.members[i].steps, step{at, do})
	}
}

func (t *trial) launch(at float64, who ...int) {
	for turn, i := range who {
		t.add(at+float64(turn)/10, start("empty"), i)
	}
}

// restart leaves a daemon down for 5 s.
func (t *trial) restart(at float64, signal syscall.Signal, disk string, who ...int) {
	t.add(at, stop(signal), who...)
	t.add(at+5, start(disk), who...)
}

func (t *trial) freeze(from, to float64, who ...int) {
	t.add(from, send(record.Pause, syscall.SIGSTOP), who...)
	t.add(to, send(record.Resume, syscall.SIGCONT), who...)
}

// during tells the judge of a condition, and does nothing to the daemons.
func (t *trial) during(from, to float64, condition string, who ...int) {
	t.add(from, tell(record.Event{Kind: record.Begin, Reason: condition}), who...)
	t.add(to, tell(record.Event{Kind: record.End, Reason: condition}), who...)
}

func tell(e record.Event) action {
	return func(_ context.Context, d *daemon) error {
		told := e
		told.Node = d.address
		d.trace.Write(told)
		return nil
	}
}

func resetReach(ctx context.Context, d *daemon) error {
	d.note(record.Reset)
	d.client.mustCall(ctx, "ResetReach", "{}")
	return nil
}

func withdrawFor(seconds float64) action {
	return func(ctx context.Context, d *daemon) error {
		d.trace.Write(record.Event{Kind: record.Withdraw, Node: d.address, For: seconds})
		d.client.mustCall(ctx, "SetServing", fmt.Sprintf(`{"serving":false,"expiresIn":"%gs"}`, seconds))
		return nil
	}
}

// lease renews a lease of 10 s every 3 s, for so many seconds.
func lease(seconds int) action {
	const term, every = 10, 3
	return func(ctx context.Context, d *daemon) error {
		for range seconds / every {
			d.trace.Write(record.Event{Kind: record.Offer, Node: d.address, For: term})
			d.client.mustCall(ctx, "SetServing", fmt.Sprintf(`{"serving":true,"expiresIn":"%ds"}`, term))
			sleep(ctx, every*time.Second)
		}
		return nil
	}
}

// dieAfterList kills a daemon once it has sent a list to another. If it sends
// none it lives, and the judge finds nothing to judge.
func dieAfterList(to int) action {
	return func(ctx context.Context, d *daemon) error {
		select {
		case <-d.link.silenceAfterList(d.index, to):
			d.trace.Write(record.Event{Kind: record.Listed, Node: d.address, Peer: d.link.ports[to].outer.LocalAddr().String()})
			d.stop(syscall.SIGKILL)
		case <-time.After(time.Minute):
		case <-ctx.Done():
		}
		return nil
	}
}
