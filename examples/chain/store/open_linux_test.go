package store

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// A limit on the size of files cuts writes short as a full disk does.
func TestAFirstStartOnAFullDiskLeavesNothingBehind(t *testing.T) {
	if os.Getenv("STORE_TEST_ALONE") == "" { // the limit would also cut go test's own log of this process
		alone := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
		alone.Env = append(os.Environ(), "STORE_TEST_ALONE=1")
		if said, err := alone.CombinedOutput(); err != nil {
			t.Fatalf("%v:\n%s", err, said)
		}
		return
	}
	var usual syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual))
	for room := uint64(0); room <= leastSize; room += 4096 {
		dir := t.TempDir()
		must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: room, Max: usual.Max}))
		_, err := Open(dir)
		must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual))
		if left, _ := os.ReadDir(dir); err == nil || len(left) > 0 {
			t.Fatalf("with room for %d bytes: got %v, and %v is left", room, err, left)
		}
		opened(t, dir)
	}
}

func TestAFileSystemThatCannotSyncADirectoryWillDo(t *testing.T) {
	must(t, syncDir("/proc"))
}
