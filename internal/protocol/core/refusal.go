package core

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
)

// Refusal says why a node does not serve.
type Refusal struct {
	// Reason is ErrTooFewPeers, ErrCatchingUp or ErrCutOff.
	Reason error
	// Have and Need count prefixes: verified ones for ErrTooFewPeers,
	// remembered ones for ErrCatchingUp and live ones for ErrCutOff. A newcomer
	// whose peers warn it of a cut can have all that it needs.
	Have, Need int
}

func (r *Refusal) Error() string {
	switch {
	case errors.Is(r.Reason, ErrTooFewPeers):
		return fmt.Sprintf("%v: %d verified prefixes, need %d", r.Reason, r.Have, r.Need)
	case errors.Is(r.Reason, ErrCutOff) && r.Have >= r.Need && r.Need > 0:
		return fmt.Sprintf("%v: about %d live prefixes in reach, and over a third of them say that they are cut off", r.Reason, r.Have)
	case errors.Is(r.Reason, ErrCutOff):
		return fmt.Sprintf("%v: about %d live prefixes in reach, need %d", r.Reason, r.Have, r.Need)
	}
	return fmt.Sprintf("%v: still learning the network, %d prefixes known", r.Reason, r.Have)
}

// Unwrap returns the reason.
func (r *Refusal) Unwrap() error { return r.Reason }

// MarshalJSON writes the reason as its word, such as "cut_off".
func (r *Refusal) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"reason": fmt.Sprint(r.Reason), "message": r.Error(), "have": r.Have, "need": r.Need})
}

// cutOff reports whether the node refuses for a cut, which it has counted or is warned of.
// If the requirement has been lowered since the node fell short, it is only catching up.
func (c *Core) cutOff() bool {
	return c.gate.Warned() || c.gate.CutOff() && c.gate.Meter.Short() < math.Ceil(c.gate.Size.Required())
}

// refusal explains why a node is not serving.
func (c *Core) refusal(now Instant) *Refusal {
	required, cutOff := int(math.Ceil(c.gate.Size.Required())), c.cutOff()
	switch {
	case c.gate.Warned():
		return &Refusal{ErrCutOff, int(c.gate.Meter.Live()), required}
	case cutOff && required > MinPeers:
		return &Refusal{ErrCutOff, int(c.gate.Meter.Short()), required}
	case cutOff, c.proven(now), c.memory.Len() < MinPeers:
		return &Refusal{ErrTooFewPeers, min(c.verified(now), MinPeers-1), MinPeers}
	default:
		return &Refusal{ErrCatchingUp, c.memory.Len(), required}
	}
}
