package poll

import "time"

// The answers to a batch are sent together, so a batch has as many queries as the application answers in batchTime.
// But part of that time may be spent once for each batch, on a round trip or a sync, and smaller batches would then
// answer fewer and none sooner. So a batch may also take twice that part, which a lone query and a larger batch show,
// or four times if that is still brief.

const (
	batchTime = 50 * time.Millisecond
	// longestBatch is half of the usual timeout: a query waits for one batch, and is answered in the next.
	longestBatch = 350 * time.Millisecond
	// The answers to mostTaken queries fit one request of the API.
	mostTaken = 8
	// A lone query may have met a stall, so its time counts only for loneMemory.
	loneMemory = 30 * time.Second
	// An application that falls behind with lone queries is tried with two, once in tryGap.
	tryGap = 5 * time.Second
)

// batching decides how many queries the application is handed at a time.
type batching struct {
	batch int
	// lone and several are how long batches of one and of more take, and more is how many more those have.
	lone, several, more recentMean
	// tryTwo says that the next batch may have two, and severalAt is when one last had over one.
	tryTwo    bool
	severalAt time.Duration
}

// recentMean is of the last samples, or of those of tryGap if they are fewer. One alone would mistake work that varies for a fixed cost.
type recentMean struct {
	mean, samples float64
	at            time.Duration
}

const mostSamples = 32

func (m *recentMean) add(now time.Duration, sample float64) {
	m.samples = 1 + min(m.samples*max(1-float64(now-m.at)/float64(tryGap), 0), mostSamples)
	m.mean, m.at = m.mean+(sample-m.mean)/m.samples, now
}

func newBatching(now time.Duration) batching {
	return batching{batch: mostTaken, severalAt: now - tryGap}
}

func (b *batching) nextSize() int {
	if b.tryTwo {
		return max(b.batch, 2)
	}
	return b.batch
}

// handed follows a batch, given its last query.
func (b *batching) handed(now time.Duration, last *keptQuery) {
	if last.last = true; last.place > 1 {
		b.tryTwo, b.severalAt = false, now
	}
}

// fit follows an answer. The last of a batch has the last word. Shedding says that queries have lately waited in vain.
func (b *batching) fit(now time.Duration, q *keptQuery, shedding bool) {
	took := max(1, now-q.taken)
	if q.last && q.place == 1 {
		untried := now-b.severalAt >= tryGap || b.several.samples == 0 && b.severalAt < q.taken
		b.lone.add(now, float64(min(took, longestBatch))) // or one stall would be most of the mean
		b.tryTwo = untried && (shedding || q.taken-q.arrived > took)
	} else if q.last {
		b.several.add(now, float64(took))
		b.more.add(now, float64(q.place-1))
	}
	var allowed time.Duration // by the cost for each batch
	timed := b.lone.samples > 0 && now-b.lone.at < loneMemory
	if timed {
		if b.several.samples > 0 {
			further := max(b.several.mean-b.lone.mean, 0) / b.more.mean
			fixed := time.Duration(b.lone.mean - further)
			allowed = min(max(2*fixed, min(4*fixed, 2*batchTime)), longestBatch)
		}
		took = max(took, time.Duration(b.lone.mean))
	}
	fits := int(max(allowed, batchTime) * time.Duration(q.place) / took)
	if allowed > took {
		fits = max(fits, q.place+1, b.batch)
	}
	if shedding && !timed {
		fits = 1 // only a lone query can show a fixed cost
	}
	b.batch = min(max(fits, 1), mostTaken)
}
