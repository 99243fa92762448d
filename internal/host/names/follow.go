package names

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

const (
	// lookupTimeout leaves time for the system to try a second name server.
	lookupTimeout = 6 * time.Second
	// A name that fails, or is needed, is looked up again after firstRetry, and then
	// ever more slowly up to slowestRetry, which still fits a recovery within a minute.
	firstRetry   = time.Second
	slowestRetry = 15 * time.Second
	// refresh is how soon a name that nobody needs is looked up again.
	refresh = 10 * time.Minute
	// perFamily bounds the addresses that are kept of one answer.
	perFamily = 64
)

var errTimeout = fmt.Errorf("the resolver gave no answer in %v", lookupTimeout)

// Resolver is the part of a *net.Resolver that is used.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// Follow looks a name up again and again until ctx ends, and reports each result:
// some addresses or an error. It does so within seconds while needed returns true.
func Follow(ctx context.Context, resolver Resolver, t Target, needed func() bool, report func([]prefix.Host, error)) {
	q := question{resolver: resolver, name: t.Name}
	for retry := firstRetry; ; retry = min(slowestRetry, 2*retry) {
		addrs, err := q.ask(ctx)
		if ctx.Err() != nil {
			return
		}
		report(alternate(addrs, t.Port), err)
		for waited := time.Duration(0); waited == 0 || waited < refresh && err == nil && !needed(); waited += retry {
			select {
			case <-time.After(retry):
			case <-ctx.Done():
				return
			}
			if waited > 0 {
				retry = slowestRetry
			}
		}
	}
}

type question struct {
	resolver Resolver
	name     string
	// answer is nil unless the question is open. A resolver that ignores its
	// context thus costs one goroutine a name, however long it hangs.
	answer chan result
}

type result struct {
	addrs []netip.Addr
	err   error
}

func (q *question) ask(ctx context.Context) ([]netip.Addr, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	if q.answer == nil {
		answer := make(chan result, 1)
		q.answer = answer
		go func() {
			addrs, err := q.resolver.LookupNetIP(ctx, "ip", q.name)
			answer <- result{addrs, err}
		}()
	}
	select {
	case <-ctx.Done():
		return nil, errTimeout
	case r := <-q.answer:
		q.answer = nil
		switch {
		case errors.Is(r.err, context.DeadlineExceeded):
			return nil, errTimeout
		case r.err != nil:
			return nil, r.err
		case len(r.addrs) == 0:
			return nil, errors.New("the name has no address")
		}
		return r.addrs, nil
	}
}

// alternate interleaves the address families, IPv4 first, since a node may have only one.
func alternate(addrs []netip.Addr, port uint16) (hosts []prefix.Host) {
	families := map[prefix.Family][]prefix.Host{}
	for _, a := range addrs {
		host := prefix.From(netip.AddrPortFrom(a, port))
		if kept := families[host.Family()]; len(kept) < perFamily && !slices.Contains(kept, host) {
			families[host.Family()] = append(kept, host)
		}
	}
	for i := range perFamily {
		for _, family := range []prefix.Family{prefix.IPv4, prefix.IPv6} {
			if i < len(families[family]) {
				hosts = append(hosts, families[family][i])
			}
		}
	}
	return hosts
}
