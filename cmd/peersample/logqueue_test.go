//go:build linux

package main

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/tessellate/peersample/api/peersample/v1"
)

func TestTroubleWithTheLogDoesNotStopTheDaemon(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(reader, writer *os.File){
		"closed": func(reader, _ *os.File) { reader.Close() },
		"full": func(_, writer *os.File) {
			_ = writer.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
			_, _ = writer.Write(make([]byte, 4<<20)) // as much as fits
		},
	} {
		t.Run(name, func(t *testing.T) {
			reader, writer, err := os.Pipe()
			check(t, err)
			defer reader.Close()
			defer writer.Close()
			trouble(reader, writer)
			c := newCluster(t)
			c.prepare = func(cmd *exec.Cmd) { cmd.Stderr = writer }
			file := tempFile(t, "")
			c.grow(1, "--config", file)
			p := c.nodes[0]
			for _, floor := range []int32{20, 30} {
				writeFile(t, file, fmt.Sprint("min-prefixes = ", floor))
				check(t, p.cmd.Process.Signal(syscall.SIGHUP))
				c.await(p, "it has reloaded", func(s *pb.StatusResponse) bool { return s.GetFloor() == floor })
			}
			check(t, p.cmd.Process.Signal(syscall.SIGTERM))
			check(t, p.cmd.Wait())
		})
	}
}

func TestLogCountsWhatASlowReaderLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		q := newLogQueue(writer)
		for range 1 + logBacklog + 7 { // one is held by the blocked write
			fmt.Fprintln(q, "line")
			synctest.Wait()
		}
		go func() {
			q.flush()
			writer.Close()
		}()
		text, err := io.ReadAll(reader)
		check(t, err)
		if strings.Count(string(text), "line\n") != 1+logBacklog || !strings.Contains(string(text), "lost=7") {
			t.Errorf("got %s", text)
		}
	})
}
