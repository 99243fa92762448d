package check

import (
	"fmt"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/lab/check/internal/mix"
)

// Verification is one node's record on promise 2.
type Verification struct {
	// Oldest is the largest age of a sample's latest handshake.
	Oldest time.Duration
	// Stale samples had a handshake older than MaxAge, and Unverified ones none
	// that is remembered. The hosts are the first of each.
	Stale, Unverified         Breach
	StalePeer, UnverifiedPeer prefix.Host
	FalseVotes                Breach
}

type verified struct {
	Verification
	// handshakes is keyed by address and key. An entry's value is zero until its
	// first sample, and then what the directory says of the address.
	handshakes table
	// none stands in for the entry of an unverified sample.
	none entry
	// inbox holds handshakes until the next round.
	waiting int
	inbox   [12]entry
}

// remembered is a little over MaxAge, so that a peer which stays seated too
// long is called stale before it is called unverified.
const remembered = MaxAge + 2*time.Second

func hashKey(k *sign.Key) uint64 { return mix.Fold(hash16(k[:16]), hash16(k[16:])) }

func (v *verified) add(now time.Duration, h Handshake) {
	if v.waiting == len(v.inbox) {
		v.file(now, nil)
	}
	v.inbox[v.waiting] = entry{tag: tagOf(h.Peer, hashKey(&h.Key)), sent: millis(h.Sent)}
	v.waiting++
}

// file moves the inbox into the table, and readies it for finding the tags. In
// the simulator the table is always out of the cache, and loads with no branch
// between them wait for memory together.
func (v *verified) file(now time.Duration, tags []uint64) {
	t, inbox := &v.handshakes, v.inbox[:v.waiting]
	if v.waiting = 0; t.used > 0 {
		var sum uint64
		for i := range inbox {
			sum += t.touch(inbox[i].tag)
		}
		for _, tag := range tags {
			sum += t.touch(tag)
		}
		v.none.tag = sum // so that the compiler keeps the loads
	}
	for _, h := range inbox {
		if e := t.find(h.tag); e == nil {
			t.add(now, h, remembered)
		} else if h.sent > e.sent {
			e.tag, e.sent = h.tag, h.sent
		}
	}
}

// check judges one sample, and returns its entry.
func (v *verified) check(t time.Duration, tag uint64, peer prefix.Host) *entry {
	e := v.handshakes.find(tag)
	if e == nil {
		if v.Unverified.note(t) {
			v.UnverifiedPeer = peer
		}
		v.none = entry{}
		return &v.none
	}
	age := t - e.sentAt()
	v.Oldest = max(v.Oldest, age)
	if age > MaxAge && v.Stale.note(t) {
		v.StalePeer = peer
	}
	return e
}

func (s *Summary) judgeVerified(r *run) Verdict {
	v := verdict{run: r, promise: "verified"}
	for _, row := range r.rows {
		got := &row.Verified
		s.MaxHandshakeAgeSeconds = max(s.MaxHandshakeAgeSeconds, got.Oldest.Seconds())
		s.StaleSamples += got.Stale.Count
		s.UnverifiedSamples += got.Unverified.Count
		if b := got.Stale; b.Count > 0 {
			v.fail("stale", row.Node, moment(b.First), got.Oldest.Seconds(), "returned %d stale samples, up to %.1fs old, first %s at %s (limit 30s)",
				b.Count, got.Oldest.Seconds(), got.StalePeer, stamp(b.First))
		}
		if b := got.Unverified; b.Count > 0 {
			v.fail("unverified", row.Node, moment(b.First), float64(b.Count), "returned %d unverified samples, first %s at %s (no handshake with that address and key in 30s)",
				b.Count, got.UnverifiedPeer, stamp(b.First))
		}
		if b := got.FalseVotes; b.Count > 0 {
			v.fail("false-vote", row.Node, moment(b.First), float64(b.Count), "counted %d forged votes, first at %s", b.Count, stamp(b.First))
		}
	}
	if s.Samples == 0 {
		return v.close(false, "no sample was served")
	}
	return v.close(true, fmt.Sprintf("oldest handshake %.1fs (limit 30s), %d samples unverified", s.MaxHandshakeAgeSeconds, s.UnverifiedSamples))
}
