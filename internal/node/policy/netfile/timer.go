package netfile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/reach"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// A timer's key is online, and signs alone. Its thief wants to take the map away, to set the sizes aside, or to halt the network.
// So a node takes a timer's file only if the outcome is what the timer's job could have made of the file in force: a step
// of the floor for each day, a date that has come, and an announcement that is due. All else needs the publishers' own file.

const (
	day = 24 * time.Hour
	// StepLead is how far a timer may run ahead of one step a day. It runs at any hour, and clocks differ.
	StepLead = 36 * time.Hour
	// turnLead is how long before its own clock does a node believes a timer that an announced date has come.
	turnLead = 2 * time.Hour
)

// allowance keeps a run of files from doing what one may not.
type allowance struct {
	// of is the version in force that it belongs to. A publisher's file starts another.
	of wire.Edition
	// paid is the time up to which the days have been spent on steps, and confirmed the latest date so far.
	paid, confirmed time.Time
}

// allowanceFormat is how one is kept among the files, so that a restart renews none. Earlier releases skip it.
const allowanceFormat = "allowance %d %x %d %d\n"

func (a allowance) entry() []byte {
	return fmt.Appendf(nil, allowanceFormat, a.of.Serial, a.of.Digest, a.paid.Unix(), a.confirmed.Unix())
}

func (a *allowance) read(entry []byte) {
	var of wire.Edition
	var digest []byte
	var paid, confirmed int64
	if _, err := fmt.Sscanf(string(entry), allowanceFormat, &of.Serial, &digest, &paid, &confirmed); err == nil {
		copy(of.Digest[:], digest)
		*a = allowance{of, time.Unix(paid, 0), time.Unix(confirmed, 0)}
	}
}

// byPublishers reports whether another file has the signatures of f's publishers, and so needs none of a timer.
func (f *File) byPublishers(other *File) bool { return f.signers.approve(other.Signed, "") == nil }

// ByTimer reports whether f counts only for the signature of a timer.
func (f *File) ByTimer() bool { return !f.byPublishers(f) && f.timers.approve(f.Signed, "") == nil }

// change makes a change that a signed file brings. If that rests on a timer's key and is no timer's job, it changes nothing.
func (c *Chain) change(f *File, add func(*Chain) error) error {
	if len(c.Newest().Timers) == 0 || c.Newest().byPublishers(f) {
		return add(c)
	}
	next := c.Clone()
	err := add(next)
	if err == nil {
		next.steps, err = c.allow(c.inForce, next.inForce)
	}
	if errors.Is(err, wire.ErrNeedsPublishers) && c.crossed != nil {
		next.steps, err = c.allow(c.withCrossed(next.inForce), next.inForce)
	}
	if err == nil {
		*c = *next
	}
	return err
}

// allow returns what is left of the allowance once a timer has put one file in the place of another.
func (c *Chain) allow(before, after *File) (allowance, error) {
	now, a := c.Clock(), c.steps
	// One that is used up far ahead is from a clock that was wrong.
	if a.of != c.inForce.Version() || before.origins[floorTopic] != c.inForce.origins[floorTopic] || a.paid.After(now.Add(StepLead)) {
		a.paid = slices.MinFunc([]time.Time{before.Confirmed.Time(), now}, time.Time.Compare)
		a.confirmed = a.paid
	}
	steps, err := before.stepsTo(after, now)
	if err != nil {
		return a, fmt.Errorf("%w: %w", wire.ErrNeedsPublishers, err)
	}
	date, paid := after.Confirmed.Time(), a.paid.Add(time.Duration(steps)*day)
	switch isNews := after.Confirmed != before.Confirmed; {
	case steps > 0 && paid.After(now.Add(StepLead)):
		return a, fmt.Errorf("%w: it moves the floor from %d to %d, which is faster than a step a day", wire.ErrNeedsPublishers, before.Floor(), after.Floor())
	case !isNews:
		return allowance{after.Version(), paid, a.confirmed}, nil
	case date.After(now.Add(StepLead)):
		return a, fmt.Errorf("%w: it is confirmed at %s, which by this node's clock is in the future", wire.ErrNeedsPublishers, after.Confirmed)
	case date.Before(a.confirmed.Add(-StepLead)):
		return a, fmt.Errorf("%w: it takes back the confirmation of %s", wire.ErrNeedsPublishers, DateOf(a.confirmed))
	}
	return allowance{after.Version(), later(paid, date), later(a.confirmed, date)}, nil
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// stepsTo returns how many of a timer's steps lead from f to another file, or which setting no timer changes so.
func (f *File) stepsTo(to *File, now time.Time) (steps int, _ error) {
	free := []string{"confirmed", "min-prefixes", "moved-min-prefixes", "unmoved-confirmed", "unmoved-unit"}
	if !to.Announces() && f.IsDue(now.Add(turnLead)) {
		// The timer writes the serial of the last file before the date, which this node may have missed.
		if to.ShrunkAt >= f.ShrunkAt {
			free = append(free, "shrunk-at")
		}
		f = f.Turned()
	}
	steps = stepsBetween(f.Floor(), to.Floor())
	if f.Announces() && to.Announces() {
		// The announced floor stays, or goes along: with its basis, or under a timer of 0.9.1 with the floor.
		ends := []int{f.NextMinPrefixes, scaleFloor(f.NextMinPrefixes, f.Floor(), to.Floor())}
		if to.basis != 0 || stepsBetween(f.Basis(), to.Floor()) <= steps+1 {
			ends, steps = append(ends, f.NextFloorBeside(to.Basis())), max(steps, stepsBetween(f.Basis(), to.Basis()))
		}
		nearest := min(max(to.NextMinPrefixes, slices.Min(ends)), slices.Max(ends))
		steps, free = max(steps, stepsBetween(nearest, to.NextMinPrefixes)), append(free, "next-min-prefixes")
	}
	// Release 0.8 gave no cap, and the first edit writes down that of the floor which it finds.
	for key, limit := range f.lackingCap() {
		written, _ := to.values()[key].(float64)
		if written != 0 && written <= max(limit.(float64), UsualCap(to.Floor()))*capRoom && written*capRoom >= min(limit.(float64), UsualCap(to.Floor())) {
			free = append(free, key)
		}
	}
	if f.Counted == to.Counted {
		free = append(free, "family")
	}
	changes := to.changesFrom(&f.Settings)
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		if !slices.Contains(free, key) && topicsOf(map[string]any{key: nil}) != nil {
			return 0, fmt.Errorf("it has %s", spell(key, changes[key]))
		}
	}
	return steps, nil
}

// capRoom allows for a floor that has risen and fallen again in files that a node has missed.
const capRoom = 1.25

func stepsBetween(from, to int) (steps int) {
	for direction := cmp.Compare(to, from); cmp.Compare(to, from)*direction > 0; steps++ {
		from += direction * reach.TimerStep(from)
	}
	return steps
}

// backing returns the publishers' files that have their last word on some topic, among files in order of rank, the highest first.
// A peer that has missed one needs it before it takes the timer's.
func (f *File) backing(files []*File) (backing []*File) {
	signed := slices.DeleteFunc(slices.Clone(files), func(other *File) bool { return !f.byPublishers(other) })
	for t := 0; t < len(topics) && len(signed) > 0; t++ {
		if last := lastWord(signed, topic(t)); !slices.Contains(backing, last) {
			backing = append(backing, last)
		}
	}
	return backing
}

// groundAmong returns the publishers' files whose settings a timer's file repeats. A later one may replace them, and then lose a signer.
func (f *File) groundAmong(files []*File) (ground []*File) {
	for t := range topics {
		if i := slices.IndexFunc(files, func(other *File) bool { return other.origins[t] == f.origins[t] && f.byPublishers(other) }); i >= 0 {
			ground = append(ground, files[i])
		}
	}
	return ground
}
