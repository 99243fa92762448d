package sim

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

func machineMemory() (int64, error) {
	var info unix.Sysinfo_t
	err := unix.Sysinfo(&info)
	return int64(info.Totalram * uint64(info.Unit)), err
}

func residentMemory() int64 {
	var size, resident int64
	pages, _ := os.ReadFile("/proc/self/statm") // without it the run is not watched
	_, _ = fmt.Sscan(string(pages), &size, &resident)
	return resident * int64(os.Getpagesize())
}

// preferHugePages asks for huge pages under the heap's next size bytes. A run
// reads its nodes' tables at random, so with small pages nearly every read also
// misses the TLB. Go has no setting for this; but advice given on a block of the
// heap stays with its addresses when the block is freed and handed out again.
// Fresh blocks are never touched, so they cost no memory. One that overlaps used
// memory is cleared from end to end, which is why they are small.
func preferHugePages(size int64) {
	const blockSize = 64 << 20
	blocks := make([][]byte, size/blockSize+1)
	for i := range blocks {
		blocks[i] = make([]byte, blockSize)
		_ = unix.Madvise(blocks[i], unix.MADV_HUGEPAGE) // without them the run is only slower
	}
	runtime.GC()
}
