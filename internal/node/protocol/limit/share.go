package limit

// NoteShare adds an event to a running share: that of about the last `over` events which were of some kind.
func NoteShare(share *float64, over float64, isOfKind bool) {
	if *share -= *share / over; isOfKind {
		*share += 1 / over
	}
}
