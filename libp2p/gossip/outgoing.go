package gossip

import (
	"slices"
	"time"

	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/network"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

const (
	// writeTime is how long gossipsub lets one write take.
	writeTime = 30 * time.Second
	// idsPerRequest of the longest IDs are half of what gossipsub takes in one control message.
	idsPerRequest = 1024
	// These are fields of an RPC.
	messageField, controlField protowire.Number = 2, 3
)

// outgoing is a session's stream to its peer. It ends the session when gossipsub resets it, as that does once it has failed.
type outgoing struct {
	network.Stream
	end func()
	// writing is full during a write. It is no mutex, since a wait for one of those stops a test's virtual time.
	writing chan struct{}
	backlog backlog
}

// Write sends one RPC, which gossipsub writes in one call.
func (o *outgoing) Write(frame []byte) (int, error) {
	for _, part := range apart(frame) {
		if err := o.send(part); err != nil {
			return 0, err
		}
	}
	return len(frame), nil
}

// request asks the peer for messages, ahead of gossipsub's queue.
func (o *outgoing) request(ids []string) {
	for some := range slices.Chunk(ids, idsPerRequest) {
		if !o.sendRPC(&pb.RPC{Control: &pb.ControlMessage{Iwant: []*pb.ControlIWant{{MessageIDs: some}}}}) {
			return
		}
	}
}

// owe sends an RPC in its turn. It does not wait.
func (o *outgoing) owe(rpc *owed) {
	if o.backlog.add(rpc) {
		go func() {
			for rpc := o.backlog.next(); rpc != nil && o.sendRPC(rpc); {
				rpc = o.backlog.next()
			}
		}()
	}
}

// sendRPC ends the session if it fails.
func (o *outgoing) sendRPC(rpc *pb.RPC) bool {
	body, err := proto.Marshal(rpc)
	if err != nil || o.send(protowire.AppendBytes(nil, body)) != nil {
		o.end()
		return false
	}
	return true
}

func (o *outgoing) send(frame []byte) error {
	o.writing <- struct{}{}
	defer func() { <-o.writing }()
	if err := o.SetWriteDeadline(time.Now().Add(writeTime)); err != nil {
		return err
	}
	_, err := o.Stream.Write(frame)
	return err
}

func (o *outgoing) Reset() error {
	o.end()
	return o.Stream.Reset()
}

// apart gives each message of an RPC a frame of its own, as if it were sent to a mesh. Gossipsub answers a
// request in one RPC, of which a receiver with the default settings takes 32 messages. That RPC also has
// an empty control part, which counts among the ten that such a receiver heeds in a second.
func apart(frame []byte) (frames [][]byte) {
	body, _ := protowire.ConsumeBytes(frame)
	var rest []byte
	for left := body; len(left) > 0; {
		number, _, size := protowire.ConsumeField(left)
		if size < 0 || size == len(body) {
			return [][]byte{frame}
		}
		switch isEmpty := size == protowire.SizeTag(number)+protowire.SizeBytes(0); {
		case number == messageField:
			frames = append(frames, protowire.AppendBytes(nil, left[:size]))
		case number != controlField || !isEmpty:
			rest = append(rest, left[:size]...)
		}
		left = left[size:]
	}
	if len(rest) > 0 {
		frames = slices.Insert(frames, 0, protowire.AppendBytes(nil, rest))
	}
	return frames
}
