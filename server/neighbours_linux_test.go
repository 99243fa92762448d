package server

import (
	"net"
	"testing"

	"github.com/tessellate/peersample"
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
