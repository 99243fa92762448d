package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

func TestAChangeOutsideTheStateSucceedsOnlyOnceItsFolderIsSynced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "alice.key")
	var synced []string
	syncFolder = func(folder string) error {
		text, _ := os.ReadFile(filepath.Join(folder, "alice.key"))
		synced = append(synced, string(text))
		return syscall.EIO
	}
	t.Cleanup(func() { syncFolder = syncDir })
	for _, err := range []error{Create(path, []byte("made"), 0o600), Update(path, 0o600, func() ([]byte, error) { return []byte("changed"), nil }), Remove(path)} {
		if !errors.Is(err, syscall.EIO) {
			t.Errorf("a failed sync gives %v", err)
		}
	}
	if !slices.Equal(synced, []string{"made", "changed", ""}) {
		t.Errorf("at the syncs the file held %q", synced)
	}
}
