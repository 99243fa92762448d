package gossip

import (
	"testing"

	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

func FuzzAnRPCThatIsSentApartSaysTheSame(f *testing.F) {
	messages := []*pb.Message{{Data: []byte("one")}, {}, {Data: make([]byte, 300)}}
	for _, rpc := range []*pb.RPC{
		{Publish: messages[:1]},
		{Publish: messages[:1], Control: &pb.ControlMessage{}},
		{Publish: messages, Control: &pb.ControlMessage{}},
		{Publish: messages, Control: &pb.ControlMessage{Iwant: []*pb.ControlIWant{{}}}, Subscriptions: []*pb.RPC_SubOpts{{}}},
	} {
		body, _ := proto.Marshal(rpc)
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var want, got pb.RPC
		frames := apart(protowire.AppendBytes(nil, body))
		if proto.Unmarshal(body, &want) != nil {
			return
		}
		for _, frame := range frames {
			var part pb.RPC
			body, _ := protowire.ConsumeBytes(frame)
			must(t, proto.Unmarshal(body, &part))
			if proto.Merge(&got, &part); len(part.GetPublish()) > 1 || len(part.GetPublish()) == 1 && part.GetControl() != nil {
				t.Errorf("a message is not alone in %v", &part)
			}
		}
		for _, rpc := range []*pb.RPC{&want, &got} {
			if proto.Size(rpc.GetControl()) == 0 {
				rpc.Control = nil
			}
		}
		if !proto.Equal(&want, &got) {
			t.Errorf("%v became %v", &want, &got)
		}
	})
}
