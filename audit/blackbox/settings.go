package blackbox

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/tessellate/peersample/audit/record"
)

func (d *daemon) file() string { return filepath.Join(d.dir, "network.toml") }

// writeFile writes the network's file, with a last line that may spoil it.
func (d *daemon) writeFile(floor int, last string) error {
	if d.signed != nil {
		return os.WriteFile(d.file(), d.signed, 0o644)
	}
	if d.votes {
		last = "votes = true\n" + last
	}
	return os.WriteFile(d.file(), []byte(fileText(networkName, d.seeds, floor)+last), 0o644)
}

func fileText(network string, seeds []string, floor int) string {
	return fmt.Sprintf("network = %q\nprivate = true\nseeds = %s\nmin-prefixes = %d\n", network, asJSON(seeds), floor)
}

func asJSON(v any) string {
	text, _ := json.Marshal(v) // it is given only strings, bytes and lists and maps of them
	return string(text)
}

func (d *daemon) noteSettings(floor int, how string) {
	d.trace.Write(record.Event{Kind: record.Settings, Node: d.address, Serial: d.serial, MinPrefixes: floor, Seeds: d.seeds, Reason: how})
}

func (d *daemon) hangUp(floor int, last string) error {
	if err := d.writeFile(floor, last); err != nil {
		return err
	}
	_ = d.cmd.Process.Signal(syscall.SIGHUP) // fails only after an exit, which is recorded
	return nil
}

// edit changes the floor for the next start.
func edit(floor int) action {
	return func(_ context.Context, d *daemon) error { d.minPrefixes = floor; return nil }
}

func reload(floor int) action {
	return func(_ context.Context, d *daemon) error {
		d.minPrefixes = floor
		d.noteSettings(floor, "SIGHUP")
		return d.hangUp(floor, "")
	}
}

func reloadVotes(ctx context.Context, d *daemon) error {
	d.votes = true
	return reload(d.minPrefixes)(ctx, d)
}

func reloadSeed(seed string) action {
	return func(ctx context.Context, d *daemon) error {
		d.seeds = []string{seed}
		return reload(d.minPrefixes)(ctx, d)
	}
}

// reloadBadFile offers a floor in a file with an unknown key, so nothing may change.
func reloadBadFile(floor int) action {
	return func(_ context.Context, d *daemon) error {
		d.noteSettings(d.minPrefixes, "SIGHUP with a bad file")
		return d.hangUp(floor, "no-such-key = 1\n")
	}
}

func setFloor(floor int) action {
	return func(ctx context.Context, d *daemon) error {
		d.noteSettings(floor, "SetMinPrefixes")
		d.client.mustCall(ctx, "SetMinPrefixes", fmt.Sprintf(`{"minPrefixes":%d}`, floor))
		return nil
	}
}
