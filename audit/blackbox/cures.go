package blackbox

import (
	"context"
	"syscall"

	"github.com/tessellate/peersample/audit/record"
)

// curesTrial publishes a file that changes only a seed during a protective refusal, a mistake
// that halts everyone and has mistyped seeds, and rival publishers. The next serial must cure each.
func curesTrial() *trial {
	t := newTrial(18974, 42, 10)
	t.duration, t.setUp = 545, t.planCures
	return t
}

func (t *trial) planCures(binary string) error {
	const founding, left, all = 40, 16, 42
	p := t.newPress(binary)
	right := p.seeds
	t.install(p.file(networkName, 1, 10, "abc", "ab"), 1, 10, between(0, founding)...)
	t.launch(0, between(0, founding)...)

	// The floor is outgrown, so only the usual size stops the rest.
	t.add(80, stop(syscall.SIGKILL), between(left, founding)...)
	p.seeds = []string{right[0], right[1], t.members[3].address}
	t.release(115, p.file(networkName, 2, 10, "abc", "ab"), 2, 10, 4)
	t.restart(150, syscall.SIGKILL, "good", 5)
	t.add(180, start("good"), between(left, founding)...)

	// Two newcomers take the mistyped seeds without ever having served, and then restart.
	p.seeds = right
	halting := p.file(networkName, 3, 60, "abc", "ab")
	t.release(215, halting, 3, 60, 6)
	t.install(halting, 3, 60, founding, founding+1)
	t.add(225, start("empty"), founding, founding+1)
	p.seeds = []string{"127.101.77.4:1", "127.102.77.4:1"}
	t.release(245, p.file(networkName, 4, 61, "abc", "ab"), 4, 61, 7)
	t.add(275, stop(syscall.SIGKILL), founding, founding+1)
	t.add(300, start("good"), founding, founding+1)
	p.seeds = right
	t.release(310, p.file(networkName, 5, 32, "abc", "ab"), 5, 32, 8)

	// Each side of a split takes other publishers.
	hidden := map[int][]int{}
	for i := range all / 2 {
		hidden[i] = between(all/2, all)
	}
	t.cut(385, 415, hidden)
	p.change(1)
	t.release(390, p.file(networkName, 6, 32, "cde", "abdep"), 6, 32, 9)
	t.add(390.2, force(p.file(networkName, 6, 32, "cxy", "abxyp")), 30)
	t.restart(420, syscall.SIGKILL, "good", 10, 31)
	p.change(2)
	t.release(445, p.file(networkName, 7, 32, "dex", "dexyp"), 7, 32, 11)
	return p.err
}

// install gives daemons a signed local file.
func (t *trial) install(file []byte, serial, floor int, who ...int) {
	for _, i := range who {
		t.members[i].signed, t.members[i].serial, t.members[i].minPrefixes = file, serial, floor
	}
}

// release publishes a file at one daemon, and expects it at all that have ever started.
func (t *trial) release(at float64, file []byte, serial, floor, where int) {
	for i, m := range t.members {
		if len(m.steps) > 0 && m.steps[0].at < at {
			t.add(at, expect(serial, floor), i)
		}
	}
	t.add(at+0.2, force(file), where)
}

// force publishes a file that must be taken, though it may be a mistake.
func force(file []byte) action {
	return func(ctx context.Context, d *daemon) error {
		d.client.recordCall(ctx, record.Event{Kind: record.Publish}, "Publish", asJSON(map[string]any{"file": file, "force": true}))
		return nil
	}
}
