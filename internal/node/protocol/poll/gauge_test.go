package poll

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

func TestPromptPollsStandForReadingsUnlessOnlyAttackersArePrompt(t *testing.T) {
	const every, span, pingTrip = 250 * time.Millisecond, 2 * usualPause, 150 * time.Millisecond
	for name, c := range map[string]struct {
		// queue delays the honest peers' votes.
		queue time.Duration
		size  int
		// echoes come with each 20 replies.
		echoes    int
		low, high int
	}{
		"a clear link":           {0, 20, 1, 2, 3},
		"callers that ask again": {0, 20, 2, 15, 17},
		"late honest votes":      {pingTrip + margin, 20, 0, 15, 17},
		"polls of three":         {0, 3, 0, 15, 17},
	} {
		w, pings := newInternet(t, 300*time.Millisecond, 0), 0
		carry := w.carry
		w.carry = func(d datagram) {
			if d.to == w.caller.host && peerNumber(d.from) < internetPeers && !isHostile(d.from) {
				w.after(c.queue, func() { carry(d) })
				return
			}
			carry(d)
		}
		w.caller.config.Sent = func() (_, _ uint64) { return 0, 0 }
		w.caller.config.Witnesses = func(count int) []prefix.Host { return make([]prefix.Host, count) }
		w.caller.config.Ping = func(_ time.Duration, _ prefix.Host, _ time.Duration, answered func(time.Duration)) {
			pings++
			w.after(pingTrip, func() { answered(pingTrip) })
		}
		for i := range int(span / every) {
			w.after(time.Duration(i)*every, func() {
				round := make([]*node, c.size)
				for n := range round {
					round[n] = w.peers[n*internetPeers/c.size+w.random.IntN(internetPeers/c.size)]
				}
				w.caller.uplink.asked = w.now // as its callers' queries do
				w.caller.uplink.gauge.replies += 20
				w.caller.uplink.gauge.echoes += c.echoes
				w.caller.poll(Request{Peers: w.caller.sampled(round...), Timeout: usualTimeout})
			})
		}
		if w.finish(); pings < c.low*Witnesses || pings > c.high*Witnesses {
			t.Errorf("with %s it took %d readings in %v", name, pings/Witnesses, span)
		}
	}
}
