package poll

import (
	"bytes"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// A trial times the link, and sheds no query. The node sends three volleys to the same witnesses:
//
//	before    (a pause, in which replies are gathered)    ahead, a burst of those replies, behind
//
// The last two leave together, so distance and other programs' queues delay them alike. They part by
// the time that the link takes over the burst. The first two differ if the pause has drained a queue of the node's own.
//
// A link that reorders packets before its queue brings the last two together, and so looks fast. Its rate must be stated.

const (
	// trialTime is the usual pause. MostGathered replies are more than the quotas let in meanwhile.
	trialTime, mostGathered, mostSpared = 7 * GatherTime, 8192, 3
	// Some modems queue for many seconds, so the pings have trialPatience. Once a third are back, the others have verdictTime.
	trialPatience, verdictTime = 30 * time.Second, 600 * time.Millisecond
	// A burst that takes under leastTiming can't be timed. One step's packets make a queue of under leastDrain.
	leastTiming, leastDrain = 40 * time.Millisecond, 85 * time.Millisecond
	// headers is what Ethernet, IPv4 and UDP add to a packet.
	headers    = 42
	volleySize = Witnesses * (wire.PingSize + headers)
)

type trial struct {
	witnesses             []prefix.Host
	before, ahead, behind *volley
	// The pause ends at a time. Replies of so many bytes have been admitted in it, of which those that are made are gathered.
	ends     time.Duration
	admitted float64
	gathered []letter
	spared   int
	// planned is how many bytes are to go between a witness's last two pings, and sent how many have. Beyond lets them exceed the limit.
	planned, sent float64
	beyond        bool
	// blur is the longest that the node has since gone without reading.
	blur time.Duration
	// known is how much of the queue that it has met is in the node's own count.
	known time.Duration
}

type letter struct {
	from, to prefix.Host
	packet   []byte
}

// due returns when the gathered replies must leave. Without a trial that is Never.
func (t *trial) due() time.Duration {
	if t == nil {
		return Never
	}
	return t.ends
}

// wantsReplies reports whether there is a trial that has admitted fewer bytes than it times.
func (t *trial) wantsReplies() bool { return t != nil && t.admitted < t.planned }

// gather keeps a reply, if there is a trial.
func (t *trial) gather(from, to prefix.Host, packet []byte) (kept bool) {
	if kept = t != nil && len(t.gathered) < mostGathered; kept {
		t.gathered = append(t.gathered, letter{from, to, bytes.Clone(packet)})
	}
	return kept
}

// spares reports whether a trial lets a reply pass, since an earlier one was lost and its caller has no time to wait.
// Anyone can ask twice, so it spares too few to keep a queue from draining, and none on a limited link.
func (c *Core) spares(to prefix.Host, nonce wire.Nonce) bool {
	u, t := &c.uplink, c.uplink.gathering
	if t == nil || t.spared == mostSpared || u.limited(u.stepped) {
		return false
	}
	sighting, _ := c.repeats.note(to, nonce)
	if sighting.echoed {
		t.spared++
	}
	return sighting.echoed
}

// send sends the last two volleys, with the burst between them.
func (t *trial) send(now time.Duration, config *Config) {
	t.ahead = sendVolley(now, config, t.witnesses, trialPatience)
	t.sent = volleySize + t.release(config, t.planned-volleySize)
	t.behind = sendVolley(now, config, t.witnesses, trialPatience)
}

// release sends gathered replies until they come to so many bytes.
func (t *trial) release(config *Config, size float64) (sent float64) {
	for ; len(t.gathered) > 0 && sent < size; t.gathered = t.gathered[1:] {
		l := t.gathered[0]
		config.Outbox.Send(l.from, l.to, l.packet)
		sent += float64(len(l.packet) + headers)
	}
	return sent
}

// over reports whether the answers have had their time.
func (t *trial) over(now time.Duration) bool {
	waited := now - t.behind.sent - verdictTime
	return t.ahead.answers+t.behind.answers == 2*Witnesses || waited >= t.ahead.until(Witnesses/3)
}

// drained reports whether the pause has shortened a queue, or ended its overflow.
func (t *trial) drained() bool {
	return t.ahead.answers-t.before.answers >= majority || t.ahead.gained(t.before, leastDrain)
}

// overflowed reports whether the burst was more than the queue had room for.
func (t *trial) overflowed() bool { return t.ahead.answers-t.behind.answers >= Witnesses/3 }
