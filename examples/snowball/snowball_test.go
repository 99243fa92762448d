package main

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestMissingVotesEndAStreak(t *testing.T) {
	var s snowball
	for range 2 {
		if s.record([colours]int{blue: quorum - 1}) {
			t.Fatal("decided without a quorum")
		}
		for range streakToDecide - 1 {
			if s.record([colours]int{blue: quorum}) {
				t.Fatal("decided too soon")
			}
		}
	}
	if !s.record([colours]int{blue: quorum}) || s.preferred != blue {
		t.Errorf("blue is not decided: %+v", s)
	}
}

// The devnet's voters are this program beside daemons, and the newcomer embeds a node.
func TestANewcomerAdoptsTheColourOfADevnet(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8")
	}
	bin := t.TempDir()
	for _, dir := range []string{".", "../../cmd/peersample-lab"} {
		if out, err := exec.Command("go", "-C", dir, "build", "-o", bin, ".").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	devnet := exec.CommandContext(ctx, filepath.Join(bin, "peersample-lab"), "devnet", "--",
		filepath.Join(bin, "snowball"), "-api", "{api}", "-listen", "{listen}", "-prefer", "blue")
	devnet.Stderr, devnet.Cancel = t.Output(), func() error { return devnet.Process.Signal(syscall.SIGINT) }
	printed, err := devnet.StdoutPipe()
	if err == nil {
		err = devnet.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	defer func() { cancel(); _ = devnet.Wait() }() // it reports the cancellation
	args := []string{"-private", "-network", "devnet", "-listen", "127.251.0.1:0", "-prefer", "red"}
	for lines := bufio.NewScanner(printed); !strings.HasPrefix(lines.Text(), "ready"); {
		if !lines.Scan() {
			t.Fatal("the devnet stopped")
		}
		if seed, ok := strings.CutPrefix(lines.Text(), "seed "); ok {
			args = append(args, "-seed", seed)
		}
	}

	r, w := io.Pipe()
	go func() { w.CloseWithError(run(ctx, args, w, slog.New(slog.NewTextHandler(t.Output(), nil)))) }()
	if line, err := bufio.NewReader(r).ReadString('\n'); !strings.HasSuffix(line, "decided blue\n") {
		t.Errorf("got %q, %v", line, err)
	}
	cancel()
	_, _ = io.Copy(io.Discard, r) // until run returns
}
