package poll

import "time"

// On a full core a poll's queries can wait long for the step that sends them. Its peers would then be called silent, though they
// had little time to reply, or none. So the timeout runs from when the queries have left. A poll that is too old by then is
// refused, as after any stall. Packets that the driver spaces count as sent, since a thin link would otherwise give no result at all.

// departure is how far a poll's first queries have got.
type departure uint8

const (
	queued departure = iota
	// leaving lasts from the poll's first Advance to the end of that step.
	leaving
	departed
)

// One part in promptParts of the timeout may pass before the queries leave, so an ordinary poll ends on time.
const promptParts = 8

// depart moves a poll on from a stage, if it is there. Its queries may not have left before now.
func (p *Poll) depart(now time.Duration, from departure) {
	if p.departure != from {
		return
	}
	late := max(now-p.began-p.request.Timeout/promptParts, 0)
	p.began, p.due, p.departure = p.began+late, p.due+late, from+1
}
