package exchange

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestANodeThatWaitsForACorePutsOffItsFirstRepeatAndWaitsNoLess(t *testing.T) {
	// ask returns when each try was sent to a silent peer, and when the request failed.
	ask := func(late time.Duration) (sent []time.Duration, ended time.Duration) {
		e := newEnd(1)
		began := e.Now()
		e.SetLate(late)
		for got := e.ask(Request{Kind: wire.Ping, To: newEnd(2).host, Tries: Insist}); got.calls == 0; e.pass(step) {
			for range e.take() {
				sent = append(sent, e.Now()-began)
			}
		}
		return sent, e.Now() - began
	}
	prompt, usualEnd := ask(starvedAfter - 1)
	starved, end := ask(starvedAfter)
	if len(prompt) != 4 || len(starved) != 4 || starved[1] != prompt[2] || end < usualEnd || end < starved[3]+time.Second {
		t.Errorf("tries at %v until %v, and when starved at %v until %v", prompt, usualEnd, starved, end)
	}
}
