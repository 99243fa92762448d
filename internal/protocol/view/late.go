package view

// Redraw gives up the draws of the last step, whose challenges have left too late. Their silence would
// look like a cut. And attackers would like to be the only ones quick enough for the time that is left.
// So none of those draws is counted, and none gives a seat, answered or not.
func (v *View) Redraw() {
	since := v.gate.Void()
	for i, s := range v.slots {
		if s.search != nil && s.drawn >= since {
			*s.search, v.alarms[i] = search{}, v.advanced
		}
	}
}
