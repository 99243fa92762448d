package driver

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/limit"
)

// A smoother's rate is at least headroom times what has left in the last loadTime.
const headroom, loadTime = 1.25, time.Second

// smoother is a token bucket that evens out bursts. It grows with the mean load, so no queue stands behind it.
type smoother struct {
	limit.Bucket
	// The rate and the burst are so many times these.
	leastRate, leastBurst, times float64
	// sent is how much has left since a time.
	sent  int
	since core.Instant
}

func newSmoother(now core.Instant, rate float64, burst int) smoother {
	return smoother{Bucket: limit.NewBucket(now, rate, burst), leastRate: rate, leastBurst: float64(burst), times: 1, since: now}
}

// note takes all that leaves, with a token or without.
func (s *smoother) note(now core.Instant, sent int) {
	if s.sent += sent; now-s.since < loadTime {
		return
	}
	s.times = max(1, headroom*float64(s.sent)/(now-s.since).Seconds()/s.leastRate)
	s.SetRate(s.times*s.leastRate, int(s.times*s.leastBurst))
	s.sent, s.since = 0, now
}

// timeFor returns how long it takes to gain so many tokens, or to fill.
func (s *smoother) timeFor(tokens int) time.Duration {
	return time.Duration(min(float64(tokens)/s.times, s.leastBurst) * float64(time.Second) / s.leastRate)
}
