package view

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// lastSent keeps the latest packet.
type lastSent struct{ wire.Packet }

var network = wire.NewNetwork("")

func (l *lastSent) Send(_, _ prefix.Host, packet []byte) { _ = network.Parse(packet, &l.Packet) }

// answerable lets a view send challenges. Prepare signs an answer to the latest, and returns what delivers it.
func answerable(v *View) (prepare func(guest prefix.Host) (deliver func())) {
	out, signer := new(lastSent), sign.Ed25519{}.Signer([32]byte{1})
	v.x.Scheme, v.x.Signer = sign.Ed25519{}, sign.Ed25519{}.Signer([32]byte{2})
	v.gate, v.hooks.Flags = openGate(), func() wire.Flags { return 0 }
	v.x.Begin(time.Second, out)
	return func(guest prefix.Host) func() {
		answer := wire.Packet{Kind: wire.Answer, Nonce: out.Nonce, Key: signer.Key()}
		answer.Signature = signer.Sign(network.AppendTranscript(nil, &answer, guest))
		return func() {
			v.x.OnReply(guest, prefix.Host{}, &answer)
			v.x.Advance(true)
		}
	}
}

// A guest may hold back its answer, in the hope of a seat that it has not won.
func TestInvitationIsOnlyForTheSeatAsItWas(t *testing.T) {
	guest := peer(1, 9)
	seek := func(v *View) {
		v.slots[0].ends = v.x.Now()
		v.attend(0)
	}
	succeed := func(v *View, group int) {
		v.slots[0].search.successor = &exchange.Reply{Peer: *peer(group, 0)}
		v.attend(0)
	}
	nothing := func(*View) {}
	for name, c := range map[string]struct {
		meanwhile func(*View)
		seated    bool
	}{
		"nothing changes":         {nothing, true},
		"another prefix takes it": {func(v *View) { v.hold(0, peer(2, 0)) }, false},
		"its tenure ends":         {func(v *View) { seek(v); succeed(v, 2) }, false},
		"its prefix wins again":   {func(v *View) { seek(v); succeed(v, 1) }, false},
		"its successor is sought": {func(v *View) { v.reseed(0) }, true},
		"its seat ends unfilled":  {func(v *View) { v.endBy(0, v.x.Now()+guestNotice) }, false},
		"it answers too late":     {func(v *View) { v.x.Begin(v.x.Now()+guestNotice+1, new(lastSent)) }, false},
		"the view is redrawn":     {func(v *View) { v.Begin(v.x.Now()) }, false},
	} {
		v := filled(8)
		prepare := answerable(v)
		v.slots[0].ranking = NewRanking(keyed.New(v.x.Random))
		v.invite(0, guest.Host, v.x.Now()+guestNotice)
		answer := prepare(guest.Host)
		c.meanwhile(v)
		answer()
		if v.seatGuests(v.x.Now()); v.slots[0].holder.Host == guest.Host {
			t.Errorf("%s: the guest is seated when it answers", name)
		}
		// A round that comes between two steps seats it.
		if v.Distinct(v.x.Now()+guestNotice, 1); (v.slots[0].holder.Host == guest.Host) != c.seated {
			t.Errorf("%s: the holder is %v", name, v.slots[0].holder.Host)
		}
	}
}
