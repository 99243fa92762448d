package descriptors

import "syscall"

func limit() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // after an error the usual limit stands
	return int(min(limit.Cur, 1<<20))
}
