package exchange

// A flood of pushes announces the same hosts again and again. That gains them nothing, but each would cost a search
// of the memory and a dozen hashes. An honest host pushes only when an Answer has said Wanted. So a cookie
// serves one announcement by a Push, and one more for each such Answer. To be heard again, attackers must fetch new cookies.

// announced has a part of each cookie that has served. One that is pushed out serves again, so a flood can silence nobody.
type announced [2048]uint16

// cellOf goes by bits that only the node's secret decides.
func (a *announced) cellOf(cookie uint64) (cell *uint16, mark uint16) {
	return &a[cookie>>1%uint64(len(a))], uint16(cookie>>16) | 1
}

// spend reports whether a valid cookie had yet to serve.
func (a *announced) spend(cookie uint64) bool {
	cell, mark := a.cellOf(cookie)
	fresh := *cell != mark
	*cell = mark
	return fresh
}

func (a *announced) renew(cookie uint64) {
	cell, _ := a.cellOf(cookie)
	*cell = 0
}
