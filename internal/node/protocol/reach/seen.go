package reach

import (
	"cmp"
	"math"
	"slices"
)

// A node keeps each size with the publishers' word under which it saw it, and no file changes what it keeps.
// What a size counts for follows from that word and the one in force. So it does not matter which files
// the node has missed in between, or taken twice, and the next file undoes a thief's.

// MostSizes bounds those that a node keeps.
const MostSizes = 32

// NoSerial marks a size that an earlier release has saved. It has the date on which it was last seen for Confirmed.
const NoSerial = -1

const secondsPerDay = 24 * 60 * 60

// Word is what a network's file says that can lower a size. Its fields are those of Floors, with the date in Unix seconds.
type Word struct{ Serial, ShrunkAt, Confirmed int64 }

func (f Floors) word() Word { return Word{f.Serial, f.ShrunkAt, max(f.Confirmed.Unix(), 0)} }

// follows reports whether w says all that another word does, or more.
func (w Word) follows(other Word) bool {
	return w.Serial >= other.Serial && w.ShrunkAt >= other.ShrunkAt && w.Confirmed >= other.Confirmed
}

// Seen is a number of live prefixes that has held under a word.
type Seen struct {
	Prefixes float64
	Word
}

// under returns what the size counts for under a word.
func (s Seen) under(w Word) float64 {
	// No file accepts a loss at a serial over its own, so such a size is from before the serials started afresh.
	if w.ShrunkAt > s.ShrunkAt || w.ShrunkAt > 0 && s.ShrunkAt > w.Serial {
		return 0
	}
	// The timer takes a step with each file that it confirms, and one a day at most.
	days := math.Round(float64(w.Confirmed-s.Confirmed) / secondsPerDay)
	steps := max(min(days, float64(w.Serial-s.Serial)), 0)
	// A small floor moves by a whole prefix.
	return max(min(s.Prefixes*math.Pow(1-1.0/stepParts, steps), s.Prefixes-steps/FloorShare), 0)
}

// Usual is what a Size keeps across a restart.
type Usual struct {
	// Sizes has the latest last.
	Sizes []Seen
	// Unsure is the part by which the mean of its counts lies over the largest, which is their low end.
	Unsure float64
	// Unit tells how their prefixes were counted, or is zero if that is not known.
	Unit uint32
	// Cap is the last on an AS that the node's settings have stated, or zero.
	Cap float64
	// Accepted says that an operator's word still outranks the sizes that peers state.
	Accepted bool
}

// Reset is an operator's word that the network in reach will do, whatever its peers state. It forgets every size.
func (u *Usual) Reset() { u.Sizes, u.Unsure, u.Accepted = nil, 0, true }

// Largest returns the largest size that is kept, whatever the publishers have said since, or zero.
func (u *Usual) Largest() (largest float64) {
	for _, seen := range u.Sizes {
		largest = max(largest, seen.Prefixes*(1+u.Unsure))
	}
	return largest
}

func (u *Usual) under(w Word) (largest float64) {
	for _, seen := range u.Sizes {
		largest = max(largest, seen.under(w))
	}
	return largest
}

// add notes a size that has held under the word in force, at a date in Unix seconds.
func (u *Usual) add(held Seen, now int64) {
	// No later file would lower a size from a series of serials that has ended, or from a date that is yet to come.
	u.Sizes = slices.DeleteFunc(u.Sizes, func(s Seen) bool {
		restated := s.Word == held.Word || s.Serial > held.Serial || s.Confirmed > max(held.Confirmed, now)
		if restated {
			held.Prefixes = max(held.Prefixes, s.under(held.Word))
		}
		return restated
	})
	u.Sizes = slices.DeleteFunc(u.Sizes, func(s Seen) bool { return held.Prefixes >= s.Prefixes && held.follows(s.Word) })
	if u.Sizes = append(u.Sizes, held); len(u.Sizes) <= MostSizes {
		return
	}
	// The size that is nearest to the next says least. So no run of files pushes a large one out.
	gap := func(i int) float64 { return math.Abs(math.Log(u.Sizes[i].Prefixes / u.Sizes[i+1].Prefixes)) }
	least := 0
	for i := range MostSizes {
		if gap(i) < gap(least) {
			least = i
		}
	}
	u.Sizes = slices.Delete(u.Sizes, least, least+1)
}

// adopt fills in what a size lacks of its word, from the first one in force that has it.
func (u *Usual) adopt(w Word) {
	for i := range u.Sizes {
		switch seen := &u.Sizes[i]; {
		case seen.Serial == NoSerial && w.Confirmed > seen.Confirmed:
			// As in the release that saved it, it may be from before a loss that this word accepts.
			seen.Word = Word{w.Serial, seen.ShrunkAt, w.Confirmed}
		case seen.Serial == NoSerial:
			seen.Word = w
		case seen.Confirmed == 0:
			seen.Confirmed = max(w.Confirmed-secondsPerDay, 0)
		}
	}
}

// carryOver settles the sizes at what they last counted for, if the word w begins another series of serials, as a new first file does.
// Serials compare only within one series. An older file of the same one has an earlier date too, and settles nothing.
func (u *Usual) carryOver(inForce, w Word, now int64) {
	var last Word
	for _, s := range append([]Seen{{Word: inForce}}, u.Sizes...) {
		// A date that is yet to come is a thief's.
		if s.Confirmed <= now+2*secondsPerDay && cmp.Or(cmp.Compare(s.Confirmed, last.Confirmed), cmp.Compare(s.Serial, last.Serial)) > 0 {
			last = s.Word
		}
	}
	if w.Confirmed < max(last.Confirmed, 1) || w == last || w.Serial >= last.Serial && w.Serial > 1 {
		return
	}
	settled := Seen{u.under(last), Word{Serial: min(w.Serial, 1), Confirmed: w.Confirmed}}
	if w.ShrunkAt == last.ShrunkAt {
		settled.ShrunkAt = w.ShrunkAt
	}
	if u.Sizes = nil; settled.Prefixes > 0 {
		u.Sizes = []Seen{settled}
	}
}
