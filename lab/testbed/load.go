package testbed

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// loadTick is the unit of the kernel's counters.
const loadTick = 10 * time.Millisecond

// cores is how many this process may run on.
var cores = runtime.NumCPU()

// load is a reading of the machine's CPU counters and of this process's.
type load struct {
	busy, stolen, total uint64
	own                 time.Duration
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
		const idle, iowait, steal, columns = 3, 4, 7, 8
		name, counters, _ := strings.Cut(line, " ")
		if cpu, err := strconv.Atoi(strings.TrimPrefix(name, "cpu")); err != nil || !allowed.IsSet(cpu) {
			continue
		}
		for i, field := range strings.Fields(counters)[:columns] {
			ticks, _ := strconv.ParseUint(field, 10, 64)
			if l.total += ticks; i != idle && i != iowait {
				l.busy += ticks
			}
			if i == steal {
				l.stolen += ticks
			}
		}
	}
	return l
}

// since returns the shares of the time since an earlier reading that the
// processors were busy, and that a hypervisor took, which counts as busy too.
func (l load) since(then load) (busy, stolen float64) {
	total := float64(max(1, l.total-then.total))
	return float64(l.busy-then.busy) / total, float64(l.stolen-then.stolen) / total
}

// machineDrops returns how many UDP datagrams have found a socket of this machine full.
func machineDrops() (drops uint64) {
	v4, _ := os.ReadFile("/proc/net/snmp") // without these no drop is known
	v6, _ := os.ReadFile("/proc/net/snmp6")
	for line := range strings.Lines(string(v4) + string(v6)) {
		var skip, receiving, sending uint64
		// Udp: InDatagrams NoPorts InErrors OutDatagrams RcvbufErrors SndbufErrors
		_, _ = fmt.Sscanf(line, "Udp: %d %d %d %d %d %d", &skip, &skip, &skip, &skip, &receiving, &sending)
		_, _ = fmt.Sscanf(line, "Udp6RcvbufErrors %d", &receiving)
		_, _ = fmt.Sscanf(line, "Udp6SndbufErrors %d", &sending)
		drops += receiving + sending
	}
	return drops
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
