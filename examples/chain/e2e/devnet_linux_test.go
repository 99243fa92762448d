package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// The README's commands, by which each validator starts before its daemon.
func TestDevnet(t *testing.T) {
	const nodes = 24
	bin, dir := build(t, "peersample-lab"), t.TempDir()
	var dirs []string
	for i := range signers {
		dirs = append(dirs, fmt.Sprint(dir, "/chain/", i))
	}
	must(t, os.WriteFile(dir+"/genesis.txt", keys(t, bin, dirs), 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 2*recovery)
	devnet := exec.CommandContext(ctx, filepath.Join(bin, "peersample-lab"), "devnet", "--state", dir, "--",
		filepath.Join(bin, "chain"), "-genesis", dir+"/genesis.txt", "-api", "{api}", "-listen", "{listen}", "-state", dir+"/chain/{index}")
	devnet.Stderr, devnet.Cancel = t.Output(), func() error { return devnet.Process.Signal(syscall.SIGINT) }
	must(t, devnet.Start())
	defer func() { cancel(); _ = devnet.Wait() }() // it reports the cancellation

	for decided := 0; decided < nodes; time.Sleep(250 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("only %d validators have finalised three blocks", decided)
		}
		logs, err := filepath.Glob(dir + "/*/*.voter.log")
		must(t, err)
		decided = 0
		for _, path := range logs {
			log, err := os.ReadFile(path)
			must(t, err)
			if bytes.Contains(log, []byte("final height=3 ")) {
				decided++
			}
		}
	}
}
