package daemon

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// steadyHeap is about what the heap of a daemon with a full memory grows by after its start.
const steadyHeap = 6 << 20

// preferHugePages asks for huge pages under the heap, on systems that give them only on request.
// A daemon wakes with an empty TLB, and each small page that it touches costs a walk of the page tables.
// Go has no setting for this, but advice stays with a block's addresses when they are handed out again.
func preferHugePages() {
	_ = unix.Madvise(make([]byte, steadyHeap), unix.MADV_HUGEPAGE) // without them it is only slower
	runtime.GC()
}
