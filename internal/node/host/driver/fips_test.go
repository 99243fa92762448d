package driver

import (
	"crypto/fips140"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestInFIPSOnlyModeANodeDoesNotStartAndNoPacketCrashesOne(t *testing.T) {
	if !fips140.Enforced() { // the mode is chosen as a process starts
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), "GODEBUG=fips140=only")
		if output, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	if _, err := Open(new(recorder), netip.AddrPort{}, nil); err == nil || !strings.Contains(err.Error(), "fips140=on ") {
		t.Errorf("got %v", err)
	}

	// An application may lift the mode for the start alone, and then answer queries from another goroutine.
	var s *stage
	fips140.WithoutEnforcement(func() { s = newStage(t) })
	packet := s.queryFrom(1)
	var query wire.PollPacket
	if err := testWire.ParsePoll(packet.Data, &query); err != nil || s.SetReply(nil, time.Hour) != nil {
		t.Fatal(err)
	}
	query.Kind = wire.TicketQuery
	packet.Data = testWire.AppendPoll(nil, &query)
	s.waiting = append(s.waiting, packet)
	if s.step(0); s.polls.Counters.Dropped != 1 {
		t.Errorf("%+v", s.polls.Counters)
	}
}
