package poll

import (
	"slices"
	"time"
)

// The answers to a batch are sent together, so a batch has as many queries as the application answers in batchTime.
// But part of that time may be spent once for each batch, on a round trip or a sync, and smaller batches would then
// answer fewer and none sooner. So a batch may also take twice that part, which a lone query and a larger batch show.

const (
	batchTime = 50 * time.Millisecond
	// longestBatch is half of the usual timeout: a query waits for one batch, and is answered in the next.
	longestBatch = 350 * time.Millisecond
	// The answers to mostTaken queries fit one request of the API.
	mostTaken = 8
	// A lone query may have met a stall, so its time counts only for loneMemory.
	loneMemory = 30 * time.Second
	// A fixed cost is in every batch, so it is no more than the quickest of so many lone queries took. Work that varies is not.
	lonesKept = 16
	// An application that falls behind with lone queries is tried with two, once in trialGap.
	trialGap = 5 * time.Second
)

// batching decides how many queries the application is handed at a time.
type batching struct {
	batch int
	// lones are how long the last batches of one took, up to loneAt. Each further query has last added further.
	lones           []time.Duration
	loneAt, further time.Duration
	// trial says that the next batch may have two, and severalAt is when one last had over one.
	trial     bool
	severalAt time.Duration
}

func newBatching(now time.Duration) batching {
	return batching{batch: mostTaken, further: MaxTimeout, severalAt: now - trialGap}
}

func (b *batching) nextSize() int {
	if b.trial {
		return max(b.batch, 2)
	}
	return b.batch
}

// handed follows a batch, given its last query.
func (b *batching) handed(now time.Duration, last *keptQuery) {
	if last.alone = last.place == 1; !last.alone {
		b.trial, b.severalAt = false, now
	}
}

// fit follows an answer. The last of a batch has the last word. Shedding says that queries have lately waited in vain.
func (b *batching) fit(now time.Duration, q *keptQuery, shedding bool) {
	took := max(1, now-q.taken)
	if q.alone {
		untried := now-b.severalAt >= trialGap || b.further == MaxTimeout && b.severalAt < q.taken
		b.lones = append(slices.Delete(b.lones, 0, len(b.lones)/lonesKept), took)
		b.loneAt, b.trial = now, untried && (shedding || q.taken-q.arrived > took)
	}
	allowed := batchTime
	if len(b.lones) > 0 && now-b.loneAt < loneMemory {
		lone := slices.Min(b.lones)
		if q.place > 1 {
			b.further = max(took-lone, 0) / time.Duration(q.place-1)
		}
		allowed = min(max(2*(lone-b.further), batchTime), longestBatch)
	}
	fits := int(allowed * time.Duration(q.place) / took)
	if allowed > max(took, batchTime) {
		fits = max(fits, q.place+1, b.batch)
	}
	b.batch = min(max(fits, 1), mostTaken)
}
