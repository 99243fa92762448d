package finality

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tessellate/peersample/examples/chain/block"
)

const (
	// maxFetches bounds the blocks on their way. Liars who name blocks and never send them keep
	// about a dozen busy.
	maxFetches = 128
	// usualTime is what a block may take. It has room for three round trips of 300 ms, and for
	// the largest block at 1 Mbit/s.
	usualTime = 3 * time.Second
	// retryGap is the time between quick tries at other peers while a block is slow to come. They get
	// past a liar that holds it up, and cost a link that is truly slow at most a quarter.
	retryGap = 2 * usualTime
	// MaxFetchTime is the longest that a block may take. That is 45 kbit/s for the largest.
	MaxFetchTime = 48 * time.Second
)

// Fetches are the blocks on their way. The zero value is ready, and safe for concurrent use.
type Fetches struct {
	mu sync.Mutex
	// tried has when each was last asked for. A liar that names a later block too soon holds up
	// only a fetch for the wrong height.
	tried map[block.Ref]time.Time
	// slowness doubles usualTime so many times, for blocks that the validator can't do without.
	slowness int
	// A candidate has only a peer's word, and liars can name any number. So once one has been too slow,
	// the next gets MaxFetchTime, but only one at a time.
	candidateWasSlow, waitsForCandidate bool
	// nextQuick paces the other candidates while needed blocks are slow too. Those tries would all fail, and fill the link.
	nextQuick time.Time
	// recovered ends that pacing: some block has come quickly since a needed one was slow. A sound chain seldom
	// needs a block, so slowness stays up. Candidates must not lower it, or a liar's tiny ones would cut a needed block short.
	recovered bool
}

// Begin returns how long a block may take, and what to call when it has come or failed. That is nil
// if the block must not be fetched now, since a second copy would only slow down the first.
func (f *Fetches) Begin(now time.Time, w Want) (limit time.Duration, end func(took time.Duration, err error)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	last, coming := f.tried[w.Ref]
	if coming && now.Sub(last) < retryGap || len(f.tried) >= maxFetches {
		return 0, nil
	}
	long := !w.needed && !coming && f.candidateWasSlow && !f.waitsForCandidate
	if !w.needed && !long && f.candidateWasSlow && f.slowness > 0 && !f.recovered {
		if now.Before(f.nextQuick) {
			return 0, nil
		}
		f.nextQuick = now.Add(usualTime << f.slowness)
	}
	if f.tried == nil {
		f.tried = map[block.Ref]time.Time{}
	}
	f.tried[w.Ref] = now
	patient := w.needed && !coming
	if limit = usualTime; patient {
		limit <<= f.slowness
	}
	if long {
		limit, f.waitsForCandidate = MaxFetchTime, true
	}
	return limit, func(took time.Duration, err error) {
		f.mu.Lock()
		defer f.mu.Unlock()
		if !coming {
			delete(f.tried, w.Ref)
		}
		if long {
			f.waitsForCandidate = false
		}
		f.learn(w, patient, took, err)
	}
}

// learn notes what a fetch has shown of the link. A patient one had the whole time for a needed block. The caller holds mu.
func (f *Fetches) learn(w Want, patient bool, took time.Duration, err error) {
	timedOut := errors.Is(err, context.DeadlineExceeded)
	slow := timedOut || took > usualTime
	if !w.needed {
		f.candidateWasSlow = slow
	}
	switch {
	case slow && w.needed:
		f.recovered = false
	case !slow && err == nil:
		f.recovered = true
	}
	switch longest := usualTime << f.slowness; {
	case patient && timedOut && longest < MaxFetchTime:
		f.slowness++
	case w.needed && err == nil && took < longest/4 && f.slowness > 0:
		f.slowness--
	}
}
