package uplink

import (
	"fmt"
	"github.com/tessellate/peersample/test/harness"
	"testing"
	"time"
)

func TestExp(t *testing.T) {
	for _, c := range []struct {
		name      string
		q, detour time.Duration
		re        float64
	}{{"detour", time.Second, 70 * time.Millisecond, 0}, {"flow", 1500 * time.Millisecond, 0, 1}, {"flow7", 1500 * time.Millisecond, 0, 0.7}, {"plain", time.Second, 0, 0}} {
		t.Run(c.name, func(t *testing.T) {
			harness.AmongPuppets(t, 50, func(t *testing.T, p *harness.Puppets) {
				p.Locked(func() { p.Regrouped, p.Detour = c.re, c.detour })
				behind(p, &modem{bitsPerSecond: 0.65e6, queue: c.q})
				r := countRefusals(p, 120*time.Second)
				var s []float64
				for range 12 {
					s = append(s, 100*p.ShareIn(9300*time.Millisecond))
				}
				fmt.Printf("R %s %.0f refused %d\n", c.name, s, r.Load())
			})
		})
	}
	for _, asked := range []float64{85, 190} {
		t.Run(fmt.Sprint("hard", asked), func(t *testing.T) {
			harness.AmongPuppets(t, 24, func(t *testing.T, p *harness.Puppets) {
				thinAndReordering(p, 0.45e6, time.Second, asked)
				var s []float64
				for range 10 {
					v, _ := p.VotesIn(10 * time.Second)
					s = append(s, v)
				}
				fmt.Printf("R hard %v %.0f\n", asked, s)
			})
		})
	}
}
