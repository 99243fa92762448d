package view

// fillUp completes a round with random seats. If all its others were rested, it first gets those that
// are new to its user. An unused seat comes last, and is only lent: a round of every prefix must not take the others' shares.
func (v *View) fillUp(u *user, r *round, rested bool) {
	if rested {
		v.fillFrom(r, func(i uint16) bool { return v.isNewTo(u, i) }, func(i uint16) {
			if u.meet(v.seatAt(i)); v.slots[i].user == nil {
				v.take(i, u)
				u.spend(v.seatAt(i), past{})
			}
		})
	}
	r.tooSoon += r.lacks()
	for _, unused := range [...]bool{false, true} {
		v.fillFrom(r, func(i uint16) bool { return (v.slots[i].user == nil) == unused }, func(i uint16) {
			if u.meet(v.seatAt(i)); unused {
				v.lent[i], r.lent = true, true
			}
		})
	}
}

// fillFrom adds the holders of slots that suit, in a random order, until the round is whole.
func (v *View) fillFrom(r *round, suits func(uint16) bool, added func(uint16)) {
	if r.lacks() == 0 {
		return
	}
	for _, i := range v.held.shuffled(v.x.Random) {
		if !suits(i) {
			continue
		}
		if r.picks++; r.add(&v.slots[i].holder) {
			added(i)
		}
		if r.lacks() == 0 {
			break
		}
	}
}

// isNewTo reports whether a user may have a slot's seat without its coming too soon.
func (v *View) isNewTo(u *user, i uint16) bool {
	if v.slots[i].user == nil {
		return v.openTo(u) > 0 && !v.repeats(u, i)
	}
	return u.stated && v.slots[i].user == u && !v.repeats(u, i)
}

// repeats reports whether a user may lately have been shown a seat that it is free to take. An unstated caller can be anyone.
func (v *View) repeats(u *user, i uint16) bool {
	return u.hasMet(v.seatAt(i)) || !u.stated && v.lent[i]
}

// recallLent has a new user meet the seats that its client may have been lent before.
func (v *View) recallLent(c *Client) {
	if c.lentUpTo == 0 {
		return
	}
	c.user.due = c.user.dealt + restRounds*usualRound
	for _, i := range v.held.members {
		if v.lent[i] && int32(v.numbers[i]-c.lentUpTo) <= 0 {
			c.user.meet(v.seatAt(i))
		}
	}
}
