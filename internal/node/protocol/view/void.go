package view

// Void ends every seat and search, since their proofs may be older than they seem.
func (v *View) Void() {
	for i := range v.slots {
		v.vacate(i, v.x.Now())
	}
	v.spares = nil
}
