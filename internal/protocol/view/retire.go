package view

// Retire says that a client will ask no more. It still claims the seats that it has picked, since the next
// will take as many, and leaves its share to any user that is short of a hand.
func (v *View) Retire(c *Client) {
	if u := c.user; u != nil {
		v.promise(u, -1)
		u.retired = true
		v.promise(u, 1)
		v.releaseShare(u)
	}
}

// renewClaim returns the part of the claim that is for misses.
func (u *user) renewClaim() (forMisses int) {
	if u.claim, forMisses = u.pace.claim(); u.retired {
		u.claim, forMisses = min(u.claim, u.pace.picks()), 0
	}
	return forMisses
}

func (p *pace) picks() (sum int) {
	for _, t := range &p.tallies {
		sum += int(t.picks)
	}
	return sum
}
