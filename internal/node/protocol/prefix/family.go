package prefix

import (
	"fmt"
	"strings"
)

// Family is an address family, or a set of them.
type Family uint8

// The address families.
const (
	IPv4 Family = 1 << iota
	IPv6
)

// Family returns IPv4 or IPv6.
func (h Host) Family() Family {
	if h.Is4() {
		return IPv4
	}
	return IPv6
}

// ParseFamily reads the setting that says which family counts. It returns zero for both.
func ParseFamily(text string) (Family, error) {
	switch strings.ToLower(text) {
	case "", "both":
		return 0, nil
	case "ipv4":
		return IPv4, nil
	case "ipv6":
		return IPv6, nil
	}
	return 0, fmt.Errorf("family %q: want ipv4, ipv6 or both", text)
}

// String returns what ParseFamily reads.
func (f Family) String() string {
	switch f {
	case IPv4:
		return "ipv4"
	case IPv6:
		return "ipv6"
	}
	return "both"
}

// Counts reports whether h is in a family that the network samples.
func (r *Rules) Counts(h Host) bool { return r.Family == 0 || r.Family == h.Family() }
