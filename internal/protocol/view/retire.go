package view

// Retire frees the unused seats that are kept for a client, which will ask no more.
func (v *View) Retire(c *Client) {
	if u := c.user; u != nil {
		u.retired = true
		v.releaseShare(u)
	}
}

// wants returns the user's claim. One that has retired still has those seats
// drawn anew that it has picked, since whoever follows it will take as many.
func (u *user) wants() (seats, forMisses int) {
	if seats, forMisses = u.pace.claim(); u.retired {
		return min(seats, u.pace.picks()), 0
	}
	return seats, forMisses
}

func (u *user) mostShare() int {
	if u.retired {
		return min(u.owned, u.claim)
	}
	return u.claim
}

func (p *pace) picks() (sum int) {
	for _, t := range &p.tallies {
		sum += int(t.picks)
	}
	return sum
}
