//go:build linux

package system

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/host/udp"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/test/system/internal/rig"
)

// played is a network too large for daemons: one socket answers for a host in each of its prefixes.
type played struct {
	prefixes int
	// Each seatEvery, one of its hosts challenges seated.
	seated    prefix.Host
	seatEvery time.Duration

	socket  *udp.Socket
	network *wire.Network
	random  *rand.Rand
}

// playedHost returns the host of the i-th /16 in 64.0.0.0/3.
func playedHost(i int) prefix.Host { return prefix.V4(uint32(64<<8+i)<<16|1, 7946) }

// start plays the network on the internet's own host, until the test ends.
func (p *played) start(t *testing.T, in *rig.Internet) {
	p.network, p.random = wire.NewNetwork("rig"), rand.New(rand.NewPCG(1, 2))
	in.Shell(`ip route add local 64.0.0.0/3 dev lo`)
	rig.Must(t, in.Do(func() (err error) {
		p.socket, err = udp.Listen(netip.MustParseAddrPort(at("0.0.0.0")), wire.MaxPacket)
		return err
	}))
	ended := make(chan error)
	go func() { ended <- p.run(t.Context()) }()
	t.Cleanup(func() { rig.Must(t, <-ended) })
}

func (p *played) run(ctx context.Context) error {
	defer p.socket.Close()
	packets := make([]udp.Packet, 256)
	for due := time.Now(); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		count, err := p.socket.ReadBatch(packets)
		if err != nil {
			return err
		}
		for _, packet := range packets[:count] {
			p.answer(prefix.From(packet.Local), prefix.From(packet.Remote), packet.Data)
		}
		for ; due.Before(time.Now()); due = due.Add(p.seatEvery) {
			p.send(p.anyHost(), p.seated, &wire.Packet{Kind: wire.Challenge, Flags: wire.Seat, Host: p.seated})
		}
	}
	return nil
}

func (p *played) anyHost() prefix.Host { return playedHost(p.random.IntN(p.prefixes)) }

func (p *played) answer(host, caller prefix.Host, data []byte) {
	var request wire.Packet
	if p.network.Parse(data, &request) != nil {
		return
	}
	reply := wire.Packet{Nonce: request.Nonce, Host: caller, Cookie: 1}
	switch request.Kind {
	case wire.Ping:
		reply.Kind = wire.Cookie
	case wire.Pull:
		list := make([]prefix.Host, wire.MaxTips)
		for i := range list {
			list[i] = p.anyHost()
		}
		reply.Kind, reply.Tips = wire.Peers, wire.AppendTips(nil, list)
	case wire.Challenge:
		var seed [32]byte
		binary.BigEndian.PutUint64(seed[:], host.Lo)
		signer := sign.Ed25519{}.Signer(seed)
		reply.Kind, reply.Key = wire.Answer, signer.Key()
		reply.Signature = signer.Sign(p.network.AppendTranscript(nil, &reply, host))
	default:
		return
	}
	p.send(host, caller, &reply)
}

func (p *played) send(from, to prefix.Host, packet *wire.Packet) {
	// A packet that can't be sent is lost, as on any network.
	_, _ = p.socket.WriteBatch([]udp.Packet{{Local: from.AddrPort(), Remote: to.AddrPort(), Data: p.network.AppendMarshal(nil, packet)}})
}
