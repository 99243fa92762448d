package main

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/lab/devnet"
)

func TestADevnetOutlivesAVoterAndANode(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	printed, err := os.Create(filepath.Join(dir, "printed"))
	if err != nil {
		t.Fatal(err)
	}
	defer printed.Close()
	const voter = "echo $$ >voter.pid; echo --service-port 9 --service-key ab; exec sleep 600"
	l := labCommand(t, dir, "devnet", "--nodes", "12", "--", "sh", "-c", voter)
	l.Stdout = printed
	l.start()
	awaitLine := func(text string) {
		await(t, text, func() bool { return strings.Contains(readAll(printed.Name()), text) })
	}
	kill := func(number string) {
		pid, err := strconv.Atoi(strings.TrimSpace(number))
		if err == nil {
			err = syscall.Kill(pid, syscall.SIGKILL)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	awaitLine("ready")

	kill(readAll(filepath.Join(dir, "voter.pid")))
	awaitLine("a voter stopped (signal: killed)")
	for child := range strings.FieldsSeq(readAll("/proc/" + strconv.Itoa(l.Process.Pid) + "/task/*/children")) {
		if strings.Contains(readAll("/proc/"+child+"/cmdline"), devnet.ChildCommand) {
			kill(child)
			break
		}
	}
	awaitLine(", node ")

	var answering int
	for line := range strings.Lines(readAll(printed.Name())) {
		if api, ok := strings.CutPrefix(strings.TrimSpace(line), "api "); ok && answers(t, api) {
			answering++
		}
	}
	l.signalGroup(syscall.SIGINT)
	status, output := l.wait()
	if status != 0 || answering != 11 || strings.Count(readAll(printed.Name()), "stopped") != 2 {
		t.Errorf("%d nodes answered; exit status %d:\n%s%s", answering, status, readAll(printed.Name()), output)
	}
}

func answers(t *testing.T, api string) bool {
	_, err := statusAt(t, api)
	return err == nil
}

func statusAt(t *testing.T, api string) (*pb.StatusResponse, error) {
	c, err := client.New(api)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	return c.Status(t.Context())
}
