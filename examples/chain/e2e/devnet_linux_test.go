package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// The README's commands run as printed, in a copy of the repository. The test's name is short since
// the paths of sockets contain it.
func TestReadmeWorks(t *testing.T) {
	const nodes = 24
	readme, err := os.ReadFile("../README.md")
	must(t, err)
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)\n```").FindAllStringSubmatch(string(readme), 2)
	r := repository{t, t.TempDir(), new(atomic.Bool)}
	command(t, "bash", "-c", `tar -c -C ../../.. --exclude=./{.git,bin,dist,out,lab-out} . | tar -x -C "$0"`, r.dir)

	r.start(blocks[0][1], "devnet.log")
	seed := r.await(10*time.Minute, 1, "devnet.log", `(?m)^seed (.*)\n`)[1] // the build comes first
	r.await(2*recovery, nodes, "out/devnet/*/*.voter.log", "final height=3 ")
	api := r.await(0, 1, "devnet.log", `(?m)^api (.*)\n`)[1]
	r.start("bin/peersample status --json --api "+api, "daemon.log")
	r.await(recovery, 1, "daemon.log", `"networkVotes":\s*true`)

	join := strings.ReplaceAll(blocks[1][1], "SEED", seed)
	lastLine := strings.LastIndex(join, "\n")
	r.start(join[:lastLine], "mine.log")
	third := r.await(recovery, 1, "mine.log", `final height=3 id=\w+ `)[0]
	r.await(0, nodes, "out/devnet/*/*.voter.log", third)
	r.start(join[lastLine:]+"\necho status has succeeded", "status.log")
	r.await(recovery, 1, "status.log", "status has succeeded")
}

type repository struct {
	t   *testing.T
	dir string
	// failed says that a command has.
	failed *atomic.Bool
}

// start runs commands as in a terminal of their own. When the test ends, Ctrl-C is pressed until they stop.
func (r repository) start(commands, log string) {
	out, err := os.Create(filepath.Join(r.dir, log))
	must(r.t, err)
	defer out.Close()
	shell := exec.Command("bash", "-e", "-c", commands)
	shell.Dir, shell.Stdout, shell.Stderr, shell.SysProcAttr = r.dir, out, out, &syscall.SysProcAttr{Setpgid: true}
	must(r.t, shell.Start())
	var ended atomic.Bool
	go func() {
		r.failed.CompareAndSwap(false, shell.Wait() != nil)
		ended.Store(true)
	}()
	r.t.Cleanup(func() {
		for ; !ended.Load(); time.Sleep(time.Second) {
			_ = syscall.Kill(-shell.Process.Pid, syscall.SIGINT) // it may just have ended
		}
		if text, _ := os.ReadFile(out.Name()); r.t.Failed() {
			r.t.Logf("%s:\n%s", log, text)
		}
	})
}

// await waits until so many of some logs match a pattern, and returns the last match.
func (r repository) await(limit time.Duration, count int, logs, pattern string) []string {
	r.t.Helper()
	for began, wanted := time.Now(), regexp.MustCompile(pattern); ; time.Sleep(250 * time.Millisecond) {
		paths, err := filepath.Glob(filepath.Join(r.dir, logs))
		must(r.t, err)
		matched := 0
		for _, path := range paths {
			text, err := os.ReadFile(path)
			must(r.t, err)
			if match := wanted.FindStringSubmatch(string(text)); match != nil {
				if matched++; matched == count {
					return match
				}
			}
		}
		if time.Since(began) > limit || r.failed.Load() {
			r.t.Fatalf("%d of %s have %q, not %d", matched, logs, pattern, count)
		}
	}
}
