package main

import (
	"testing"

	"github.com/tessellate/peersample/examples/chain/snowman"
	"github.com/tessellate/peersample/internal/knownbug"
)

func TestARestartInAHaltWithNoRoomForBlocksLogsNoReason(t *testing.T) {
	doubt := func(pending int) snowman.Doubt {
		dir := t.TempDir()
		v := openValidator(t, dir)
		extend(t, v)
		pollHosts(t, v, 20, 2)
		for range pending {
			extend(t, v)
		}
		must(t, v.store.Close())
		v = openValidator(t, dir)
		for range 12 { // three minutes
			pollHosts(t, v, 20, 1)
		}
		return v.ledger.doubt
	}
	if got := doubt(1); got != snowman.HostsAway {
		t.Errorf("with room for blocks it logs %q", got)
	}
	knownbug.Shows(t, "halt-without-reason", doubt(snowman.MaxPending) == "", "it waits, and does not say why")
}
