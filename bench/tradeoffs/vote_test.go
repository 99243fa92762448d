package tradeoffs

import (
	"bytes"
	"fmt"
	"testing"
	"time"
)

// These time both ends of a vote, without the network, as it was first sealed.

var pollQuery, pollReply = make([]byte, 40), make([]byte, 200)

// voteCost adds up the time at each end, and the bytes of both packets.
type voteCost struct {
	caller, responder time.Duration
	votes, bytes      int
}

func timed(total *time.Duration, work func()) {
	began := time.Now()
	work()
	*total += time.Since(began)
}

func (c *voteCost) report(b *testing.B) {
	votes := float64(c.votes)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(c.caller.Seconds()*1e6/votes, "caller-µs/vote")
	b.ReportMetric(c.responder.Seconds()*1e6/votes, "responder-µs/vote")
	b.ReportMetric(float64(c.bytes)/votes, "bytes/vote")
}

// BenchmarkVoteSealed with one vote a session keeps no state. A seating gives four.
func BenchmarkVoteSealed(b *testing.B) {
	for _, votes := range []int{1, 4} {
		b.Run(fmt.Sprintf("votes-a-session=%d", votes), func(b *testing.B) {
			responder := newSealedResponder(1)
			var cost voteCost
			for id := uint64(0); b.Loop(); id++ {
				s := session{id: id}
				for range votes {
					cost.addSealed(b, &s, responder)
				}
			}
			cost.report(b)
		})
	}
}

func (c *voteCost) addSealed(b *testing.B, s *session, responder *sealedResponder) {
	var query, sealed, reply []byte
	var err error
	timed(&c.caller, func() { query, err = s.ask(responder.key, pollQuery) })
	must(b, err)
	timed(&c.responder, func() { sealed, err = responder.answer(query, pollReply) })
	must(b, err)
	timed(&c.caller, func() { reply, err = s.open(sealed) })
	if err != nil || !bytes.Equal(reply, pollReply) {
		b.Fatal("no vote", err)
	}
	c.votes++
	c.bytes += len(query) + len(sealed)
}
