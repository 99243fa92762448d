package view

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/exchange"
	"github.com/tessellate/peersample/internal/keyed"
	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/reach"
	"github.com/tessellate/peersample/internal/sign"
	"github.com/tessellate/peersample/internal/wire"
)

// lastSent keeps the latest packet.
type lastSent struct{ wire.Packet }

var network = wire.NewNetwork("")

func (l *lastSent) Send(_, _ prefix.Host, packet []byte) { _ = network.Parse(packet, &l.Packet) }

// A guest may hold back its answer, in the hope of a seat that it has not won.
func TestInvitationIsOnlyForTheSeatAsItWas(t *testing.T) {
	guest, signer := peer(1, 9), sign.Ed25519{}.Signer([32]byte{1})
	for name, c := range map[string]struct {
		within    prefix.Key
		meanwhile func(*View)
		seated    bool
	}{
		"nothing changes":         {guest.Prefix, func(*View) {}, true},
		"another prefix takes it": {guest.Prefix, func(v *View) { v.hold(0, peer(2, 0)) }, false},
		"its tenure ends": {0, func(v *View) {
			v.slots[0].ranking, v.slots[0].search = NewRanking(keyed.New(v.x.Random)), &search{successor: &exchange.Reply{Peer: *peer(2, 0)}}
			v.seat(0)
		}, false},
	} {
		v, out := filled(8), new(lastSent)
		v.x.Scheme, v.x.Signer = sign.Ed25519{}, sign.Ed25519{}.Signer([32]byte{2})
		v.gate, v.hooks.Flags = reach.NewGate(0, reach.Size{}), func() wire.Flags { return 0 }
		v.x.Begin(time.Second, out)
		v.invite(0, guest.Host, c.within)
		c.meanwhile(v)
		answer := wire.Packet{Kind: wire.Answer, Nonce: out.Nonce, Key: signer.Key()}
		answer.Signature = signer.Sign(network.AppendTranscript(nil, &answer, guest.Host))
		v.x.OnReply(guest.Host, prefix.Host{}, &answer)
		if v.x.Advance(true); (v.slots[0].holder.Host == guest.Host) != c.seated {
			t.Errorf("%s: the holder is %v", name, v.slots[0].holder.Host)
		}
	}
}
