package sim

import (
	"log"
	"os"
	"strconv"
	"syscall"
	"testing"
)

// These tests fill every core for minutes, in virtual time. Other packages' tests run
// beside them in real time, and go first. Linux keeps a priority for each thread.
func TestMain(m *testing.M) {
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		log.Fatal(err)
	}
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, 19) // the thread may have ended
	}
	m.Run()
}
