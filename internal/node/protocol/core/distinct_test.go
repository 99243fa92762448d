package core

import (
	"testing"
	"time"
)

func TestDrawsFollowARoundThatIsRefusedForItsMinDistinct(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ prefixes, need int }{{1000, 400}, {300, 250}, {150, 149}, {3000, MaxCount}, {300, 400}} {
		s, client, served := idleSiege(t, c.prefixes), new(Client), 0
		for second := range 120 {
			s.serve(time.Second)
			if _, err := s.victim.Sample(s.now, Request{Count: c.need, MinDistinct: c.need, Client: client}, nil); err == nil && second >= 60 {
				served++
			}
		}
		if draws := s.victim.view.DrawsPerSecond(); c.need <= c.prefixes && served < 60 || c.need > c.prefixes && float64(draws) > shortened*DefaultDraws {
			t.Errorf("%+v: %d of 60 were served, at %d draws a second", c, served, draws)
		}
	}
}
