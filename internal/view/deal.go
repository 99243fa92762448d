package view

import (
	"math"
	"slices"
	"time"
)

// Consensus counts on successive rounds being independent, and a seating gives
// about four samples. So each client is dealt a seating soon after it begins, and
// again each time that the client has taken nearly a whole view since, give or take
// a secret random number of samples. That keeps a peer's samples about 22 rounds
// apart, and scatters the peers of one round over several later ones.
//
// Who holds a slot plays no part in when it is dealt.

// After quickDeals of one seating a client is asking for more than there is, or
// is several clients. Its turns then scatter widely, so that no rhythm can form.
const quickDeals = 5

// Client is what one caller has been dealt. The zero value is ready for use.
type Client struct {
	// dealt counts its samples, and may wrap.
	dealt uint32
	turns []turn
}

// turn says when a client is next to get a slot's seating, as a count of its samples.
type turn struct {
	due     uint32
	seating uint16
	deals   uint8
}

// dealer is scratch space for rounds, and the client of callers that have none.
type dealer struct {
	shared Client
	queue  []uint64
	picked []uint16
	round  round
}

// Distinct counts the prefixes that a round could hold, up to limit.
func (v *View) Distinct(now time.Duration, limit int) int {
	v.round.reset(v.round.spare)
	for i := 0; i < len(v.slots) && len(v.round.peers) < limit; i++ {
		if now < v.until[i] {
			v.round.add(&v.slots[i].holder)
		}
	}
	v.round.spare = v.round.peers
	return len(v.round.peers)
}

// Deal returns count peers in buf, and how many of them are distinct. If the
// view holds fewer than need distinct prefixes, it returns no peers, and their number.
func (v *View) Deal(now time.Duration, c *Client, count, need int, buf []*Peer) (peers []*Peer, distinct int) {
	if c == nil {
		c = &v.shared
	}
	v.round.reset(buf)
	v.picked = v.picked[:0]
	for queue := v.lineUp(now, c); len(queue) > 0 && len(v.picked) < max(count, need); {
		i := uint16(queue[0])
		if queue = pop(queue); v.round.add(&v.slots[i].holder) {
			v.picked = append(v.picked, i)
		} else if len(v.picked) < count {
			// Otherwise its prefix would head the very next round.
			c.turns[i].due = c.dealt + uint32(count) + v.x.Random.Uint32N(uint32(len(v.slots))/2)
		}
	}
	if len(v.picked) < max(need, 1) {
		return nil, len(v.picked)
	}
	distinct = min(count, len(v.picked))
	for _, i := range v.picked[:distinct] {
		v.passTurn(c, i)
	}
	c.dealt += uint32(distinct)
	peers = v.round.peers[:distinct]
	for i := 0; len(peers) < count; i++ {
		peers = append(peers, peers[i])
	}
	return peers, distinct
}

// passTurn sets a client's next turn at a slot.
func (v *View) passTurn(c *Client, i uint16) {
	if t, n := &c.turns[i], uint32(len(v.slots)); t.deals < quickDeals {
		t.due, t.deals = c.dealt+n*20/21+v.scatter(), t.deals+1
	} else {
		t.due = c.dealt + n/2 + v.x.Random.Uint32N(n)
	}
}

// scatter is about four rounds of 20, in the usual view.
func (v *View) scatter() uint32 { return v.x.Random.Uint32N(uint32(len(v.slots)) / 5) }

// lineUp returns a heap of the held slots, by the client's turn at each.
func (v *View) lineUp(now time.Duration, c *Client) []uint64 {
	if len(c.turns) != len(v.slots) {
		c.turns = make([]turn, len(v.slots))
	}
	queue := slices.Grow(v.queue[:0], len(v.slots))
	for i, until := range v.until {
		if now >= until {
			continue
		}
		t := &c.turns[i]
		if t.seating != v.seatings[i] {
			*t = turn{due: c.dealt + v.scatter(), seating: v.seatings[i]}
		}
		queue = append(queue, uint64(t.due-c.dealt+math.MaxInt32)<<16|uint64(i))
	}
	for i := len(queue)/2 - 1; i >= 0; i-- {
		sink(queue, i)
	}
	v.queue = queue
	return queue
}

// pop removes the least of a heap. container/heap would box every element.
func pop(heap []uint64) []uint64 {
	last := len(heap) - 1
	heap[0] = heap[last]
	sink(heap[:last], 0)
	return heap[:last]
}

func sink(heap []uint64, i int) {
	for child := 2*i + 1; child < len(heap); i, child = child, 2*child+1 {
		if child+1 < len(heap) && heap[child+1] < heap[child] {
			child++
		}
		if heap[i] <= heap[child] {
			return
		}
		heap[i], heap[child] = heap[child], heap[i]
	}
}
