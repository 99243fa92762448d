package reach

import "time"

// Bar keeps the draws from before a time out of any proof.
func (m *Meter) Bar(until time.Duration) { m.barred = max(m.barred, int64(until/tick)-1) }
