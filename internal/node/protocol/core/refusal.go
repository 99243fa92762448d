package core

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"

	"github.com/tessellate/peersample/internal/node/protocol/view"
)

// Refusal says why a node does not serve.
type Refusal struct {
	// Reason is ErrTooFewPeers, ErrCatchingUp or ErrCutOff.
	Reason error
	// Have and Need count prefixes: verified ones for ErrTooFewPeers,
	// remembered ones for ErrCatchingUp and live ones for ErrCutOff.
	// Just after a cut Have rests on a few seconds of draws, and can be off by half or more, so no message quotes it.
	Have, Need int
	// Pace is zero unless the node serves near or under its floor, and refuses only this caller, with ErrCutOff. The pace that it states
	// is too slow, or it takes the same peers too often. Pace is then the samples a second that keep an even caller's share fair.
	Pace int
}

func (r *Refusal) Error() string {
	switch {
	case r.HasNoFloor():
		return fmt.Sprintf("%v: the network counts its prefixes in another way than this node: install its newest file and AS map, and reload", r.Reason)
	case errors.Is(r.Reason, ErrTooFewPeers):
		return fmt.Sprintf("%v: %d verified prefixes, need %d", r.Reason, r.Have, r.Need)
	case r.Pace > 0:
		return fmt.Sprintf("%v: this caller is too slow or too uneven: with so few live prefixes in reach, samples are fair only at an even pace of %d a second or more, and callers that together take over %d need names", r.Reason, r.Pace, view.MostDraws)
	case errors.Is(r.Reason, ErrCutOff):
		return fmt.Sprintf("%v: too few live prefixes in reach, need %d", r.Reason, r.Need)
	}
	return fmt.Sprintf("%v: still learning the network or proving its peers, with %d prefixes known", r.Reason, r.Have)
}

// HasNoFloor reports whether the node refuses since its network has changed its address family or AS map, and its local file lacks that.
func (r *Refusal) HasNoFloor() bool { return errors.Is(r.Reason, ErrCutOff) && r.Need == 0 }

// Unwrap returns the reason.
func (r *Refusal) Unwrap() error { return r.Reason }

// MarshalJSON writes the reason as its word, such as "cut_off".
func (r *Refusal) MarshalJSON() ([]byte, error) {
	fields := map[string]any{"reason": fmt.Sprint(r.Reason), "message": r.Error(), "have": r.Have, "need": r.Need}
	if r.Pace > 0 {
		fields["pace"] = r.Pace
	}
	return json.Marshal(fields)
}

// cutOff reports whether the node refuses for a cut.
// If the requirement has been lowered since the node fell short, it is only catching up.
func (c *Core) cutOff() bool {
	return c.barred || c.gate.CutOff() && c.gate.Meter.Short() < math.Ceil(c.gate.Size.Required())
}

// leastPace returns the slowest pace that is fair, or zero if any is. A round that is larger than the
// network repeats itself, but counts whole, since it leaves next to nothing to luck.
func (c *Core) leastPace() int { return int(math.Ceil(c.gate.Pace())) }

// tooSlow explains why a node that serves refuses one caller.
func (c *Core) tooSlow() *Refusal {
	return &Refusal{Reason: ErrCutOff, Have: int(c.gate.Meter.Live()), Need: int(math.Ceil(c.gate.Size.Required())), Pace: c.leastPace()}
}

// refusal explains why a node is not serving.
func (c *Core) refusal(now Instant) *Refusal {
	required, cutOff := int(math.Ceil(c.gate.Size.Required())), c.cutOff()
	switch {
	case c.barred:
		return &Refusal{Reason: ErrCutOff, Have: int(c.gate.Meter.Live())}
	case cutOff && required > MinPeers:
		return &Refusal{Reason: ErrCutOff, Have: int(c.gate.Meter.Left(c.gate.Needed())), Need: required}
	case cutOff, c.proven(now), c.memory.Len() < MinPeers:
		return &Refusal{Reason: ErrTooFewPeers, Have: min(c.verified(now), MinPeers-1), Need: MinPeers}
	default:
		return &Refusal{Reason: ErrCatchingUp, Have: c.memory.Len(), Need: required}
	}
}
