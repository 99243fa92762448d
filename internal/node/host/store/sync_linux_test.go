package store

import (
	"path/filepath"
	"testing"
)

func TestADirectoryThatCannotBeSyncedIsNoFault(t *testing.T) {
	if err := syncDir("/proc"); err != nil {
		t.Error(err)
	}
	if syncDir(filepath.Join(t.TempDir(), "gone")) == nil {
		t.Error("a missing directory passes for synced")
	}
}
