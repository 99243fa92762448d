// Package portmap asks a home router to forward a node's ports, by NAT-PMP or
// UPnP, and keeps asking while the node runs.
//
// It speaks only to the default IPv4 gateway. Any device on a LAN can answer a
// UPnP search, and would otherwise choose the URLs that the node fetches and the
// address that it announces.
//
// A port is forwarded under its own number or not at all, because the service
// port travels signed to every peer.
package portmap

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"
)

const (
	// lease is how long a mapping outlives a node that has crashed.
	lease = 10 * time.Minute
	// renewEvery is far under the lease, so that a router that has rebooted or
	// changed its address is noticed in time to be sampled within two minutes.
	renewEvery = time.Minute
	// firstRetry doubles up to renewEvery. A host often boots before its router.
	firstRetry = 2 * time.Second
	// patience bounds one request, and the removal of all mappings.
	patience = 2 * time.Second
)

// Config says what to forward.
type Config struct {
	// Listen is the bound address of the node's UDP socket. With a wildcard, the
	// ports go to the address that faces the gateway.
	Listen netip.AddrPort
	// ServicePort is forwarded for both TCP and UDP, unless it is zero.
	ServicePort uint16
	// Changed is called from Run's goroutine after the first attempt, and then
	// whenever the state differs.
	Changed func(State)
}

// State is the result of the latest attempt.
type State struct {
	// Method is "NAT-PMP" or "UPnP", or empty if no gateway answers.
	Method string
	// Outside is where the gateway forwards the node's UDP port from, or zero if it
	// does not. It is a private address if the gateway is itself behind a NAT.
	Outside netip.AddrPort
	// Problem says why a port is not forwarded, or is empty if all are.
	Problem string
}

// Run keeps the ports forwarded until ctx ends. It then removes the mappings,
// which takes a few seconds at most, and returns.
func Run(ctx context.Context, config Config) {
	k := keeper{config: config, discover: discover}
	k.run(ctx)
}

// port is a protocol, "UDP" or "TCP", and a number.
type port struct {
	protocol string
	number   uint16
}

func (p port) String() string { return fmt.Sprintf("%s port %d", p.protocol, p.number) }

// router is one way to talk to the gateway. Each call ends within patience.
type router interface {
	method() string
	outside(ctx context.Context) (netip.Addr, error)
	// forward makes or renews a mapping, and returns how long it lasts.
	forward(ctx context.Context, p port) (time.Duration, error)
	remove(ctx context.Context, p port) error
}

type keeper struct {
	config   Config
	discover func(ctx context.Context, listen netip.Addr) (router, error)
	// router is the last one found, and held lists the mappings that it has granted.
	router router
	held   []port
}

func (k *keeper) run(ctx context.Context) {
	defer k.release()
	var state State
	for retry := firstRetry; ; {
		next, wait := k.attempt(ctx, state.Method == "" || state.Problem != "")
		if ctx.Err() != nil {
			return
		}
		if next != state {
			state = next
			k.config.Changed(state)
		}
		if state.Problem == "" {
			retry = firstRetry
		} else {
			wait, retry = min(wait, retry), min(2*retry, renewEvery)
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return
		}
	}
}

// attempt asks for every port, and returns how long the renewal may wait. After
// any trouble it searches afresh: the host or the router's service may have moved.
func (k *keeper) attempt(ctx context.Context, search bool) (State, time.Duration) {
	if search {
		found, err := k.discover(ctx, k.config.Listen.Addr().Unmap())
		if err != nil {
			return State{Problem: err.Error()}, renewEvery
		}
		k.router = found
	}
	state, wait := State{Method: k.router.method()}, renewEvery
	addr, err := k.router.outside(ctx)
	if err != nil {
		state.Problem = fmt.Sprintf("the router gives no outside address: %v", err)
		return state, wait
	}
	for i, p := range k.ports() {
		if ctx.Err() != nil {
			break
		}
		// A request that was cut short could leave a mapping that release knows nothing of.
		granted, err := k.router.forward(context.WithoutCancel(ctx), p)
		if err != nil {
			state.Problem = cmp.Or(state.Problem, fmt.Sprintf("the router does not forward %v: %v", p, err))
			continue
		}
		if !slices.Contains(k.held, p) {
			k.held = append(k.held, p)
		}
		if i == 0 {
			state.Outside = netip.AddrPortFrom(addr, p.number)
		}
		wait = min(wait, max(granted/2, time.Second))
	}
	return state, wait
}

// ports lists the node's own first.
func (k *keeper) ports() []port {
	ports := []port{{"UDP", k.config.Listen.Port()}}
	if service := k.config.ServicePort; service != 0 {
		ports = append(ports, port{"UDP", service}, port{"TCP", service})
	}
	return slices.Compact(ports)
}

func (k *keeper) release() {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for _, p := range k.held {
		if ctx.Err() == nil {
			_ = k.router.remove(ctx, p) // what stays ends with its lease
		}
	}
}
