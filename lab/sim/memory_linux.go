package sim

import (
	"runtime"

	"golang.org/x/sys/unix"
)

func machineMemory() (int64, error) {
	var info unix.Sysinfo_t
	err := unix.Sysinfo(&info)
	return int64(info.Totalram * uint64(info.Unit)), err
}

// preferHugePages asks for huge pages under the heap's next size bytes. A run
// reads its nodes' tables at random, so with small pages nearly every read also
// misses the TLB. Go has no setting for this; but advice given on a block of the
// heap stays with its addresses when the block is freed and handed out again.
// The block is never touched, so it costs no memory.
func preferHugePages(size int64) {
	_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE) // without them the run is only slower
	runtime.GC()
}
