package keyring

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// newTable returns one that lasts as long as its ring. It lies outside the heap, or the collector would let as much garbage gather again.
func newTable(r *Ring) *table {
	room, err := unix.Mmap(-1, 0, int(unsafe.Sizeof(table{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		panic(err) // out of memory, as new would be
	}
	// Huge pages would fill its unused part, and a core dump would put its secrets on a disk. It works without either advice.
	_, _ = unix.Madvise(room, unix.MADV_NOHUGEPAGE), unix.Madvise(room, unix.MADV_DONTDUMP)
	runtime.AddCleanup(r, func(room []byte) { _ = unix.Munmap(room) }, room) // it was mapped
	return (*table)(unsafe.Pointer(&room[0]))
}
