//go:build !windows

package store

import (
	"errors"
	"os"
	"syscall"
)

// syncDir succeeds on a file system that can't sync a directory, such as a virtual
// machine's shared folder. Files are still synced there, and nothing more can be done.
func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	if err = dir.Sync(); errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		err = nil
	}
	return errors.Join(err, dir.Close())
}

// isOwn reports whether this process's user owns a file.
func isOwn(path string) bool {
	var info syscall.Stat_t
	return syscall.Stat(path, &info) == nil && int(info.Uid) == os.Geteuid()
}
