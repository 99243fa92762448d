package driver

import (
	"bytes"
	"net/netip"
	"testing"

	"github.com/tessellate/peersample/internal/host/udp"
	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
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
