package trace

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
)

func TestEveryEvent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "trace.jsonl")
	w, err := Create(path)
	if err != nil {
		t.Fatal(err)
	}
	node, peer := prefix.V4(0xc0000201, 9651), prefix.Host{Hi: 0x20010db8 << 32, Lo: 1, Port: 7}
	w.Life(0, "up", node)
	w.Handshake(9205*time.Millisecond, node, peer, 9100*time.Millisecond)
	w.Round(9500*time.Millisecond, node, []*core.Peer{{Host: peer, Key: sign.Key{0xab}}, {Host: node}})
	w.Refusal(10*time.Second, node, `a "reason"`)
	w.Network(300*time.Second, "split")
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	zeros := strings.Repeat("0", 62)
	want := `{"t":0.000,"event":"up","node":"192.0.2.1:9651"}
{"t":9.205,"event":"handshake","node":"192.0.2.1:9651","peer":"[2001:db8::1]:7","sent":9.100}
{"t":9.500,"event":"round","node":"192.0.2.1:9651","peers":["[2001:db8::1]:7","192.0.2.1:9651"],"ids":["ab` + zeros + `","00` + zeros + `"]}
{"t":10.000,"event":"refusal","node":"192.0.2.1:9651","reason":"a \"reason\""}
{"t":300.000,"event":"split"}
`
	if got, _ := os.ReadFile(path); string(got) != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}

func TestCloseReportsAFailedWrite(t *testing.T) {
	w, err := Create("/dev/full")
	if err != nil {
		t.Skip("no /dev/full here")
	}
	if w.Network(0, "split"); w.Close() == nil {
		t.Error("a full disk went unnoticed")
	}
}
