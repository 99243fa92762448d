package blackbox

import (
	"context"
	"syscall"

	"github.com/tessellate/peersample/audit/record"
)

// outageTrial has a voting network of two releases, whose link forges some proofs. A tenth of the daemons poll
// 20 times a second. First single daemons fail in every way, and then so many die that the rest are under their floor.
func outageTrial() *trial {
	const (
		all, floor, lost = 80, 64, 18
		loss, back       = 250, 340
	)
	t := newTrial(18980, all, floor)
	t.duration, t.forges = 420, true
	t.mark(between(3, 11)...)
	for i := range all {
		ask, answer := app((*client).askForVotes), setReplies(0, 0)
		switch i % 10 {
		case 1, 6:
			ask = (*client).schedule
		case 2, 7:
			answer = (*client).answerQueries
		case 3:
			ask = as("", "Poll", pollFast(0))
		}
		t.members[i].apps = []app{ask, answer}
		if i%10 == 4 {
			t.members[i].apps = append(t.members[i].apps, as("", "slow", atPace(1, 1, (*client).sampleSeldom)))
		}
	}
	for _, i := range between(45, 51) {
		t.members[i].release = previous
	}
	t.launch(0, between(0, all)...)
	t.add(60, keepMemory, between(0, all)...)
	disks := []string{"old", "empty", "good"}
	for i := range 20 {
		t.restart(70+6*float64(i), syscall.SIGKILL, disks[i%3], 11+i)
	}
	t.freeze(100, 103, 31, 33)
	t.freeze(110, 122, 32, 43)
	t.freeze(130, 170, 36, 53)
	t.cut(80, 120, map[int][]int{41: append(between(0, 41), between(42, all)...)})

	t.add(loss, stop(syscall.SIGKILL), between(all-lost, all)...)
	for turn, disk := range disks {
		t.restart(loss+30+15*float64(turn), syscall.SIGKILL, disk, 54+turn)
	}
	t.freeze(loss+75, loss+80, 57)
	for i := all - lost; i < all; i++ {
		t.add(back, start(disks[i%3]), i)
	}
	t.during(loss, back, record.Outage, between(0, 45)...)
	t.add(float64(t.duration-1), noteForms, 0)
	return t
}

func (c *client) sampleSeldom(ctx context.Context) {
	c.recordCall(ctx, record.Event{Kind: record.Seldom}, "Sample", `{"count":20,"pace":20}`)
}

func noteForms(_ context.Context, d *daemon) error {
	for form, count := range d.link.forger.counts() {
		d.trace.Write(record.Event{Kind: record.Carried, Node: d.address, Reason: form, Rate: float64(count) / d.trace.Now()})
	}
	return nil
}
