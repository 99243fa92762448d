package driver

import (
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
)

// A step reads until the socket is empty, since the answers that it would take for lost may be in there. On a host that is too
// slow, others' requests can come as fast as the node serves them. The step then goes on for half a minute, and the node does
// nothing of its own. So such a node serves requests for only a part of each step, and then reads on for its replies alone.
//
// It so serves those that have waited longest, and drops mostly their repeats.

const (
	// A step of a launch on a full host reads for a second or two. One that reads for longestRead shows that the host is too slow.
	longestRead = 4 * time.Second
	// Steps then serve requests for shortRead, until none has read for longer in backlogTime.
	shortRead, backlogTime = time.Second, 10 * time.Second
)

// backlog says when requests are dropped.
type backlog struct {
	// began is when the step under way did, and until when the host counts as too slow.
	began, until core.Instant
}

// sheds reports whether the step has no time left for requests.
func (b *backlog) sheds(now core.Instant) bool {
	reading := now - b.began
	if reading < shortRead || reading < longestRead && b.began >= b.until {
		return false
	}
	b.until = now + backlogTime
	return true
}
