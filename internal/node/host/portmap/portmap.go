// Package portmap asks a home router to forward a node's ports, by NAT-PMP or
// UPnP, and keeps asking while the node runs.
//
// It speaks only to the default IPv4 gateway. Any device on a LAN can answer a
// UPnP search, and would otherwise choose the URLs that the node fetches and the
// address that it proposes.
//
// A port is forwarded under its own number or not at all, because the service
// port travels signed to every peer.
package portmap

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"
)

const (
	// lease is how long a mapping outlives a node that has crashed, or a host's address
	// that has changed, where the router lets no other host replace it. It covers two missed renewals.
	lease = 3 * time.Minute
	// renewEvery lets a router that has rebooted be noticed in time to be sampled within two minutes.
	renewEvery = time.Minute
	// firstRetry doubles up to renewEvery. A host often boots before its router.
	firstRetry = 2 * time.Second
	// farewell bounds the removal of all mappings. Docker kills a program 10 s after asking it to stop.
	farewell = 7 * time.Second
	// longestProblem is in characters. Part of a problem's text may be the router's.
	longestProblem = 500
)

// Config says what to forward.
type Config struct {
	// Listen is the bound address of the node's UDP socket. With a wildcard, the
	// ports go to the address that faces the gateway.
	Listen netip.AddrPort
	// ServicePort is forwarded for both TCP and UDP, unless it is zero. Remap signals that it has changed.
	// The former port stays open until the next renewal, for the peers that have yet to hear.
	ServicePort func() uint16
	Remap       <-chan struct{}
	// Name tells this node's mappings from other nodes', also after a restart at
	// another address. Routers keep only about 30 characters of a description.
	Name string
	// Changed is called from Run's goroutine after the first attempt, and then
	// whenever the state differs.
	Changed func(State)
	// Unreached reports whether peers have tried the node's address in vain. A router can go on
	// listing and renewing a mapping that it no longer forwards, so the mappings are then made afresh.
	Unreached func() bool
}

// State is the result of the latest attempt.
type State struct {
	// Method is "NAT-PMP" or "UPnP", or empty if neither forwards the node's UDP port.
	Method string
	// Outside is where the gateway says that it forwards that port from, or zero if it does
	// not forward it. Behind another NAT its IP address may be private, or 0.0.0.0.
	Outside netip.AddrPort
	// Problem says why a port is not forwarded, or is empty if all are.
	Problem string
}

// Run keeps the ports forwarded until ctx ends. It then removes the mappings,
// which takes a few seconds at most, and returns.
func Run(ctx context.Context, config Config) {
	newMapper(config, system{}).run(ctx)
}

// port is a protocol, "UDP" or "TCP", and a number.
type port struct {
	protocol string
	number   uint16
}

func (p port) String() string { return fmt.Sprintf("%s port %d", p.protocol, p.number) }

// router is one way to talk to the gateway.
type router interface {
	method() string
	outside(ctx context.Context) (netip.Addr, error)
	// forward makes or renews a mapping, and returns how long it lasts. Held says
	// that the router has granted it to this node before.
	forward(ctx context.Context, p port, held bool) (time.Duration, error)
	// owns reports whether the router shows a mapping of the port that this node has made.
	owns(ctx context.Context, p port) bool
	remove(ctx context.Context, p port) error
}

// errByHand says that the port leads to the node already, by a mapping that is not its own.
var errByHand = errors.New("forwarded by hand")

// takenError says that the router keeps the port for another address.
type takenError struct {
	// holder is invalid if the router does not name it. Former says that it was this host's.
	holder netip.Addr
	former bool
}

func (e takenError) Error() string {
	switch {
	case e.former:
		return fmt.Sprintf("it still leads to %v, this host's former address, and the router lets no other replace it: delete it at the router, or wait %v unless its lease is permanent", e.holder, lease)
	case e.holder.IsValid():
		return fmt.Sprintf("another host, %v, has it: choose a different port", e.holder)
	}
	return "another host has it, or the router forbids it: choose a different port"
}
