package gossip

import (
	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"os"
	"slices"
	"time"
)

func knob(n string, d time.Duration) time.Duration {
	if v, err := time.ParseDuration(os.Getenv(n)); err == nil {
		return v
	}
	return d
}
func (o *outgoing) filter(frame []byte) []byte {
	if o.s == nil {
		return frame
	}
	body, _ := protowire.ConsumeBytes(frame)
	var rpc pb.RPC
	if proto.Unmarshal(body, &rpc) != nil {
		return frame
	}
	if os.Getenv("SKIP") != "" && len(rpc.Publish) == 1 && rpc.Control == nil {
		id := pubsub.DefaultMsgIdFn(rpc.Publish[0])
		if id == "" {
			id = string(rpc.Publish[0].Data[:16])
		}
		if _, ok := o.s.has.Load(string(o.Conn().RemotePeer()) + id); ok {
			return nil
		}
	}
	if len(rpc.GetControl().GetIhave()) == 0 {
		return frame
	}
	for _, a := range rpc.Control.Ihave {
		a.MessageIDs = slices.DeleteFunc(a.MessageIDs, func(id string) bool {
			at, ok := o.s.announced.Load(id)
			return ok && time.Since(at.(time.Time)) > knob("STALE", time.Hour)
		})
	}
	body, _ = proto.Marshal(&rpc)
	return protowire.AppendBytes(nil, body)
}

func (s *sessions) backedUp() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := 0
	for id := range s.verified {
		if c := s.live(id); c != nil && c.out != nil {
			if at := c.out.since.Load(); at != 0 && time.Since(time.Unix(0, at)) > knob("BLOCKED", time.Hour) {
				n++
			}
		}
	}
	if n >= max(2, len(s.verified)/2) {
		s.slowAt = time.Now()
	}
	return time.Since(s.slowAt) < 10*time.Second
}
