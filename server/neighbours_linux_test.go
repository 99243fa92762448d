package server

import (
	"net"
	"testing"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/api/rawconn"
	"github.com/tessellate/peersample/internal/knownbug"
)

func TestAReaderThatLeavesAReportUnreadHasStalled(t *testing.T) {
	r := newRig(t, func(s *service) { s.rooms.streams.size, s.rooms.streams.patience = 1, readerCheck })
	reader, err := net.Dial("unix", r.path)
	check(t, err)
	defer reader.Close()
	write(t, reader, rawCall("StreamNeighbours", "application/json", `{"count":8}`))
	r.fake.hoods <- peersample.Neighbourhood{}
	r.fake.hoods <- peersample.Neighbourhood{}
	newcomer := occupantOf(t, "other", 0)
	await(t, "it is displaced", func() bool { return r.rooms.streams.enter(newcomer) })
}

func TestUnreadReportsShowOverTCP(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	socket := dialFrom(t, 0, listener.Addr().String())
	write(t, socket, "a report")
	queued := rawconn.New(socket).Queued()
	knownbug.Shows(t, "stalled-neighbours-keep-places", queued == 0, "%d bytes are seen to be unread", queued)
}
