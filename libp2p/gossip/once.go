package gossip

import (
	"sync"
	"sync/atomic"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/peer"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// once is a trial, without bounds: a block crosses a full link once. It knows only the IDs of the tests.
type once struct {
	turn        chan struct{}
	has, pruned sync.Map
	stuck       atomic.Int32
	upFullUntil atomic.Int64
	sessions    *sessions
}

func (o *once) heard(from peer.ID, c *pb.ControlMessage) {
	for _, a := range c.GetIhave() {
		for _, id := range a.GetMessageIDs() {
			o.has.Store(string(from)+id, true)
		}
	}
	for _, a := range c.GetIdontwant() {
		for _, id := range a.GetMessageIDs() {
			o.has.Store(string(from)+id, true)
		}
	}
}

// send gives writes of messages turns while those to half of the neighbours are stuck, and drops what the peer has got meanwhile.
func (o *once) send(out *outgoing, frame []byte) error {
	body, _ := protowire.ConsumeBytes(frame)
	var rpc pb.RPC
	if proto.Unmarshal(body, &rpc) != nil || len(rpc.GetPublish()) != 1 {
		return out.send(frame)
	}
	id := pubsub.DefaultMsgIdFn(rpc.GetPublish()[0])
	if id == "" {
		id = string(rpc.GetPublish()[0].GetData()[:16])
	}
	full, release := time.Now().UnixNano() < o.upFullUntil.Load(), func() {}
	if full {
		o.turn <- struct{}{}
		release = sync.OnceFunc(func() { <-o.turn })
		defer release()
		defer time.AfterFunc(longTurn, release).Stop()
	}
	if _, has := o.has.Load(string(out.Conn().RemotePeer()) + id); has {
		return nil
	}
	late := time.AfterFunc(shortTurn, func() {
		if int(o.stuck.Add(1)) >= max(2, o.sessions.neighbours()/2) || full {
			o.upFullUntil.Store(time.Now().Add(keepTime).UnixNano())
		}
	})
	err := out.send(frame)
	if !late.Stop() {
		o.stuck.Add(-1)
		if full && variant("pause") {
			time.Sleep(shortTurn) // for the others to say that they have it
		}
	}
	return err
}

// leave takes the host out of the mesh of a peer that sends it a message while two neighbours are late.
func (o *once) leave(from peer.ID, rpc *pubsub.RPC, f *fetches) {
	f.mu.Lock()
	full := len(f.late) >= 2 || variant("eager") && len(f.late) >= 1
	f.mu.Unlock()
	if at, ok := o.pruned.Load(from); !full || len(rpc.GetPublish()) == 0 || ok && time.Since(at.(time.Time)) < keepTime {
		return
	}
	if variant("say") {
		println("prune", time.Now().Unix()%1000, from.ShortString())
	}
	o.pruned.Store(from, time.Now())
	body, _ := proto.Marshal(&pb.RPC{Control: &pb.ControlMessage{Prune: []*pb.ControlPrune{{TopicID: rpc.GetPublish()[0].Topic, Backoff: new(uint64(120))}}}})
	if current := o.sessions.with(from); current != nil && current.out != nil {
		go func() { _ = current.out.send(protowire.AppendBytes(nil, body)) }()
	}
}
