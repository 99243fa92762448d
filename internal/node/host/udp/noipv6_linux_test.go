//go:build !portableudp

package udp

import (
	"net/netip"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestEitherWildcardServesOnAKernelWithoutIPv6(t *testing.T) {
	runtime.LockOSThread() // the filter is this thread's, and ends with it
	const load, equal, firstArgument = unix.BPF_LD | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ, 16
	rules := []unix.SockFilter{
		{Code: load}, {Code: equal, Jf: 3, K: unix.SYS_SOCKET},
		{Code: load, K: firstArgument}, {Code: equal, Jf: 1, K: unix.AF_INET6},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EAFNOSUPPORT)}, {Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	filter := unix.SockFprog{Len: uint16(len(rules)), Filter: &rules[0]}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		t.Skip(err)
	}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&filter))); errno != 0 {
		t.Skip(errno)
	}
	for _, wildcard := range []string{"0.0.0.0:0", "[::]:0"} {
		s, err := Listen(netip.MustParseAddrPort(wildcard), 1200)
		if err != nil {
			t.Fatal(err)
		}
		_ = s.Close()
	}
}
