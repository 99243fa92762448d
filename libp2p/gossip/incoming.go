package gossip

import (
	"context"
	"encoding/binary"
	"io"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"google.golang.org/protobuf/encoding/protowire"
)

// blank is the frame of an RPC that says nothing. Gossipsub would skip an empty one, so it has a field that no RPC has.
var blank = protowire.AppendBytes(nil, protowire.AppendVarint(protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.VarintType), 0))

// incoming is a peer's stream. At each nudge it has a blank RPC between two of the peer's, to which the tracer can add.
type incoming struct {
	io.Reader
	nudged <-chan struct{}
	// head is to be read first, and then so many bytes of the peer's RPC as are left.
	head []byte
	left uint64
	// length, unless it is nil, will bring that of the peer's next RPC.
	length chan length
}

type length struct {
	bytes uint64
	err   error
}

func (in *incoming) Read(buffer []byte) (n int, err error) {
	if len(in.head) == 0 && in.left == 0 {
		if err := in.awaitFrame(); err != nil {
			return 0, err
		}
	}
	if len(in.head) > 0 {
		n = copy(buffer, in.head)
		in.head = in.head[n:]
		return n, nil
	}
	n, err = in.Reader.Read(buffer[:min(uint64(len(buffer)), in.left)])
	in.left -= uint64(n)
	return n, err
}

func (in *incoming) awaitFrame() error {
	if in.length == nil {
		in.length = make(chan length, 1)
		go func(read chan<- length) { // it ends with the stream
			bytes, err := binary.ReadUvarint(byByte{in.Reader})
			read <- length{bytes, err}
		}(in.length)
	}
	select {
	case <-in.nudged:
		in.head = blank
		return nil
	case next := <-in.length:
		if in.length = nil; next.err == nil {
			in.head, in.left = binary.AppendUvarint(nil, next.bytes), next.bytes
		}
		return next.err
	}
}

type byByte struct{ io.Reader }

func (r byByte) ReadByte() (byte, error) {
	var one [1]byte
	_, err := io.ReadFull(r, one[:])
	return one[0], err
}

// incomingStream is read through an incoming.
type incomingStream struct {
	network.Stream
	frames *incoming
}

func (s incomingStream) Read(buffer []byte) (int, error) { return s.frames.Read(buffer) }

// afterword stands in for a stream that has ended. It has a blank RPC whenever one of its peer's messages is
// due in the overflow, until none has been there for a heartbeat, or the peer has another stream.
type afterword struct {
	network.Stream
	context.Context
	end      context.CancelFunc
	overflow *overflow
	head     []byte
}

func (a *afterword) Read(buffer []byte) (int, error) {
	// A message that has just been shown may yet find no room again.
	for seen := time.Now(); len(a.head) == 0; {
		if !wait(a, heartbeat/10) || time.Since(seen) > heartbeat {
			return 0, io.EOF
		}
		if due, some := a.overflow.holds(a.Conn().RemotePeer()); due {
			a.head = blank
		} else if some {
			seen = time.Now()
		}
	}
	n := copy(buffer, a.head)
	a.head = a.head[n:]
	return n, nil
}

// Reset is how gossipsub ends a stream that another has replaced.
func (a *afterword) Reset() error {
	a.end()
	return nil
}
