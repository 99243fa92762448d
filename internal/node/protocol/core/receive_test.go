package core

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/spread"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Any reply holds a NAT open. If it did not count as a contact, its receiver would later pass for a stranger.
func TestAFormerContactCannotMakeANodeBehindNATAnnounceItself(t *testing.T) {
	t.Parallel()
	_, publisher, _ := netfile.NewKey(nil)
	local, err := netfile.Parse([]byte("serial = 1\npublishers = [\"" + publisher + "\"]\n"))
	if err != nil {
		t.Fatal(err)
	}
	for _, kind := range []wire.Kind{wire.Ping, wire.Pull, wire.Fetch, wire.TicketQuery} {
		w, r, hostile := newWorld(t), &router{outside: public(500)}, public(100)
		w.found(12)
		// It is a seed, and asks not to be returned.
		w.at[hostile] = func(d datagram) {
			if p := d.parse(); p.Kind == wire.Ping {
				w.inject(hostile, d.from, &wire.Packet{Kind: wire.Cookie, Flags: wire.NotServing, Nonce: p.Nonce, Host: d.from, Cookie: 1})
			}
		}
		n := w.behind(r, Config{Seeds: []prefix.Host{hostile}, Files: spread.Config{Chain: netfile.NewChain(local, false, nil)}})
		w.run(20*time.Second, nil)
		n.SetSeeds(w.now, []prefix.Host{public(0)})

		nat, announced := w.filter, 0
		w.filter = func(d *datagram) bool {
			if p := d.parse(); d.from == r.inside && (p.Kind == wire.Pull || p.Kind == wire.Push) && p.Flags&wire.Announce != 0 {
				announced++
			}
			return nat(d)
		}
		for range 12 * 6 {
			if kind == wire.TicketQuery {
				n.Vet(hostile, r.inside, &wire.PollPacket{Kind: kind, Target: r.outside})
			} else {
				w.inject(hostile, r.outside, &wire.Packet{Kind: kind, Body: wire.FetchBody{}.Marshal()})
			}
			w.run(10*time.Second, nil)
		}
		w.inject(hostile, r.outside, &wire.Packet{Kind: wire.Ping})
		w.run(time.Minute, nil)
		if announced > 0 {
			t.Errorf("after requests of kind %d it announced %d times an address that no stranger can reach", kind, announced)
		}
	}
}

// Two cores of one seed stand for two copies of a virtual machine's snapshot.
func TestCopiesOfANodeShareNoSecretOnceReseeded(t *testing.T) {
	t.Parallel()
	secrets := func(fresh byte) (nonce wire.Nonce, cookie uint64) {
		c := New(Config{Network: "test", Seeds: []prefix.Host{public(0)}}, 0)
		c.Reseed(func() [32]byte { return [32]byte{fresh} })
		var sent lastPacket
		c.Advance(time.Hour, &sent)
		if sent.Kind == 0 {
			t.Fatal("it has sent nothing")
		}
		return sent.Nonce, c.x.CookieFor(public(0))
	}
	nonce, cookie := secrets(1)
	if n, c := secrets(1); n != nonce || c != cookie {
		t.Error("a run can't be replayed")
	}
	if n, c := secrets(2); n == nonce || c == cookie {
		t.Errorf("nonces %x and %x, cookies %x and %x", nonce, n, cookie, c)
	}
}

type lastPacket struct{ wire.Packet }

func (l *lastPacket) Send(_, _ prefix.Host, packet []byte) {
	_ = wire.NewNetwork("test").Parse(packet, &l.Packet) // the node's packets are well formed
}
