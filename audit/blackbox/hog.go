package blackbox

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/tessellate/peersample/audit/record"
)

// HogCommand is the argument with which a recorder starts itself to run Hog.
// A daemon tells its clients apart by their process.
const HogCommand = "hog"

// A hog keeps more connections and streams than a daemon takes, 256 and 64.
const hogConnections, hogInterval = 400, 25 * time.Millisecond

// Hog is a client with a leak. It keeps opening connections: idle ones, some
// with half a request, and some with a stream of large rounds that it never reads.
func Hog(ctx context.Context, socket string) error {
	request, err := newPost(ctx, "StreamRounds", "application/connect+json", envelope(`{"round":{"count":1000},"interval":"0.01s"}`))
	if err != nil {
		return err
	}
	var stream strings.Builder
	if err := request.Write(&stream); err != nil {
		return err
	}
	openings := []string{"", stream.String()[:stream.Len()/2], stream.String()}
	var held [hogConnections]net.Conn
	for i := 0; sleep(ctx, hogInterval); i++ {
		conn, err := net.Dial("unix", socket)
		if err != nil {
			return err
		}
		_, _ = conn.Write([]byte(openings[i%len(openings)])) // the daemon may have closed it
		if old := held[i%len(held)]; old != nil {
			old.Close()
		}
		held[i%len(held)] = conn
	}
	return nil
}

// hog has another process misuse a daemon's API for so many seconds.
func hog(seconds int) action {
	return func(ctx context.Context, d *daemon) error {
		if _, err := d.otherProcess(ctx, seconds, HogCommand); err != nil {
			return err
		}
		d.trace.Write(record.Event{Kind: record.Hog, Node: d.address, For: float64(seconds), MiB: peakMiB(d.cmd.Process.Pid)})
		return nil
	}
}

// otherProcess runs the recorder with a command and the daemon's socket, for so many seconds. It gives the output.
func (d *daemon) otherProcess(ctx context.Context, seconds int, command string, args ...string) (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	var out strings.Builder
	cmd := exec.Command(self, append([]string{command, d.socket()}, args...)...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = &out, os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return "", err
	}
	sleep(ctx, time.Duration(seconds)*time.Second)
	_ = cmd.Process.Signal(syscall.SIGTERM) // Wait reports an earlier exit
	if err := cmd.Wait(); err != nil {
		d.client.broken(ctx, "the "+command, err)
	}
	return out.String(), nil
}

// peakMiB gives the most memory that a process has held, or 0 if it is gone.
func peakMiB(pid int) float64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	var kib float64
	_, _ = fmt.Sscan(rest, &kib)
	return kib / 1024
}
