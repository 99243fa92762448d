package view

// Retire frees the unused seats that are kept for a client, which will ask no more.
func (v *View) Retire(c *Client) {
	if u := c.user; u != nil {
		u.ended = true
		v.releaseShare(u)
	}
}

// renewClaim returns the part that is for misses. A user that has retired still
// has those seats drawn anew that it has picked, since the next will take as many.
func (v *View) renewClaim(u *user) (forMisses int) {
	// A pressed node's users take every unused seat that is in nobody's share, and would leave none for the next.
	u.retired = u.ended && !v.need.pressing()
	if u.claim, forMisses = u.pace.claim(); u.retired {
		u.claim, forMisses = min(u.claim, u.pace.picks()), 0
	}
	return forMisses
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
