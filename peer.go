package peersample

import (
	"encoding/hex"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
	"time"
)

// Peer is a node that answered a challenge from this one less than 30 s ago.
type Peer struct {
	// ID is the key that the answer proved.
	ID ID
	// Addr is the address that answered.
	Addr netip.AddrPort
	// Prefix is the group of addresses that the peer was drawn for.
	Prefix Prefix
	// Age is how long before the round the challenge was sent, at most. It includes a margin, usually
	// of 2.25 s, for a freeze of the machine that no clock shows.
	Age time.Duration
	// ExpiresAt is when its age will be 30 s. Do not use the peer later.
	ExpiresAt time.Time
	// KeepUntil is when the caller can close its connection to the peer, unless a
	// later round gives a later time.
	KeepUntil time.Time
	// ServicePort is where the peer's application listens, or zero.
	ServicePort uint16
	// ServiceKey is what the peer's application identifies itself with.
	ServiceKey ServiceKey
}

// ServiceAddr returns the service port on the verified IP. It is invalid if the
// peer names no port.
func (p *Peer) ServiceAddr() netip.AddrPort {
	if p.ServicePort == 0 {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(p.Addr.Addr(), p.ServicePort)
}

// Expired reports whether the peer may no longer be used at now.
func (p *Peer) Expired(now time.Time) bool {
	// Go's monotonic clock stops during a suspend, and the wall clock can be set back. So both must agree.
	return !p.ExpiresAt.After(now) || !p.ExpiresAt.After(now.Round(0))
}

// ID is a node's Ed25519 public key.
type ID [32]byte

// String returns the key in hexadecimal.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// ParseID is the inverse of ID.String.
func ParseID(text string) (ID, error) {
	var id ID
	b, err := hex.AppendDecode(id[:0], []byte(text))
	if err != nil || len(b) != len(ID{}) {
		return ID{}, fmt.Errorf("node ID %q: want %d hexadecimal digits", text, 2*len(ID{}))
	}
	return ID(b), nil
}

// MarshalText writes the key in hexadecimal.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

// Prefix is the unit of fairness. Prefixes can be compared with ==.
type Prefix struct {
	// Range is the peer's /16 or /28, unless the Config gives other lengths.
	Range netip.Prefix
	// AS is the peer's autonomous system, or zero if the node has no AS map that knows it.
	// One Range can hold several, so compare only that to tell whether two peers share a prefix.
	AS uint32
}

// String returns a form such as "91.96.0.0/16" or "AS64496 91.96.0.0/16".
func (p Prefix) String() string {
	switch {
	case p.AS == 0:
		return p.Range.String()
	case p.Range.IsValid():
		return fmt.Sprintf("AS%d %v", p.AS, p.Range)
	}
	return fmt.Sprintf("AS%d", p.AS)
}

// ParsePrefix is the inverse of Prefix.String.
func ParsePrefix(text string) (p Prefix, err error) {
	if rest, ok := strings.CutPrefix(text, "AS"); ok {
		digits, rangeText, hasRange := strings.Cut(rest, " ")
		as, err := strconv.ParseUint(digits, 10, 32)
		p.AS, text = uint32(as), rangeText
		if err != nil || !hasRange {
			return p, err
		}
	}
	p.Range, err = netip.ParsePrefix(text)
	return p, err
}

// ServiceKey is up to MaxServiceKey opaque bytes. It cannot be changed, so rounds
// share it. Keys can be compared with ==.
type ServiceKey struct{ bytes string }

// NewServiceKey copies b.
func NewServiceKey(b []byte) (ServiceKey, error) {
	if len(b) > MaxServiceKey {
		return ServiceKey{}, fmt.Errorf("service key has %d bytes, and the limit is %d", len(b), MaxServiceKey)
	}
	return ServiceKey{string(b)}, nil
}

// Bytes returns a copy of the key, which is empty if the peer names none.
func (k ServiceKey) Bytes() []byte { return []byte(k.bytes) }

// String returns the key in hexadecimal.
func (k ServiceKey) String() string { return hex.EncodeToString(k.Bytes()) }

// MarshalText writes the key in hexadecimal.
func (k ServiceKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }
