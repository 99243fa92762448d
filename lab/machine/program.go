package machine

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
)

// Program is a user's application, beside a daemon.
type Program struct {
	// Log is the path of its output.
	Log string
	// Ended is closed once it has ended.
	Ended chan struct{}

	cmd *exec.Cmd
}

// StartProgram runs a command, with its arguments filled in and its output appended to a log.
func StartProgram(command []string, fill *strings.Replacer, logPath string) (*Program, error) {
	p := &Program{cmd: exec.Command(command[0]), Log: logPath, Ended: make(chan struct{})}
	for _, arg := range command[1:] {
		p.cmd.Args = append(p.cmd.Args, fill.Replace(arg))
	}
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	// A group of its own keeps Ctrl-C from it, and lets Stop reach its children.
	p.cmd.Stdout, p.cmd.Stderr, p.cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := p.cmd.Start(); err != nil {
		return nil, fmt.Errorf("start the voter: %w", err)
	}
	go func() {
		_ = p.cmd.Wait() // Outcome reports it
		// The network goes on, so the program's children must not keep its port.
		_ = syscall.Kill(-p.cmd.Process.Pid, syscall.SIGKILL) // there may be none
		close(p.Ended)
	}()
	return p, nil
}

// Outcome says how it ended, and is nil while it runs.
func (p *Program) Outcome() *os.ProcessState {
	select {
	case <-p.Ended:
		return p.cmd.ProcessState
	default:
		return nil
	}
}

// Stop kills it and its children, as a crash of the machine would.
func (p *Program) Stop() {
	if p.Outcome() == nil {
		_ = syscall.Kill(-p.cmd.Process.Pid, syscall.SIGKILL) // it may just have ended
	}
	<-p.Ended
}
