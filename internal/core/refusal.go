package core

import (
	"errors"
	"fmt"
)

// Refusal says why a node does not serve.
type Refusal struct {
	// Reason is ErrTooFewPeers, ErrCatchingUp or ErrCutOff.
	Reason error
	// Have and Need count prefixes: verified ones for ErrTooFewPeers,
	// remembered ones for ErrCatchingUp and live ones for ErrCutOff. Need is zero
	// if only its peers say that a newcomer is cut off.
	Have, Need int
}

func (r *Refusal) Error() string {
	switch {
	case errors.Is(r.Reason, ErrTooFewPeers):
		return fmt.Sprintf("%v: %d verified prefixes, need %d", r.Reason, r.Have, r.Need)
	case errors.Is(r.Reason, ErrCutOff) && r.Need == 0:
		return fmt.Sprintf("%v: about %d live prefixes in reach, and peers say that is too few", r.Reason, r.Have)
	case errors.Is(r.Reason, ErrCutOff):
		return fmt.Sprintf("%v: about %d live prefixes in reach, need %d", r.Reason, r.Have, r.Need)
	}
	return fmt.Sprintf("%v: still learning the network, %d prefixes known", r.Reason, r.Have)
}

// Unwrap returns the reason.
func (r *Refusal) Unwrap() error { return r.Reason }

// refusal explains why a node is not serving.
func (c *Core) refusal(now Instant) *Refusal {
	required := int(c.reach.Required() + 0.5)
	switch {
	case c.warned():
		return &Refusal{ErrCutOff, int(c.reach.Live()), 0}
	case c.phase == cutOff && required >= MinPeers:
		return &Refusal{ErrCutOff, int(c.reach.Live()), required}
	case c.phase == cutOff, c.phase == serving, c.pool.Len() < MinPeers:
		return &Refusal{ErrTooFewPeers, min(c.view.Distinct(now, MinPeers), MinPeers-1), MinPeers}
	}
	return &Refusal{ErrCatchingUp, c.pool.Len(), required}
}
