package prefix

// ASOf returns the autonomous system of a host, or zero if there is no map or it does not know.
func (r *Rules) ASOf(h Host) uint32 {
	if r.AS == nil {
		return 0
	}
	return r.AS(h.Addr())
}

// SameAS reports whether a seat may pass between two hosts of a prefix without moving from one AS's quota to another's.
func (r *Rules) SameAS(a, b Host) bool { return r.ASOf(a) == r.ASOf(b) }
