package poll

import "time"

// An operator can state the link's rate. That takes the place of all trials, so it holds from the first
// packet on, and on links that no trial can time. The count of the queue is then all that decides.
// Pings go on at the calm rate, to tell the operator if the link carries less than was stated.

// statedQueue bounds the count of packets that leave whether there is room or not. A modem would have dropped any more.
const statedQueue = time.Second

// SetUplink states how many bytes a second the node's link carries, headers included. With zero the node times the link.
func (c *Core) SetUplink(now time.Duration, bytesPerSecond float64) {
	u := &c.uplink
	if bytesPerSecond == u.stated {
		return
	}
	if u.queue(now); u.gathering != nil {
		u.endPause(&c.config)
	}
	u.stated, u.capacity, u.trials = bytesPerSecond, newCapacity(now), nil
	if u.stated > 0 {
		u.rate = safeShare * u.stated
	}
	u.trim()
}

// followStated limits the replies as soon as a queue stands. Until then callers are treated as on any link with room.
func (u *uplink) followStated(now time.Duration) {
	if u.stated > 0 && u.backlog >= u.rate*spareTime.Seconds() {
		u.limitedUntil = now + limitTime
	}
}
