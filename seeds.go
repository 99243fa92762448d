package peersample

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tessellate/peersample/internal/prefix"
)

const (
	// lookupTimeout leaves time for the system to try a second name server.
	lookupTimeout = 6 * time.Second
	// A name that fails is tried again after firstRetry, and then ever more
	// slowly up to slowestRetry, which still fits a recovery within a minute.
	firstRetry   = time.Second
	slowestRetry = 15 * time.Second
	// refreshNames is how soon a seed that has moved is followed.
	refreshNames = 10 * time.Minute
	// hostsPerName bounds the seeds that one name can give.
	hostsPerName = 4
)

var errLookupTimeout = fmt.Errorf("the resolver gave no answer in %v", lookupTimeout)

// seed is one entry of Config.Seeds.
type seed struct {
	text string
	// name is empty for an IP address.
	name string
	port uint16
	// hosts is the last good result, which outlives a failed look-up.
	hosts []prefix.Host
	err   error
}

func (s seed) isName() bool { return s.name != "" }

func parseSeeds(texts []string) ([]seed, error) {
	var seeds []seed
	var faults []error
	for _, text := range texts {
		if strings.TrimSpace(text) == "" {
			continue
		}
		s, err := parseSeed(strings.TrimSpace(text))
		if err != nil {
			faults = append(faults, fmt.Errorf("seed %q: %w", text, err))
		} else if !slices.ContainsFunc(seeds, func(other seed) bool { return strings.EqualFold(other.text, s.text) }) {
			seeds = append(seeds, s)
		}
	}
	if len(seeds) > MaxSeeds {
		faults = append(faults, fmt.Errorf("seeds: there are %d, and the limit is %d", len(seeds), MaxSeeds))
	}
	return seeds, errors.Join(faults...)
}

func parseSeed(text string) (seed, error) {
	name, portText, err := net.SplitHostPort(text)
	if err != nil || name == "" {
		return seed{}, errors.New("want HOST:PORT, with brackets around an IPv6 address")
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return seed{}, errors.New("the port must be a number from 1 to 65535")
	}
	s := seed{text: text, port: uint16(port)}
	if ip, err := netip.ParseAddr(name); err == nil {
		s.hosts = []prefix.Host{prefix.From(netip.AddrPortFrom(ip, s.port))}
		return s, nil
	}
	const digits, letters = "0123456789.", "abcdefghijklmnopqrstuvwxyz-_"
	if strings.Trim(name, digits) == "" || strings.Trim(strings.ToLower(name), digits+letters) != "" {
		return seed{}, errors.New("the host is neither an IP address nor a name")
	}
	s.name = name
	return s, nil
}

// seedHosts takes one address from each seed in turn, so that names with many
// cannot push an honest seed off the end of the list.
func seedHosts(seeds []seed) []prefix.Host {
	var hosts []prefix.Host
	for i := range hostsPerName {
		for _, s := range seeds {
			if i < len(s.hosts) && len(hosts) < MaxSeeds && !slices.Contains(hosts, s.hosts[i]) {
				hosts = append(hosts, s.hosts[i])
			}
		}
	}
	return hosts
}

// lookup is one name's question to the resolver.
type lookup struct {
	// answer is nil unless a question is open. A resolver that ignores its
	// context thus costs one goroutine a name, however long it hangs.
	answer chan lookupResult
	due    time.Time
	retry  time.Duration
}

type lookupResult struct {
	addrs []netip.Addr
	err   error
}

// resolveSeeds looks names up for as long as the node runs. The core hears of a
// pass's results together, so a hostile seed gains nothing from a fast name server.
func (n *Node) resolveSeeds(resolver Resolver) {
	var seeds []seed
	var lookups []lookup
	for version := -1; ; {
		n.enter()
		if version != n.seedVersion {
			version, seeds, lookups = n.seedVersion, slices.Clone(n.seeds), make([]lookup, len(n.seeds))
		}
		n.mu.Unlock()
		next := n.resolveDue(resolver, seeds, lookups)
		now := n.enter()
		if version == n.seedVersion && slices.ContainsFunc(seeds, seed.isName) {
			copy(n.seeds, seeds)
			n.core.SetSeeds(now, seedHosts(seeds), slices.ContainsFunc(seeds, func(s seed) bool { return len(s.hosts) == 0 }))
		}
		n.mu.Unlock()
		select {
		case <-n.newSeeds:
		case <-time.After(time.Until(next)):
		case <-n.done.Done():
			return
		}
	}
}

func (n *Node) replaceSeeds(now time.Duration, seeds []seed) {
	n.seeds = seeds
	n.seedVersion++
	n.core.SetSeeds(now, seedHosts(seeds), slices.ContainsFunc(seeds, seed.isName))
	n.newSeeds.raise()
}

// resolveDue makes one pass, and returns when the next is due.
func (n *Node) resolveDue(resolver Resolver, seeds []seed, lookups []lookup) time.Time {
	ctx, cancel := context.WithTimeout(n.done, lookupTimeout)
	defer cancel()
	for i, s := range seeds {
		if l := &lookups[i]; s.isName() && l.answer == nil && !time.Now().Before(l.due) {
			answer := make(chan lookupResult, 1)
			l.answer = answer
			go func() {
				addrs, err := resolver.LookupNetIP(ctx, "ip", s.name)
				answer <- lookupResult{addrs, err}
			}()
		}
	}
	next := time.Now().Add(refreshNames)
	for i := range seeds {
		l := &lookups[i]
		if l.answer != nil {
			n.record(&seeds[i], l, l.await(ctx))
		}
		if seeds[i].isName() && l.due.Before(next) {
			next = l.due
		}
	}
	return next
}

func (l *lookup) await(ctx context.Context) lookupResult {
	var result lookupResult
	select {
	case result = <-l.answer:
	case <-ctx.Done():
		// An earlier name may have used up the time while this one was answered.
		if len(l.answer) == 0 {
			return lookupResult{err: errLookupTimeout}
		}
		result = <-l.answer
	}
	l.answer = nil
	switch {
	case errors.Is(result.err, context.DeadlineExceeded):
		result.err = errLookupTimeout
	case result.err == nil && len(result.addrs) == 0:
		result.err = errors.New("the name has no address")
	}
	return result
}

func (n *Node) record(s *seed, l *lookup, result lookupResult) {
	switch {
	case n.done.Err() != nil:
		return
	case result.err != nil && s.err == nil:
		n.log.Warn("cannot resolve a seed; will keep trying", "seed", s.text, "error", result.err)
	case result.err == nil && s.err != nil:
		n.log.Info("seed resolved", "seed", s.text)
	}
	if s.err = result.err; s.err != nil {
		l.retry = min(slowestRetry, max(firstRetry, 2*l.retry))
		l.due = time.Now().Add(l.retry)
		return
	}
	s.hosts = pickHosts(result.addrs, s.port)
	l.retry, l.due = 0, time.Now().Add(refreshNames)
}

// pickHosts keeps the resolver's first addresses, alternating between families
// since the node may have only one. Each family's are sorted, so that a server
// that rotates a short list does not seem to change it.
func pickHosts(addrs []netip.Addr, port uint16) []prefix.Host {
	var v4, v6 []netip.Addr
	for _, a := range addrs {
		if a = a.Unmap(); a.Is4() && len(v4) < hostsPerName {
			v4 = append(v4, a)
		} else if a.Is6() && len(v6) < hostsPerName {
			v6 = append(v6, a)
		}
	}
	slices.SortFunc(v4, netip.Addr.Compare)
	slices.SortFunc(v6, netip.Addr.Compare)
	var hosts []prefix.Host
	for i := range hostsPerName {
		for _, family := range [][]netip.Addr{v4, v6} {
			if i < len(family) && len(hosts) < hostsPerName {
				hosts = append(hosts, prefix.From(netip.AddrPortFrom(family[i], port)))
			}
		}
	}
	return hosts
}
