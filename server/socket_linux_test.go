package server

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"
)

// Only a process of its own can be stopped in the middle of a dial.
func TestAStaleSocketIsReplacedThoughTheProcessStalls(t *testing.T) {
	const variable, starters, stall = "TEST_STALLED", 64, 1100 * time.Millisecond
	if os.Getenv(variable) != "" {
		var running, ended sync.WaitGroup
		running.Add(starters)
		for range starters {
			path, began := socketPath(t), sync.OnceFunc(running.Done)
			ended.Go(func() {
				defer began()
				for end := time.Now().Add(stall); time.Now().Before(end); began() {
					leaveStale(t, path)
					check(t, removeStale(path))
				}
			})
		}
		running.Wait()
		fmt.Println("under way")
		ended.Wait()
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"=1", fmt.Sprint("GOMAXPROCS=", starters))
	pipe, err := child.StdoutPipe()
	check(t, err)
	check(t, child.Start())
	output := bufio.NewReader(pipe)
	_, err = output.ReadString('\n')
	check(t, errors.Join(err, child.Process.Signal(syscall.SIGSTOP)))
	time.Sleep(stall)
	check(t, child.Process.Signal(syscall.SIGCONT))
	said, err := io.ReadAll(output)
	if err := errors.Join(err, child.Wait()); err != nil {
		t.Errorf("%v: %s", err, said)
	}
}

func TestAListenerThatAcceptsNobodyHoldsUpNoStart(t *testing.T) {
	path := socketPath(t)
	deaf, err := bindUnix(path)
	check(t, err)
	defer deaf.Close()
	for range maxConnections + 2 {
		if err = removeStale(path); err == nil {
			t.Fatal("its socket was removed")
		}
	}
	if !errors.Is(err, syscall.EAGAIN) {
		t.Errorf("with a full queue: %v", err)
	}
}
