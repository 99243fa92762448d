package view

// Redraw follows a stall, and gives up the draws whose silence would look like a cut: see reach.Gate.Void. SentLate says that the
// last step's challenges have left too late. Attackers would like to be the only ones quick enough for the time that is left.
// So none of those draws is counted, and none gives a seat, answered or not.
func (v *View) Redraw(sentLate bool) {
	voided := v.gate.Void(sentLate)
	for i, s := range v.slots {
		switch {
		case !voided(s.drawn):
		case s.search != nil:
			*s.search, v.alarms[i] = search{}, v.advanced
		default: // a round may have seated it meanwhile
			v.endSeat(i)
		}
	}
}
