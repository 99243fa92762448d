package driver

import (
	"bytes"
	"net/netip"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/host/udp"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// recorder is a transport to which nothing comes.
type recorder struct{ written []byte }

func (*recorder) ReadBatch([]udp.Packet) (int, error) { return 0, nil }
func (*recorder) LocalAddr() netip.AddrPort           { return netip.AddrPort{} }
func (*recorder) Close() error                        { return nil }

func (r *recorder) WriteBatch(packets []udp.Packet) (int, error) {
	for _, p := range packets {
		r.written = append(r.written, p.Data...)
	}
	return len(packets), nil
}

// Two cores of one seed stand for two copies of a virtual machine's snapshot.
func TestCopiesOfANodeSendDifferentNonces(t *testing.T) {
	var copies [2]recorder
	for i := range copies {
		d, err := Open(&copies[i], netip.AddrPort{}, func() core.Instant { return 0 })
		if err != nil {
			t.Fatal(err)
		}
		defer d.Close()
		d.core = core.New(core.Config{Rules: prefix.Rules{Private: true}, Seeds: []prefix.Host{prefix.V4(10<<24|1, 1)}}, 0)
		newLoop(d, func(*core.Core, core.Instant) {}).step(core.Step)
	}
	if bytes.Equal(copies[0].written, copies[1].written) {
		t.Errorf("both sent %x", copies[0].written)
	}
}

// caller is a transport from which requests come, and which counts the cookies that they get.
type caller struct {
	recorder
	waiting []udp.Packet
	cookies int
}

func (c *caller) ReadBatch(packets []udp.Packet) (int, error) {
	count := copy(packets, c.waiting)
	c.waiting = c.waiting[count:]
	return count, nil
}

func (c *caller) WriteBatch(packets []udp.Packet) (int, error) {
	for _, p := range packets {
		if wire.KindOf(p.Data) == wire.Cookie {
			c.cookies++
		}
	}
	return len(packets), nil
}

func TestAPatientVoterAnswersPingsAtOnceAndAllElseByTheSamplersStep(t *testing.T) {
	for _, pulls := range []int{1, mostKept + 10} {
		var now core.Instant
		from := new(caller)
		d, err := Open(from, netip.AddrPort{}, func() core.Instant { return now })
		if err != nil {
			t.Fatal(err)
		}
		d.core = core.New(core.Config{Network: "test", Rules: prefix.Rules{Private: true}}, 0)
		l := newLoop(d, func(*core.Core, core.Instant) {})
		l.voting.active, l.voting.gather, l.longest = true, longestGather, core.Rest
		for i := range 1 + pulls {
			request := wire.Packet{Kind: wire.Pull, Nonce: wire.Nonce{byte(i)}}
			if i == 0 {
				request.Kind = wire.Ping
			}
			host := prefix.V4(10<<24|uint32(i)<<16|1, 1)
			from.waiting = append(from.waiting, udp.Packet{Remote: host.AddrPort(), Data: wire.NewNetwork("test").AppendMarshal(nil, &request)})
		}
		now = poll.GatherTime
		if l.step(now); from.cookies != 1+max(pulls-mostKept, 0) {
			t.Errorf("a ping and %d pulls got %d cookies at once", pulls, from.cookies)
		}
		now = core.Rest
		if l.step(now); from.cookies+len(l.out.packets) != 1+pulls { // some wait for the spacing
			t.Errorf("a ping and %d pulls got %d cookies, and %d wait", pulls, from.cookies, len(l.out.packets))
		}
		_ = d.Close()
	}
}

// Callers always wait for the lock, and on one thread each yield gives one of them a time slice.
func TestAStepStandsBackForBusyCallersOnlyBriefly(t *testing.T) {
	const packets, slice = 10 * batchSize, 10 * time.Millisecond
	var slices atomic.Int64
	from := &caller{waiting: make([]udp.Packet, packets)}
	d, err := Open(from, netip.AddrPort{}, func() core.Instant { return time.Duration(slices.Load()) * slice })
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	d.core = core.New(core.Config{Network: "test", Rules: prefix.Rules{Private: true}}, 0)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var done atomic.Bool
	d.callers.Add(1)
	go func() {
		for ; !done.Load(); runtime.Gosched() {
			slices.Add(1)
		}
	}()
	newLoop(d, func(*core.Core, core.Instant) {}).step(0)
	if done.Store(true); len(from.waiting) > 0 || slices.Load() >= packets {
		t.Errorf("it left %d of %d packets, and gave callers %d time slices", len(from.waiting), packets, slices.Load())
	}
}
