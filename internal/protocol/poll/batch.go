package poll

import "time"

// The answers to a batch are sent together, so a batch has as many queries as the application answers in batchTime.
// But part of that time may be spent once for each batch, on a round trip or a sync, and smaller batches would then
// answer fewer and none sooner. So a batch may also take twice that part, which a lone query and a larger batch show.

const (
	batchTime = 50 * time.Millisecond
	// longestBatch is half of the usual timeout: a query waits for one batch, and is answered in the next.
	longestBatch = 350 * time.Millisecond
	// A timing may have met a stall, so it counts only for a time.
	loneMemory, furtherMemory = 30 * time.Second, 5 * time.Second
	// The answers to mostTaken queries fit one request of the API. So do those of
	// as many for each batchTime of the longest batch, if none has over briefReply bytes.
	mostTaken  = 8
	briefReply = 128
)

// batching decides how many queries the application is handed at a time.
type batching struct {
	batch int
	// lone is how long a batch of one took, which was answered at loneAt.
	lone, loneAt time.Duration
	// further is what each further query added to that, in a batch that was answered at furtherAt.
	further, furtherAt time.Duration
	// wordy says that a reply has not been brief.
	wordy bool
}

// fit follows an answer. The last of a batch has the last word.
func (b *batching) fit(now time.Duration, q *keptQuery) {
	took := max(1, now-q.taken)
	if q.alone {
		b.lone, b.loneAt = took, now
	} else if q.place > 1 && now-b.loneAt < loneMemory {
		b.further, b.furtherAt = max(took-b.lone, 0)/time.Duration(q.place-1), now
	}
	if now-b.furtherAt > furtherMemory {
		b.further = 0
	}
	allowed := batchTime
	if now-b.loneAt < loneMemory {
		allowed = min(max(2*(b.lone-b.further), batchTime), longestBatch)
	}
	fits, most := int(allowed*time.Duration(q.place)/took), int(mostTaken*allowed/batchTime)
	if allowed > max(took, batchTime) {
		fits = max(fits, q.place+1, b.batch)
	}
	if b.wordy {
		most = mostTaken
	}
	b.batch = min(max(fits, 1), most)
}
