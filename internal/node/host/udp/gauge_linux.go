//go:build !portableudp

package udp

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// gauge watches a queue that anyone can send to.
type gauge struct {
	fd int
	// drops is the kernel's count of dropped packets at the last reading.
	drops uint32
}

// Inspect looks at the queues before they are read. It returns how full the fullest
// shared one is; from 1 on, packets may have been dropped.
func (s *Socket) Inspect() (full float64) {
	s.queues.findReady()
	for i := range s.gauges {
		full = max(full, s.gauges[i].read())
	}
	return full
}

type meminfo [unix.SK_MEMINFO_VARS]uint32

func (g *gauge) read() float64 { return g.judge(readMeminfo(g.fd)) }

func readMeminfo(fd int) (memory meminfo, filled int) {
	size := uint32(unsafe.Sizeof(memory))
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		size = 0
	}
	return memory, int(size)
}

// judge takes a reading of which size bytes were filled. One that is short tells nothing.
func (g *gauge) judge(memory meminfo, size int) float64 {
	if size < 4*(unix.SK_MEMINFO_DROPS+1) || memory[unix.SK_MEMINFO_RCVBUF] == 0 {
		return 0
	}
	full, drops := float64(memory[unix.SK_MEMINFO_RMEM_ALLOC])/float64(memory[unix.SK_MEMINFO_RCVBUF]), memory[unix.SK_MEMINFO_DROPS]
	// A huge datagram is dropped before the queue is quite full, and one with a bad checksum at any time.
	if drops != g.drops && full > 0.5 {
		full = max(full, 1)
	}
	g.drops = drops
	return full
}
