package names

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

const (
	// patience is how long a look-up may take before that is reported. It then goes on for up to
	// lookupTimeout, since the system waits 5 s for each name server, search domain and attempt.
	patience      = 6 * time.Second
	lookupTimeout = 3 * time.Minute
	// A name that fails, or is needed, is looked up again after firstRetry, and then
	// ever more slowly up to slowestRetry, which still fits a recovery within a minute.
	firstRetry   = time.Second
	slowestRetry = 15 * time.Second
	// refresh is how soon a name that nobody needs is looked up again.
	refresh = 10 * time.Minute
	// perFamily bounds the addresses that are kept of one answer.
	perFamily = 64
)

var errTimeout = fmt.Errorf("the resolver gave no answer in %v", patience)

// Resolver is the part of a *net.Resolver that is used.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// Follow looks a name up again and again until ctx ends, and reports each result:
// some addresses or an error. It does so within seconds while needed returns true.
// If only one family fails it reports both, and that family keeps its last addresses.
func Follow(ctx context.Context, resolver Resolver, t Target, needed func() bool, report func([]prefix.Host, error)) {
	var last []netip.Addr
	late := func() { report(nil, errTimeout) }
	for retry := firstRetry; ; retry = min(slowestRetry, 2*retry) {
		began := time.Now()
		addrs, err := lookUp(ctx, resolver, "ip", t.Name, late)
		if err == nil {
			addrs, err = complete(ctx, resolver, t.Name, addrs, last, late)
			last = addrs
		}
		if ctx.Err() != nil {
			return
		}
		report(alternate(addrs, t.Port), err)
		// The look-up's own time counts toward the wait.
		for waited, spent := time.Duration(0), time.Since(began); waited == 0 || waited < refresh && err == nil && !needed(); waited, spent = waited+retry, 0 {
			select {
			case <-time.After(max(firstRetry, retry-spent)):
			case <-ctx.Done():
				return
			}
			if waited > 0 {
				retry = slowestRetry
			}
		}
	}
}

// complete asks again for a family that was in the last answer and is not in this one, since a
// resolver hides the failure of one of its two questions.
func complete(ctx context.Context, resolver Resolver, name string, addrs, last []netip.Addr, late func()) ([]netip.Addr, error) {
	lost := slices.DeleteFunc(slices.Clone(last), func(old netip.Addr) bool {
		return slices.ContainsFunc(addrs, func(a netip.Addr) bool { return networkOf(a) == networkOf(old) })
	})
	if len(lost) == 0 {
		return addrs, nil
	}
	more, err := lookUp(ctx, resolver, networkOf(lost[0]), name, late)
	if failure, ok := errors.AsType[*net.DNSError](err); ok && !failure.IsNotFound || errors.Is(err, errTimeout) {
		return slices.Concat(addrs, lost), err
	}
	// Any other address may be that of a search domain, which only this question has reached.
	return slices.Concat(addrs, slices.DeleteFunc(lost, func(old netip.Addr) bool {
		return !slices.ContainsFunc(more, func(a netip.Addr) bool { return a.Unmap() == old.Unmap() })
	})), nil
}

func networkOf(a netip.Addr) string {
	if a.Unmap().Is4() {
		return "ip4"
	}
	return "ip6"
}

// lookUp waits for the resolver, and calls late if that takes long. So a resolver
// that ignores its context costs one goroutine a name, however long it hangs.
func lookUp(ctx context.Context, resolver Resolver, network, name string, late func()) ([]netip.Addr, error) {
	var addrs []netip.Addr
	ended := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
		defer cancel()
		var err error
		addrs, err = resolver.LookupNetIP(ctx, network, name)
		ended <- err
	}()
	for overdue := time.After(patience); ; {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-overdue:
			late()
		case err := <-ended:
			switch {
			case errors.Is(err, context.DeadlineExceeded):
				return nil, errTimeout
			case err != nil:
				return nil, err
			case len(addrs) == 0:
				return nil, errors.New("the name has no address")
			}
			return addrs, nil
		}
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
