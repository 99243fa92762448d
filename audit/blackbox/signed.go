package blackbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/tessellate/peersample/audit/record"
)

// signedTrial publishes a file while daemons are killed, offers bad files, loses over a third
// of its daemons, and is rescued by a file that also changes the publishers.
func signedTrial() *trial {
	t := newTrial(18960, 40, 32)
	t.setUp = t.planFiles
	return t
}

func (t *trial) planFiles(binary string) error {
	const (
		all, left                  = 40, 25
		optedOut, rogue, latecomer = 23, 24, 25
	)
	p := t.newPress(binary)
	first := p.file(networkName, 1, 32, "abc", "ab")
	for i := range all {
		t.members[i].signed, t.members[i].serial = first, 1
	}
	t.members[optedOut].flags = []string{"--ignore-publishers"}
	// The rogue has other publishers, and offers their file to every peer for the whole run.
	t.members[rogue].signed, t.members[rogue].serial, t.members[rogue].minPrefixes = p.file(networkName, 99, 9, "xy", "xy"), 99, 9
	followers := append(between(0, optedOut), between(latecomer, all)...)
	t.launch(0, between(0, all)...)

	// Four daemons are killed as they take the file from their API, and four as it spreads.
	second := p.file(networkName, 2, 31, "abc", "bc")
	t.add(80, expect(2, 31), followers...)
	t.add(80.2, publish(second, ""), 3)
	for i := range 4 {
		t.add(80.2, dieInPublish(second, time.Duration(1<<i)*time.Millisecond), 4+i)
		t.add(85.2, start("good"), 4+i)
		t.restart(80.5+0.5*float64(i), syscall.SIGKILL, "good", 8+i)
	}

	tempting := p.file(networkName, 50, 10, "abc", "ab")
	for wrong, file := range map[string][]byte{
		"forged":              p.file(networkName, 50, 10, "xy", "xy"),
		"older":               p.file(networkName, 1, 10, "abc", "ab"),
		"short of signatures": p.file(networkName, 50, 10, "abc", "a"),
		"for another network": p.file("other", 50, 10, "abc", "ab"),
		"edited":              bytes.Replace(tempting, []byte("min-prefixes = 10"), []byte("min-prefixes = 11"), 1),
		"truncated":           tempting[:len(tempting)-20],
		"oversized":           bytes.Replace(tempting, []byte("\n"), []byte("\n#"+strings.Repeat("x", 8<<10)+"\n"), 1),
	} {
		t.add(145, publish(file, wrong), 12, 13)
	}

	t.add(160, stop(syscall.SIGKILL), between(left, all)...)
	t.restart(190, syscall.SIGKILL, "good", 14)
	p.confirms = true
	t.add(230, expect(3, 20), followers...)
	t.add(230, tell(record.Event{Kind: record.Reset}), followers...)
	p.change(1)
	t.add(230.2, publish(p.file(networkName, 3, 20, "cde", "acdp"), ""), 15)
	p.more = "rotation = 1\n"
	t.add(300, expect(4, 21), followers...)
	t.add(300.2, publish(p.file(networkName, 4, 21, "cde", "de"), ""), 16)
	t.add(325, publish(tempting, "signed by replaced keys"), 16)

	// Each of these has only the first keys in its local file.
	t.add(330, start("good"), latecomer)
	t.restart(330, syscall.SIGKILL, "empty", 17)
	t.restart(340, syscall.SIGKILL, "good", 18)
	return p.err
}

// press makes signed files with the product's commands. Each key is named by a letter.
type press struct {
	binary string
	trial  string // names its files, since trials share a directory
	seeds  []string
	more   string // lines that each file gets
	// confirms says that each file confirms its floor, and the loss that serial 3 has accepted.
	confirms bool
	public   map[rune]string
	err      error
}

func (t *trial) newPress(binary string) *press {
	p := &press{binary: binary, trial: t.events[0].Reason, seeds: t.members[0].seeds, public: map[rune]string{}}
	for _, key := range "abcdepxy" {
		p.public[key] = strings.TrimSpace(string(p.run("keygen", p.keyFile(key))))
	}
	return p
}

// change makes the next files changes of keys, which the key p completes.
func (p *press) change(rotation int) {
	p.more = fmt.Sprintf("rotation = %d\nproposal = %q\n", rotation, p.public['p'])
}

func (p *press) keyFile(key rune) string { return fmt.Sprintf("%s-%c.key", p.trial, key) }

func (p *press) run(args ...string) []byte {
	cmd := exec.Command(p.binary, args...)
	var said strings.Builder
	cmd.Stderr = &said
	out, err := cmd.Output()
	if err != nil {
		p.err = errors.Join(p.err, fmt.Errorf("%v: %w: %s", args, err, &said))
	}
	return out
}

func (p *press) file(network string, serial, floor int, publishers, signers string) []byte {
	draft := p.trial + ".toml"
	var keys []string
	for _, key := range publishers {
		keys = append(keys, p.public[key])
	}
	file := fmt.Appendf(nil, "%sserial = %d\npublishers = %s\nmin-signatures = 2\n%s", fileText(network, p.seeds, floor), serial, asJSON(keys), p.more)
	if p.confirms {
		file = fmt.Appendf(file, "shrunk-at = 3\nconfirmed = %q\n", time.Now().Format(time.RFC3339))
	}
	for _, key := range signers {
		p.err = errors.Join(p.err, os.WriteFile(draft, file, 0o644))
		file = p.run("sign", "--key", p.keyFile(key), draft)
	}
	// The API takes a draft only with its last signature, which the command publish would add. The previous release has none.
	if serial > 1 && !strings.Contains(p.more, "proposal") && !strings.HasSuffix(p.binary, previous) {
		p.err = errors.Join(p.err, os.WriteFile(draft, file, 0o644))
		file = p.run("sign", "--key", "draft.key", draft)
	}
	return file
}

// expect tells the judge of a file that is about to be published. The daemon is told nothing.
func expect(serial, floor int) action {
	return func(_ context.Context, d *daemon) error {
		d.serial, d.minPrefixes = serial, floor
		d.noteSettings(floor, "signed file")
		return nil
	}
}

// publish forces only a wrong file, so that no check for mistakes can be what refuses it.
func publish(file []byte, wrong string) action {
	return func(ctx context.Context, d *daemon) error {
		request := asJSON(map[string]any{"file": file, "force": wrong != ""})
		d.client.recordCall(ctx, record.Event{Kind: record.Publish, Reason: wrong}, "Publish", request)
		return nil
	}
}

func dieInPublish(file []byte, after time.Duration) action {
	return func(ctx context.Context, d *daemon) error {
		c := d.client
		d.clients.Go(func() {
			_, _, _ = c.call(ctx, "Publish", asJSON(map[string]any{"file": file})) // it may end either way
		})
		sleep(ctx, after)
		d.stop(syscall.SIGKILL)
		return nil
	}
}
