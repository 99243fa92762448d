package blackbox

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tessellate/peersample/audit/record"
)

const (
	cycle       = time.Second
	starvedTurn = 100 * time.Millisecond // of each cycle
	junkSenders = 4
)

// burden is one kind of overload. Its junk comes in volleys, of which each sender
// sends a part. The first comes just after a starved daemon is frozen.
type burden struct {
	name               string
	starved            bool
	oversized, packets int // in a volley
	every              time.Duration
}

// A socket of 8 MB holds about 130 oversized datagrams, or 6,000 of the packets.
var burdens = []burden{
	{"starved", true, 0, 0, cycle},
	{"starved, 3,000 packets a second", true, 0, 60, cycle / 50},
	{"starved, 20,000 packets a second", true, 0, 400, cycle / 50},
	{"starved, 1,000 oversized a second", true, 20, 0, cycle / 50},
	{"starved, a burst at each freeze", true, 200, 10000, cycle},
	{"full speed, a burst each second", false, 400, 20000, cycle},
	// These drift through the daemon's own schedule, so that no lucky phase spares its replies.
	{"full speed, a burst every 1,010 ms", false, 200, 10000, 1010 * time.Millisecond},
	{"full speed, a burst every 490 ms", false, 200, 10000, 490 * time.Millisecond},
	{"full speed, a burst every 240 ms", false, 200, 10000, 240 * time.Millisecond},
}

// overload lays a burden on a daemon for so many cycles.
func overload(b burden, cycles int) action {
	return func(ctx context.Context, d *daemon) error {
		var senders []*junkSender
		for i := range junkSenders {
			s, err := newJunkSender(d, i)
			if err != nil {
				return err
			}
			defer s.conn.Close()
			senders = append(senders, s)
		}
		share := 1.0
		if b.starved {
			share = starvedTurn.Seconds() / cycle.Seconds()
		}
		d.trace.Write(record.Event{Kind: record.Overload, Node: d.address, Share: share, Reason: b.name, Oversized: b.oversized > 0})
		began := time.Now()
		until := func(offset time.Duration) bool { return sleep(ctx, time.Until(began.Add(offset))) }
		end := time.Duration(cycles) * cycle

		var wg sync.WaitGroup
		for _, s := range senders {
			wg.Go(func() {
				for at := starvedTurn + time.Millisecond; at < end && until(at) && time.Since(began) < end; at += b.every {
					s.send(b.oversized/junkSenders, b.packets/junkSenders)
				}
			})
		}
		var frozen time.Duration
		for at := time.Duration(0); b.starved && at < end && until(at+starvedTurn); at += cycle {
			_ = d.cmd.Process.Signal(syscall.SIGSTOP) // fails only after an exit, which is recorded
			stopped := time.Now()
			until(at + cycle)
			_ = d.cmd.Process.Signal(syscall.SIGCONT) // as above
			frozen += time.Since(stopped)
		}
		wg.Wait()
		until(end)

		sent := 0
		for _, s := range senders {
			sent += s.sent
		}
		d.trace.Write(record.Event{Kind: record.Relief, Node: d.address, Reason: fmt.Sprintf(
			"ran %.1f%% of the time, was sent %d junk datagrams, and the kernel dropped %s",
			100-100*frozen.Seconds()/time.Since(began).Seconds(), sent, kernelDrops(d.link.ports[d.index].inner))})
		return nil
	}
}

// kernelDrops gives the count of dropped datagrams of each socket at an IPv4 address.
func kernelDrops(at netip.AddrPort) string {
	table, err := os.ReadFile("/proc/net/udp")
	if err != nil {
		return "an unknown number"
	}
	local := fmt.Sprintf("%08X:%04X", binary.NativeEndian.Uint32(at.Addr().AsSlice()), at.Port())
	var drops []string
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); len(fields) > 2 && fields[1] == local {
			drops = append(drops, fields[len(fields)-1])
		}
	}
	if len(drops) == 0 {
		return "an unknown number"
	}
	return strings.Join(drops, " + ")
}
