package view

// yieldShares has the richest user that is well short of its claim give up seats to those that claim at most half as much.
// Where a link carries too few draws for a greedy user, its rounds come too soon anyway, and it would keep every seat for ever.
func (d *demand) yieldShares(due func(*user) int) {
	var greediest *user
	for _, u := range d.users {
		if u.share > 0 && u.share < due(u)-mostReserve && (greediest == nil || u.share > greediest.share) {
			greediest = u
		}
	}
	for _, u := range d.users {
		if greediest != nil && 2*u.claim <= greediest.claim {
			given := min(due(u)-u.share, greediest.share)
			u.share, greediest.share = u.share+given, greediest.share-given
		}
	}
}
