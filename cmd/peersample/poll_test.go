//go:build linux

package main

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

func TestDaemonsVote(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.grow(10)
	c.awaitServing()
	asker, answerer := c.nodes[0], c.nodes[1]

	t.Run("from the command line", func(t *testing.T) {
		c.command(asker, "poll", "--timeout", "10ms").expect(t, 0, "no_reply")
		for _, p := range c.nodes {
			c.command(p, "set-reply", "blue\x1b", "--for", "10m").expect(t, 0)
		}
		result := c.command(asker, "poll", "which?", "--timeout", "3s")
		if strings.Count(result.out, `"blue\x1b"`) != 20 {
			t.Errorf("got %+v", result)
		}
		c.command(asker, "poll", strings.Repeat("x", 1025)).expect(t, 2, "the limit is 1024")
		c.command(asker, "status", "--json").expect(t, 0, `"polls": "2"`, "poll_shed_queries")
		c.command(asker, "poll", "--quorum", "15", "--timeout", "3s").expect(t, 0, `agreed                 "blue\x1b"`)
		c.command(asker, "poll", "--quorum", "10").expect(t, 2, "must be from 11 to 20")
		for i, p := range c.nodes {
			c.command(p, "set-reply", fmt.Sprint(i), "--for", "10m").expect(t, 0)
		}
		c.command(asker, "poll", "--quorum", "15").expect(t, 2, "no quorum")
	})

	t.Run("with a name only if the command is given one", func(t *testing.T) {
		caller := c.nodes[2]
		for _, command := range []string{"sample", "poll"} {
			c.command(caller, command, "-n", "5", "--client", "script").expect(t, 0)
			c.command(caller, command, "-n", "3").expect(t, 0)
		}
		c.command(caller, "status").expect(t, 0, ", 6 went to calls without a name")
	})

	t.Run("by answering each query", func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var answering sync.WaitGroup
		defer answering.Wait()
		defer cancel()
		answering.Go(func() {
			_ = peersample.AnswerQueries(ctx, answerer, func(q peersample.Query) ([]byte, bool) { // it ends with ctx
				return fmt.Appendf(nil, "%v asks %s", q.From, q.Data), true
			})
		})
		c.await(asker, "the application's own reply comes", func(*pb.StatusResponse) bool {
			return strings.Contains(c.command(asker, "poll", "why?").out, asker.address+" asks why?")
		})
	})

	t.Run("by answering each query in Python", func(t *testing.T) {
		python := exec.CommandContext(t.Context(), "python3", "-B", "../../examples/python/answer.py", answerer.socket)
		if err := python.Start(); err != nil {
			t.Skip(err)
		}
		t.Cleanup(func() { _ = python.Wait() }) // it is killed
		want := fmt.Sprintf("%q", sha256.Sum256([]byte("how?")))
		c.await(asker, "the example's reply comes", func(*pb.StatusResponse) bool {
			return strings.Contains(c.command(asker, "poll", "how?").out, want)
		})
	})

	t.Run("in Python", func(t *testing.T) {
		// Otherwise a voter that starts early would adopt the reply that the others still give.
		for _, p := range c.nodes {
			c.command(p, "set-reply", "red", "--for", "10m").expect(t, 0)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		var outputs []io.Reader
		for i, p := range c.nodes {
			colour := map[bool]string{true: "red", false: "green"}[i < 9]
			python := exec.CommandContext(ctx, "python3", "../../examples/python/voter.py", p.socket, colour)
			python.Stderr = os.Stderr
			out, err := python.StdoutPipe()
			if err = errors.Join(err, python.Start()); err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = python.Wait() }) // it is killed
			outputs = append(outputs, out)
		}
		for i, out := range outputs {
			if line, err := bufio.NewReader(out).ReadString('\n'); line != "prefers 'red'\n" {
				t.Errorf("voter %d printed %q, %v", i, line, err)
			}
		}
	})
}
