package transfer

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/block"
	"github.com/tessellate/peersample/examples/chain/finality"
)

func TestOneHoldersIdleConnectionsKeepNobodyFromABlock(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	b, err := block.Make(key, block.Genesis, 1, time.Now(), nil)
	if err != nil {
		t.Fatal(err)
	}
	for holder, honest := range map[string]string{"127.9.0.%d": "127.9.1.1", "127.9.%d.1": "127.8.0.1"} {
		addr := serve(t, key, byHeight{1: b.Bytes})
		for i := range 3 * maxServed {
			dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(fmt.Sprintf(holder, 2+i/maxPerHost))}}
			conn, err := dialer.Dial("tcp", addr.String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
		}
		peer := peersample.Peer{Addr: addr, ServicePort: addr.Port()}
		peer.ServiceKey, _ = peersample.NewServiceKey(public)
		// Behind them in a queue, it would wait for three times as long.
		ctx, cancel := context.WithTimeout(t.Context(), requestTime)
		defer cancel()
		if _, err := NewClient(netip.MustParseAddr(honest), peer).Fetch(ctx, finality.Want{Ref: b.Ref}); err != nil {
			t.Errorf("beside %s: %v", holder, err)
		}
	}
}

type connFrom struct {
	net.Conn
	prefix byte
}

func (c *connFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(10, c.prefix, 0, 1)} }

func TestEachOfACrowdOfEqualsHasItsTurn(t *testing.T) {
	var q quota
	began := time.Now()
	admit := func(prefix byte, after time.Duration) net.Conn {
		c := newCaller(&connFrom{prefix: prefix})
		c.since = began.Add(after)
		return q.admit(c)
	}
	for prefix := range byte(maxServed) {
		admit(prefix, 0)
	}
	if gone := admit(200, turn/2); gone.(*connFrom).prefix != 200 {
		t.Errorf("%v has lost its turn", gone.RemoteAddr())
	}
	if gone := admit(201, turn); gone.(*connFrom).prefix != 0 {
		t.Errorf("%v has gone in place of the oldest", gone.RemoteAddr())
	}
}
