package blackbox

import (
	"context"
	"syscall"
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

func upgrade(_ context.Context, d *daemon) error {
	d.release = ""
	return nil
}
