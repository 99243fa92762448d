package presence

import (
	"testing"
	"time"
)

// The model's liars stand for older peers too: both name another port of the home's IP address.
func TestTryADetourOnAQuartersWord(t *testing.T) {
	former := other
	defer func() { other = former }()
	other = withPort(home, 41_000)
	for _, peers := range []int{14, 40, 300, 1000} {
		for _, percent := range []int{15, 30, 50} {
			l, signed := newLine(t, peers, none), 0
			l.forwarded, l.liars = home, peers*percent/100
			for range 300 {
				if l.run(time.Second); l.Owns(other, none) {
					signed++
				}
			}
			t.Logf("%d%% of %d name a port, and it signs for that in %d s of 300", percent, peers, signed)
		}
	}
}
