package exchange

import (
	"time"

	"github.com/tessellate/peersample/internal/protocol/limit"
)

// A flood of pushes announces the same hosts again and again, and each would cost a search of the memory and a dozen hashes. An honest
// host pushes only when an Answer has said Wanted. So a cookie serves one announcement by a Push, and one more for each such
// Answer. Of the others repeatRate a second are heard. To be heard more, attackers must fetch new cookies, or pull.
const repeatRate = 20

// announced has a part of each cookie that has served. One that is pushed out serves again, so a flood can silence nobody.
type announced struct {
	marks   [2048]uint16
	repeats limit.Bucket
}

// cellOf goes by bits that only the node's secret decides.
func (a *announced) cellOf(cookie uint64) *uint16 { return &a.marks[cookie>>1%uint64(len(a.marks))] }

// admit reports whether to hear an announcement with a valid cookie.
func (a *announced) admit(now time.Duration, cookie uint64) bool {
	cell, mark := a.cellOf(cookie), uint16(cookie>>16)|1
	if *cell == mark {
		return a.repeats.Take(now)
	}
	*cell = mark
	return true
}
