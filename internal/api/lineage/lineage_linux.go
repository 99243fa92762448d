package lineage

import (
	"bytes"
	"cmp"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// generations is how many of a process's ancestors name it. A script may start each call through a subshell and a wrapper, such as timeout.
const generations = 3

// Of names a process's nearest ancestors, its group and its session. The packaged
// service may not read the ancestors, and has the group in their places.
func Of(pid int) (names []string) {
	group, _ := unix.Getpgid(pid)
	session, _ := unix.Getsid(pid)
	for range generations {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		var state string
		pid = 0
		_, _ = fmt.Sscan(string(stat[bytes.LastIndexByte(stat, ')')+1:]), &state, &pid)
		names = append(names, fmt.Sprint(cmp.Or(pid, -group)))
	}
	return append(names, fmt.Sprint(group), fmt.Sprint(session))
}

// Own names this process and then what Of does. Each name has its PID namespace, since others use the same numbers.
func Own() []string {
	var namespace unix.Stat_t
	_ = unix.Stat("/proc/self/ns/pid", &namespace) // without it the numbers stand alone
	names := append([]string{fmt.Sprint(os.Getpid())}, Of(os.Getpid())...)
	for i := range names {
		names[i] += fmt.Sprint("@", namespace.Ino)
	}
	return names
}
