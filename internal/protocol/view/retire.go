package view

import "time"

// Retire says that a client will ask no more. It still claims the seats that it has picked, since the next
// will take as many, and leaves its share to any user that is short of a hand.
func (v *View) Retire(c *Client) {
	if u := c.user; u != nil {
		v.setRetired(u, true)
		v.releaseShare(u)
	}
}

// hasLapsed reports whether a user has been silent for longer than it ever asked. A job that has a name of
// its own can't say that it has ended. One that asks in bursts seems to have ended only in its first pause.
func (u *user) hasLapsed(now time.Duration) bool {
	return u.stated && now-u.lastAsked > u.lastAsked-u.firstAsked+beat
}

func (d *demand) setRetired(u *user, retired bool) {
	d.promise(u, -1)
	u.retired = retired
	d.promise(u, 1)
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
