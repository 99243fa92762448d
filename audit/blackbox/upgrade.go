package blackbox

import (
	"context"
	"syscall"

	"github.com/tessellate/peersample/audit/record"
)

// previous is release 0.8.2, which the script audit/trials builds.
const previous = "9d205b9"

// upgradeTrial upgrades a network of the previous release, a daemon every 6 s.
func upgradeTrial() *trial {
	const all = 40
	t := newTrial(18962, all, 32)
	t.mark(between(36, all)...)
	t.launch(0, between(0, all)...)
	for i := range all {
		t.members[i].release = previous
		at := 100 + 6*float64(i)
		t.add(at, upgrade, i)
		t.restart(at, syscall.SIGTERM, "good", i)
	}
	return t
}

// rollingTrial upgrades a voting network of the previous release, a daemon every 6 s. By then
// each has kept two signed files, of which the first changed the publishers.
func rollingTrial() *trial {
	const all = 40
	t := newTrial(18976, all, 32)
	t.mark(between(36, all)...)
	t.launch(0, between(0, all)...)
	for i := range all {
		answer := setReplies(0, 0)
		if i%5 == 2 {
			answer = (*client).answerQueries
		}
		t.members[i].release, t.members[i].apps = previous, []app{(*client).askForVotes, answer}
		at := 100 + 6*float64(i)
		t.add(at, upgrade, i)
		t.restart(at, syscall.SIGTERM, "good", i)
	}
	t.setUp = func(string) error {
		p := t.newPress("./peersample-" + previous)
		t.install(p.file(networkName, 1, 32, "abc", "ab"), 1, 32, between(0, all)...)
		p.change(1)
		t.release(20, p.file(networkName, 2, 32, "cde", "acdp"), 2, 32, 5)
		p.more = "rotation = 1\n"
		t.release(50, p.file(networkName, 3, 32, "cde", "de"), 3, 32, 6)
		// Half of the daemons are new by now, so this one must cross between the releases.
		t.release(227, p.file(networkName, 4, 32, "cde", "ce"), 4, 32, 7)
		return p.err
	}
	return t
}

// upgrade takes a last status just before the stop. An earlier one would not show what
// the disk holds, since a daemon forgets a peer that is down for its own upgrade.
func upgrade(ctx context.Context, d *daemon) error {
	d.client.recordCall(ctx, record.Event{Kind: record.Status}, "Status", "{}")
	d.release = ""
	return nil
}
