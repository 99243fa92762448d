package server

import (
	"io"
	"net"
	"testing"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/api/rawconn"
	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/test/bubble"
)

func TestAReaderThatLeavesAReportUnreadHasStalled(t *testing.T) {
	r := newRig(t, func(s *service) { s.rooms.streams.size, s.rooms.streams.patience = 1, readerCheck })
	reader, err := bubble.Dial("unix", r.path)
	check(t, err)
	defer reader.Close()
	write(t, reader, rawCall("StreamNeighbours", "application/json", `{"count":8}`))
	r.fake.hoods <- peersample.Neighbourhood{}
	r.fake.hoods <- peersample.Neighbourhood{}
	newcomer := occupantOf(t, "other", 0)
	await(t, "it is displaced", func() bool { return r.rooms.streams.enter(newcomer) })
}

func TestUnreadReportsShowOverTCP(t *testing.T) {
	for _, listen := range []string{"127.0.0.1:0", "127.0.0.9:0", "[::1]:0"} {
		listener, err := net.Listen("tcp", listen)
		if err != nil && listen[0] == '[' {
			t.Skip("this host has no IPv6")
		}
		check(t, err)
		defer listener.Close()
		reader, err := net.Dial("tcp", listener.Addr().String())
		check(t, err)
		defer reader.Close()
		socket, err := listener.Accept()
		check(t, err)
		defer socket.Close()
		write(t, socket, "a report")
		for _, unread := range []int{8, 4} {
			await(t, "it is seen to be unread", func() bool { return rawconn.New(socket).Queued() == unread })
			_, err = reader.Read(make([]byte, 4))
			check(t, err)
		}
		if queued := rawconn.New(socket).Queued(); queued != 0 {
			t.Errorf("%s: %d bytes seem unread after all were read", listen, queued)
		}
	}
}

// A tunnel takes what its client does not, as another host's kernel does.
func TestUnreadReportsShowThroughATunnel(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	socket := dialFrom(t, 0, listener.Addr().String())
	tunnel, err := listener.Accept()
	check(t, err)
	defer tunnel.Close()
	write(t, socket, "a report")
	_, err = io.CopyN(dialFrom(t, 0, listener.Addr().String()), tunnel, 8)
	check(t, err)
	queued := rawconn.New(socket).Queued()
	knownbug.Shows(t, "stalled-neighbours-keep-places", queued == 0, "%d bytes are seen to be unread", queued)
}
