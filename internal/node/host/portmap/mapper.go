package portmap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// mapping names a port that was asked for by one method.
type mapping struct {
	method string
	port
}

// grant is a mapping that a router has granted, or may have: a request that got no answer counts too.
type grant struct {
	router router
	// granted is the host's address at the last grant, or invalid if there was none.
	granted netip.Addr
}

// mapper asks for the mappings, renews them and removes them.
type mapper struct {
	config Config
	finder finder
	// router is the one that last forwarded every port, and lan where the host then was.
	router router
	lan    lan
	grants map[mapping]grant
}

func newMapper(config Config, f finder) *mapper {
	return &mapper{config: config, finder: f, grants: map[mapping]grant{}}
}

func (m *mapper) run(ctx context.Context) {
	defer m.release(context.WithoutCancel(ctx))
	var last State
	for retry := firstRetry; ; {
		if last.Outside.IsValid() && m.config.Unreached() {
			m.release(ctx)
		}
		state, wait := m.attempt(ctx)
		if ctx.Err() != nil {
			return
		}
		state.Problem = printable(state.Problem)
		if state != last {
			last = state
			m.config.Changed(state)
		}
		if state.Problem == "" {
			retry = firstRetry
		} else {
			wait, retry = min(wait, retry), min(2*retry, renewEvery)
		}
		select {
		case <-time.After(wait):
			m.release(ctx, m.ports()...)
		case <-m.config.Remap:
		case <-ctx.Done():
			return
		}
	}
}

// printable makes a problem fit for a log, a terminal and the API, whatever a router has put in it.
func printable(problem string) string {
	problem = strings.Map(func(r rune) rune {
		if !strconv.IsPrint(r) {
			return ' '
		}
		return r
	}, problem)
	return fmt.Sprintf("%.*s", longestProblem, problem)
}

// attempt asks for every port, and returns how long the renewal may wait. After any
// trouble it tries each protocol afresh: the host or the router's service may have moved.
func (m *mapper) attempt(ctx context.Context) (State, time.Duration) {
	at, err := m.finder.lan(m.config.Listen.Addr().Unmap())
	if err != nil {
		return State{Problem: err.Error()}, renewEvery
	}
	if m.router != nil && at == m.lan {
		return m.forwardAll(ctx, m.router)
	}
	m.lan = at
	var taken State
	var failures []string
	for _, find := range m.finder.protocols() {
		routers, err := find(ctx, at, "peersample "+m.config.Name)
		if err != nil {
			failures = append(failures, err.Error())
		}
		for _, r := range routers {
			state, wait := m.forwardAll(ctx, r)
			switch {
			case state.Outside.IsValid():
				return state, wait
			case state.Method != "":
				taken = State{Problem: state.Problem}
			default:
				failures = append(failures, state.Problem)
			}
		}
	}
	neither := fmt.Sprintf("the router at %v forwards ports by neither NAT-PMP nor UPnP: turn one on there; %s", at.gateway, strings.Join(failures, "; "))
	return cmp.Or(taken, State{Problem: neither}), renewEvery
}

// forwardAll asks one router for every port. The state has no method if that router is of no use.
func (m *mapper) forwardAll(ctx context.Context, r router) (State, time.Duration) {
	state, wait := State{Method: r.method()}, renewEvery
	m.router = nil
	for i, p := range m.ports() {
		lasts, err := m.forward(ctx, r, p)
		_, taken := errors.AsType[takenError](err)
		switch {
		case err != nil && !taken && i == 0:
			return State{Problem: fmt.Sprintf("%s: %v", r.method(), err)}, renewEvery
		case err != nil:
			state.Problem = cmp.Or(state.Problem, fmt.Sprintf("the router does not forward %v: %v", p, err))
			continue
		case i == 0:
			state.Outside = netip.AddrPortFrom(outsideOf(ctx, r), p.number)
		}
		wait = min(wait, max(lasts/2, time.Second))
	}
	if state.Problem == "" {
		m.router = r
	}
	return state, wait
}

// outsideOf returns 0.0.0.0 if the router names no address. Behind a modem many don't, and forward all the same.
func outsideOf(ctx context.Context, r router) netip.Addr {
	addr, err := r.outside(ctx)
	if err != nil {
		return netip.IPv4Unspecified()
	}
	return addr
}

// forward asks for one port, and keeps track of what may have to be removed.
func (m *mapper) forward(ctx context.Context, r router, p port) (time.Duration, error) {
	key := mapping{r.method(), p}
	before := m.grants[key].granted
	lasts, err := r.forward(ctx, p, before.IsValid())
	taken, isTaken := errors.AsType[takenError](err)
	switch {
	case err == nil:
		m.grants[key] = grant{r, m.lan.local}
	case errors.Is(err, errByHand):
		delete(m.grants, key)
		return lease, nil
	case isTaken && !taken.holder.IsValid() && before.IsValid() && before != m.lan.local:
		return 0, takenError{holder: before, former: true}
	case isTaken:
		delete(m.grants, key)
	case !before.IsValid():
		m.grants[key] = grant{router: r}
	}
	return lasts, err
}

// ports lists the node's own first.
func (m *mapper) ports() []port {
	ports := []port{{"UDP", m.config.Listen.Port()}}
	if service := m.config.ServicePort(); service != 0 {
		ports = append(ports, port{"UDP", service}, port{"TCP", service})
	}
	return slices.Compact(ports)
}

// release removes the mappings of all but some ports. It asks for all at once, so that a slow router gets them in time.
func (m *mapper) release(ctx context.Context, keep ...port) {
	ctx, cancel := context.WithTimeout(ctx, farewell)
	defer cancel()
	var removals sync.WaitGroup
	for key, c := range m.grants {
		if slices.Contains(keep, key.port) {
			continue
		}
		if keep != nil {
			delete(m.grants, key)
		}
		removals.Go(func() {
			if c.granted == m.lan.local || c.router.owns(ctx, key.port) {
				_ = c.router.remove(ctx, key.port) // what stays ends with its lease
			}
		})
	}
	removals.Wait()
}
