package presence

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// summoning is a line with a passing port, among peers of which 15% are hostile.
type summoning struct {
	*line
	// silent is the share of the peers that don't reply to the passing port.
	silent    float64
	asked     []prefix.Host
	summonses int
}

func newSummoning(t *testing.T, peers int) *summoning {
	s := &summoning{line: newLine(t, peers, none)}
	s.summons.anyHost = s.anyPeer
	s.summons.send = func(peers []prefix.Host, _ prefix.Host) {
		s.asked = peers[int(s.silent*float64(len(peers))):]
		s.summonses++
	}
	return s
}

// second has hostile peers come exactly if the port is closed, and others if they can.
func (s *summoning) second() Reachability {
	s.run(time.Second)
	for _, peer := range s.asked {
		if peer.Lo>>16%20 >= 3 {
			s.visit(peer, home)
		} else if s.forwarded != home {
			s.arrive(peer, home, none)
		}
	}
	if s.asked != nil {
		s.NoteSummoned(s.asked)
	}
	s.asked = nil
	_, verdict := s.Verdict()
	return verdict
}

// lie has one more host come by a hole that the node has forgotten.
func (s *summoning) lie() { s.arrive(prefix.V4(11<<24|s.random.Uint32()>>8, port), home, none) }

func TestPatientLiarsMakeNoClosedHomeReachable(t *testing.T) {
	for _, peers := range []int{12_000, 50_000} {
		s := newSummoning(t, peers)
		s.run(contactPeriod / 2)
		for second := range 1800 {
			if s.lie(); s.second() == Reachable {
				t.Fatalf("among %d it is called reachable after %d s", peers, second)
			}
		}
		s.forwarded = home
		for range promised / time.Second {
			s.second()
		}
		s.wantSampled(home)
	}
}

func TestPatientLiarsDoNotHideThatAPortHasClosed(t *testing.T) {
	s := newSummoning(t, 50_000)
	s.forwarded = home
	for range 400 {
		s.second()
	}
	s.wantSampled(home)
	s.forwarded = none
	for range probePeriod / time.Second {
		s.lie()
		s.second()
	}
	s.wantVerdict(home, Unknown)
}

func TestAnOpenHomeStaysReachableAndSeldomSummons(t *testing.T) {
	for _, silent := range []float64{0, 0.5, 1} {
		s := newSummoning(t, 5000)
		s.forwarded, s.silent = home, silent
		s.run(promised)
		for range 1800 {
			s.second()
			s.wantSampled(home)
		}
		if s.summonses != 6 {
			t.Errorf("%d summonses", s.summonses)
		}
	}
}
