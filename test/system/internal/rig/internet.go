//go:build linux

package rig

import (
	"fmt"
	"sync/atomic"
	"testing"
)

// Internet is a router to which every site has a link. Its addresses look public,
// so that daemons run without --private, but it has no way out.
type Internet struct {
	*Host
	sites atomic.Int32
}

// Site is a host that has an IPv4 and an IPv6 prefix to itself, on its interface wan.
// It starts with the IPv4 address and a default route.
type Site struct {
	*Host
	// IPv4 and IPv6 are its addresses, and Link names the internet's end of its link.
	IPv4, IPv6, Link string
	// Spare is another IPv4 address that is routed to the link.
	Spare    string
	gateway6 string
}

// NewInternet returns an internet with no sites.
func NewInternet(t *testing.T) *Internet { return &Internet{Host: NewRouter(t)} }

// Attach gives a host the next prefixes.
func (in *Internet) Attach(h *Host) *Site {
	h.t.Helper()
	n := in.sites.Add(1)
	s := &Site{
		Host: h, Link: fmt.Sprint("site", n),
		IPv4: fmt.Sprintf("%d.1.0.2", 10+n), Spare: fmt.Sprintf("%d.1.0.3", 10+n),
		IPv6: fmt.Sprintf("2a%02x::2", n), gateway6: fmt.Sprintf("2a%02x::1", n),
	}
	h.Link("wan", in.Host, s.Link)
	in.Shell(`ip address add %d.1.0.1/24 dev %[2]s; ip address add %[3]s/64 dev %[2]s`, 10+n, s.Link, s.gateway6)
	h.Shell(`ip address add %s/24 dev wan; ip route add default via %d.1.0.1`, s.IPv4, 10+n)
	return s
}

// AddIPv6 gives the site its IPv6 address, but no route.
func (s *Site) AddIPv6() { s.Shell(`ip address add %s/64 dev wan`, s.IPv6) }

// RouteIPv6 adds the default IPv6 route.
func (s *Site) RouteIPv6() { s.Shell(`ip -6 route add default via %s`, s.gateway6) }

// Behind returns a new host on the site's interface lan. They have the addresses 2
// and 1 in subnet, which is given as its first three numbers.
func (s *Site) Behind(subnet string) *Host {
	h := NewHost(s.t)
	h.Link("eth", s.Host, "lan")
	s.Shell(`ip address add %s.1/24 dev lan`, subnet)
	h.Shell(`ip address add %[1]s.2/24 dev eth; ip route add default via %[1]s.1`, subnet)
	return h
}
