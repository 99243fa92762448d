package server

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"syscall"
	"testing"

	"github.com/tessellate/peersample/internal/api/lineage"
)

// script runs a command for each call. The command's innermost process prints its ID, and waits for a line.
type script struct {
	in  io.Writer
	out *bufio.Reader
}

func startScript(t *testing.T, command string, ownSession bool) script {
	cmd := exec.Command("sh", "-c", `export call='echo $$; read line'; while read line; do `+command+`; done`)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: ownSession}
	in, err := cmd.StdinPipe()
	check(t, err)
	out, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	t.Cleanup(func() { in.Close(); _ = cmd.Wait() })
	return script{in, bufio.NewReader(out)}
}

func (s script) user(t *testing.T, all *users) user {
	var pid int
	fmt.Fprintln(s.in)
	_, err := fmt.Fscanln(s.out, &pid)
	check(t, err)
	defer fmt.Fprintln(s.in)
	return all.of(numbered(callFrom("", fmt.Sprint(pid), lineage.Of(pid)...), false), "Sample", false)
}

func TestTwoScriptsHaveTwoUsersHoweverTheyStartTheirCalls(t *testing.T) {
	for _, command := range []string{`sh -c "$call"`, `timeout 9 sh -c "$call"`, `(timeout 9 sh -c "$call"; true)`} {
		for _, ownSession := range []bool{true, false} {
			all := users{create: new(fakeNode).newClient}
			first, second := startScript(t, command, ownSession), startScript(t, command, ownSession)
			var kept [2]user
			for n := range 8 {
				got := [2]user{first.user(t, &all), second.user(t, &all)}
				if n > 2 && (got != kept || got[0] == got[1]) {
					t.Errorf("%s, own session %v: at call %d they have %p and %p", command, ownSession, n, got[0], got[1])
					break
				}
				kept = got
			}
		}
	}
}
