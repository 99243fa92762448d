package testbed

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// load is a reading of the machine's CPU counters and of this process's.
type load struct {
	busy, total uint64
	own         time.Duration
}

// newLoad counts only the processors that this process may run on, so that a
// run under taskset reports the load of its own cores.
func newLoad() load {
	var l load
	var allowed unix.CPUSet
	var own unix.Timespec
	_ = unix.SchedGetaffinity(0, &allowed) // neither call can fail for oneself
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &own)
	l.own = time.Duration(own.Nano())
	stat, _ := os.ReadFile("/proc/stat") // without it the load reads as zero
	for line := range strings.Lines(string(stat)) {
		// cpuN user nice system idle iowait irq softirq steal
		const idle, iowait, columns = 3, 4, 8
		name, counters, _ := strings.Cut(line, " ")
		if cpu, err := strconv.Atoi(strings.TrimPrefix(name, "cpu")); err != nil || !allowed.IsSet(cpu) {
			continue
		}
		for i, field := range strings.Fields(counters)[:columns] {
			ticks, _ := strconv.ParseUint(field, 10, 64)
			if l.total += ticks; i != idle && i != iowait {
				l.busy += ticks
			}
		}
	}
	return l
}

// since returns the share of the time that the processors have been busy since
// the reading, and the CPU time that this process has used.
func (l load) since() (busy float64, own time.Duration) {
	now := newLoad()
	return float64(now.busy-l.busy) / float64(max(1, now.total-l.total)), now.own - l.own
}

// socketDrops returns how many datagrams the kernel has dropped at the UDP socket
// bound to addr.
func socketDrops(addr netip.AddrPort) uint64 {
	ip, table := addr.Addr(), "/proc/net/udp"
	if ip.IsUnspecified() {
		ip = netip.IPv6Unspecified() // which serves both families
	}
	if ip.Is6() {
		table += "6"
	}
	var local string
	for word := range slices.Chunk(ip.AsSlice(), 4) {
		local += fmt.Sprintf("%08X", binary.NativeEndian.Uint32(word))
	}
	local += fmt.Sprintf(":%04X", addr.Port())
	sockets, _ := os.ReadFile(table) // without it no drop is known
	for line := range strings.Lines(string(sockets)) {
		if fields := strings.Fields(line); len(fields) > 2 && fields[1] == local {
			drops, _ := strconv.ParseUint(fields[len(fields)-1], 10, 64)
			return drops
		}
	}
	return 0
}
