package gossip

import (
	"bufio"
	"context"
	"sync"
	"testing"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"google.golang.org/protobuf/encoding/protodelim"
)

// attacker dials in, grafts as often as the rules allow, never leaves, and forwards nothing.
type attacker struct {
	host.Host
	ctx context.Context
	// heard has a channel of control messages under each victim's ID.
	heard  sync.Map
	greedy bool
}

func newAttacker(t *testing.T, h host.Host, greedy bool) *attacker {
	a := &attacker{Host: h, ctx: t.Context(), greedy: greedy}
	h.SetStreamHandler(pubsub.GossipSubID_v11, func(stream network.Stream) {
		var rpc pb.RPC
		for from := bufio.NewReader(stream); protodelim.UnmarshalFrom(from, &rpc) == nil; {
			if heard, ok := a.heard.Load(stream.Conn().RemotePeer()); ok && rpc.GetControl() != nil {
				select {
				case heard.(chan *pb.ControlMessage) <- rpc.GetControl():
				default:
				}
			}
		}
	})
	return a
}

// besiege subscribes at once, and first grafts after wait. It dials again if it is cut off.
func (a *attacker) besiege(victim host.Host, wait time.Duration) {
	heard := make(chan *pb.ControlMessage, 16)
	a.heard.Store(victim.ID(), heard)
	var stream network.Stream
	send := func(rpc *pb.RPC) {
		if stream != nil {
			_, _ = protodelim.MarshalTo(stream, rpc) // it fails only with its connection
		}
	}
	for graft, check := time.NewTimer(never), time.NewTimer(0); ; {
		select {
		case <-check.C:
			if (stream == nil || stream.Conn().IsClosed()) && a.Connect(a.ctx, *host.InfoFromHost(victim)) == nil {
				stream, _ = a.NewStream(a.ctx, victim.ID(), pubsub.GossipSubID_v11)
				send(&pb.RPC{Subscriptions: []*pb.RPC_SubOpts{{Subscribe: new(true), Topicid: new(topic)}}})
				graft.Reset(wait)
			}
			check.Reset(5 * time.Second)
		case <-graft.C:
			send(&pb.RPC{Control: &pb.ControlMessage{Graft: []*pb.ControlGraft{{TopicID: new(topic)}}}})
		case control := <-heard:
			if len(control.GetPrune()) > 0 {
				graft.Reset(pubsub.GossipSubPruneBackoff)
			}
			if offers := control.GetIhave(); a.greedy && len(offers) > 0 {
				for range pubsub.GossipSubGossipRetransmission {
					send(&pb.RPC{Control: &pb.ControlMessage{Iwant: []*pb.ControlIWant{{MessageIDs: offers[0].GetMessageIDs()}}}})
				}
			}
		case <-a.ctx.Done():
			return
		}
	}
}
