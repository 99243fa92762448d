package store

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

// slowRenames takes 12 seconds over each rename.
type slowRenames struct{ systemDisk }

func (d slowRenames) rename(from, to string) error {
	time.Sleep(12 * time.Second)
	return d.systemDisk.rename(from, to)
}

func TestASlowRenameLeavesARefusedFileOnTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var inForce atomic.Value
		k := keeperOn(t, slowRenames{}, &inForce)
		verdict := start(func() error {
			return k.ConfirmFiles(t.Context(), func() (NetworkFiles, error) { return filesOf("new"), nil }, func() error { return nil })
		})
		// The caller has long given up, and a process that ends here leaves this behind.
		time.Sleep(15 * time.Second)
		saved := string(k.store.LoadNetworkFiles().Signed[0])
		if <-verdict == nil {
			t.Fatal("the change was confirmed")
		}
		knownbug.Shows(t, "slow-rename-publish", saved != "old", "the disk has the %s file", saved)
		synctest.Wait()
		check(t, k.Close())
	})
}
