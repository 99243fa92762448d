// Package machine has what the testbed and the devnet both need of the machine that they
// run on: child processes, the daemons in them, and their folders.
package machine

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Process is a child. It is reaped by polling, because exec.Cmd.Wait would hold
// a thread for each of a thousand children.
type Process struct {
	pid    int
	exited bool
	status syscall.WaitStatus
	usage  Usage
	billed time.Duration // the part of usage.CPU that Bill has returned
}

// Usage is what a process has cost.
type Usage struct {
	CPU    time.Duration
	MaxRSS int64 // bytes
}

// Self is this executable. It stays this build even if the file is replaced mid-run.
const Self = "/proc/self/exe"

// starting admits few at a time. Each holds one of this process's threads, and a child that has yet to stand back outranks the others.
var starting = make(chan struct{}, 2)

// Start runs a subcommand of a program, with spec in JSON as its argument, its
// output appended to logPath and the shared files open from descriptor 3 on.
func Start(program, subcommand string, spec any, logPath string, shared []*os.File) (*Process, error) {
	argument, err := json.Marshal(spec)
	if err != nil {
		return nil, err
	}
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	files := []uintptr{os.Stdin.Fd(), log.Fd(), log.Fd()}
	for _, f := range shared {
		files = append(files, f.Fd())
	}
	starting <- struct{}{}
	defer func() { <-starting }()
	// The child stays in our process group, so that job control pauses a whole host,
	// and the kernel kills it when we die, however we die.
	pid, err := syscall.ForkExec(program, []string{os.Args[0], subcommand, string(argument)}, &syscall.ProcAttr{
		// Every child runs on one thread. Told so only later, it would first start many, and each takes a process number.
		Env:   append(os.Environ(), "GOMAXPROCS=1"),
		Files: files,
		Sys:   &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
	})
	if err != nil {
		return nil, fmt.Errorf("start %s: %w", program, err)
	}
	return &Process{pid: pid}, nil
}

// Signal does nothing once the process is reaped, when its number may be another's.
func (p *Process) Signal(s syscall.Signal) {
	if !p.exited {
		_ = syscall.Kill(p.pid, s) // cannot fail for an unreaped child
	}
}

// Alive reaps the process if it has ended.
func (p *Process) Alive() bool {
	p.reap(syscall.WNOHANG)
	return !p.exited
}

// reaping keeps thousands of children that die together from holding a thread each.
var reaping sync.Mutex

// Kill ends the process as a crash would.
func (p *Process) Kill() {
	p.measure()
	p.Signal(syscall.SIGKILL)
	reaping.Lock()
	defer reaping.Unlock()
	p.reap(0)
}

// CPU returns all the CPU time that the process has used.
func (p *Process) CPU() time.Duration {
	p.measure()
	return p.usage.CPU
}

func (p *Process) measure() {
	if p.exited {
		return
	}
	p.usage.CPU = max(p.usage.CPU, cpuTime(p.pid, exact))
	p.usage.MaxRSS = max(p.usage.MaxRSS, peakRSS(p.pid))
}

// Bill returns the CPU time used since the last call, and the largest size so far.
func (p *Process) Bill() Usage {
	p.measure()
	due := Usage{p.usage.CPU - p.billed, p.usage.MaxRSS}
	p.billed = p.usage.CPU
	return due
}

func (p *Process) reap(options int) {
	for !p.exited {
		var used syscall.Rusage
		pid, err := syscall.Wait4(p.pid, &p.status, options, &used)
		if pid == 0 {
			return
		}
		if !errors.Is(err, syscall.EINTR) {
			p.exited, p.usage.CPU = true, time.Duration(used.Utime.Nano()+used.Stime.Nano())
		}
	}
}

// Fate says how a reaped process ended.
func (p *Process) Fate() string {
	if p.status.Signaled() {
		return "signal: " + p.status.Signal().String()
	}
	return "exit status " + strconv.Itoa(p.status.ExitStatus())
}

// peakRSS reads a process's high-water mark. The figure in rusage won't do: it
// starts from the size of the parent, whose memory a child shares until exec.
func peakRSS(pid int) int64 {
	status, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/status") // a process that is gone counts as zero
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	digits, _, _ := strings.Cut(strings.TrimSpace(rest), " ")
	kib, _ := strconv.ParseInt(digits, 10, 64)
	return kib << 10
}

// LastLine returns the end of a child's log, which says why it stopped.
func LastLine(logPath string) string {
	log, _ := os.ReadFile(logPath)
	text := strings.TrimSpace(string(log))
	if at := strings.LastIndex(text, "panic: "); at >= 0 {
		text, _, _ = strings.Cut(text[at:], "\n")
	}
	return text[strings.LastIndexByte(text, '\n')+1:]
}
