//go:build linux

package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/client"
)

// patience is the promise for recovery. Most waits take a few seconds.
const patience = time.Minute

// cluster is the shipped binary running on 127.1.0.1, 127.2.0.1 and so on.
type cluster struct {
	t           testing.TB
	dir, binary string
	nodes       []*process
	// prepare, if set, changes a daemon's command before it starts.
	prepare func(*exec.Cmd)
}

type process struct {
	*client.Client
	cmd                     *exec.Cmd
	socket, address, id, ip string
	log                     string // the file
}

func newCluster(t testing.TB) *cluster {
	// The names of t.TempDir can be too long for a socket.
	dir, err := os.MkdirTemp("", "e2e")
	check(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	binary, err := builtBinary()
	check(t, err)
	return &cluster{t: t, dir: dir, binary: binary}
}

var buildDir string

var builtBinary = sync.OnceValues(func() (_ string, err error) {
	if buildDir, err = os.MkdirTemp("", "e2e"); err != nil {
		return "", err
	}
	binary := filepath.Join(buildDir, "peersample")
	build := exec.Command("go", "build", "-o", binary, ".")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\n%s", err, out)
	}
	return binary, nil
})

func TestMain(m *testing.M) {
	m.Run()
	_ = os.RemoveAll(buildDir)
}

// grow starts nodes until there are size of them. The first is the others' seed.
func (c *cluster) grow(size int, flags ...string) {
	for len(c.nodes) < size {
		number := len(c.nodes) + 1
		p := &process{ip: fmt.Sprintf("127.%d.0.1", number), socket: filepath.Join(c.dir, fmt.Sprint(number, ".sock"))}
		args := append([]string{
			"run", "--network", "e2e", "--private", "--listen", p.ip + ":0", "--state", filepath.Join(c.dir, p.ip),
			"--api", "unix:" + p.socket, "--service-port", "9651", "--service-key", fmt.Sprintf("%04x", number),
		}, flags...)
		if number > 1 {
			args = append(args, "--seed", c.nodes[0].address)
		}
		var err error
		p.Client, err = client.New("unix:" + p.socket)
		check(c.t, err)
		c.t.Cleanup(func() { p.Close() })
		p.log = filepath.Join(c.dir, p.ip+".log")
		c.start(p, args)
		c.nodes = append(c.nodes, p)
	}
}

func (c *cluster) start(p *process, args []string) {
	cmd := exec.Command(c.binary, args...)
	log, err := os.Create(p.log)
	check(c.t, err)
	defer log.Close()
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if c.prepare != nil {
		c.prepare(cmd)
	}
	check(c.t, cmd.Start())
	c.t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
		if c.t.Failed() {
			c.t.Logf("log of %s:\n%s", p.ip, readFile(c.t, p.log))
		}
	})
	p.cmd = cmd
	status := c.await(p, "its API answers", func(*pb.StatusResponse) bool { return true })
	p.address, p.id = status.GetListen(), status.GetId()
}

func (c *cluster) await(p *process, what string, done func(*pb.StatusResponse) bool) *pb.StatusResponse {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var last *pb.StatusResponse
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if status, err := p.Status(ctx); err == nil {
			if last = status; done(status) {
				return status
			}
		}
	}
	c.t.Fatalf("%s: gave up waiting until %s; last status: %v", p.ip, what, last)
	return nil
}

// hangUp sends SIGHUP, and waits for a new line of the log with this text.
func (c *cluster) hangUp(p *process, text string) {
	c.t.Helper()
	seen := len(readFile(c.t, p.log))
	check(c.t, p.cmd.Process.Signal(syscall.SIGHUP))
	c.await(p, "it logs "+text, func(*pb.StatusResponse) bool { return strings.Contains(readFile(c.t, p.log)[seen:], text) })
}

func (c *cluster) awaitServing() {
	c.t.Helper()
	for _, p := range c.nodes {
		c.await(p, "it serves", (*pb.StatusResponse).GetServing)
	}
}

// result is what a program printed, and its exit status.
type result struct {
	out, err string
	code     int
}

func execute(t testing.TB, program string, args ...string) result {
	t.Helper()
	if _, err := exec.LookPath(program); err != nil {
		t.Skip(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var stdout, stderr strings.Builder
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); cmd.ProcessState == nil {
		t.Fatal(err)
	}
	return result{stdout.String(), stderr.String(), cmd.ProcessState.ExitCode()}
}

func (r result) expect(t testing.TB, code int, texts ...string) {
	t.Helper()
	for _, text := range append(texts, "") {
		if r.code != code || !strings.Contains(r.out+r.err, text) {
			t.Errorf("want exit status %d and %q, got %d and:\n%s%s", code, text, r.code, r.out, r.err)
			return
		}
	}
}

func (c *cluster) command(p *process, args ...string) result {
	return execute(c.t, c.binary, append(args, "--api", "unix:"+p.socket)...)
}

func (p *process) curl(t testing.TB, body string) result {
	return execute(t, "curl", "-sS", "-w", "%{stderr}HTTP %{http_code}", "--unix-socket", p.socket,
		"-H", "content-type: application/json", "-d", body, "http://localhost/peersample.v1.SamplerService/Sample")
}

func (p *process) dial(context.Context, string, string) (net.Conn, error) {
	return net.Dial("unix", p.socket)
}
