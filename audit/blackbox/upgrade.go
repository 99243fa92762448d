package blackbox

import (
	"context"
	"syscall"

	"github.com/tessellate/peersample/audit/record"
)

// The earlier releases, which the script audit/trials builds.
const secondRelease, thirdRelease = "a150881", "db8106c"

// upgradeTrial upgrades a network of the third release, a daemon every 6 s. Four still run the second.
func upgradeTrial() *trial {
	const all = 40
	t := newTrial(18962, all, 32)
	t.mark(between(36, all)...)
	t.launch(0, between(0, all)...)
	for i := range all {
		t.members[i].release = thirdRelease
		if i%10 == 3 {
			t.members[i].release = secondRelease
		}
		at := 100 + 6*float64(i)
		t.add(at, upgrade, i)
		t.restart(at, syscall.SIGTERM, "good", i)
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
