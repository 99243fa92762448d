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

// The devnet's voters are built in, or this program beside daemons, and the newcomer embeds a node.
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
	program := filepath.Join(bin, "snowball")
	for name, c := range map[string]struct {
		devnet, newcomer []string
		want             string
	}{
		"built in": {nil, []string{"-prefer", "blue"}, "red"},
		"polls":    {[]string{"--polls", "--", program, "-api", "{api}", "-prefer", "blue"}, nil, "blue"},
		"libp2p":   {[]string{"--", program, "-libp2p", "-api", "{api}", "-listen", "{listen}", "-prefer", "blue"}, []string{"-libp2p"}, "blue"},
	} {
		t.Run(name, func(t *testing.T) { joinDevnet(t, bin, c.devnet, c.newcomer, c.want) })
	}
}

func joinDevnet(t *testing.T, bin string, devnetArgs, args []string, want string) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	devnet := exec.CommandContext(ctx, filepath.Join(bin, "peersample-lab"), append([]string{"devnet"}, devnetArgs...)...)
	devnet.Stderr, devnet.Cancel = t.Output(), func() error { return devnet.Process.Signal(syscall.SIGINT) }
	printed, err := devnet.StdoutPipe()
	if err == nil {
		err = devnet.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	defer func() { cancel(); _ = devnet.Wait() }() // it reports the cancellation
	args = append(args, "-private", "-network", "devnet", "-listen", "127.251.0.1:0")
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
	if line, err := bufio.NewReader(r).ReadString('\n'); !strings.HasSuffix(line, "prefers "+want+"\n") {
		t.Errorf("got %q, %v", line, err)
	}
	cancel()
	_, _ = io.Copy(io.Discard, r) // until run returns
}
