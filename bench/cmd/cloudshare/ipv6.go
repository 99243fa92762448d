package main

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/tessellate/peersample/internal/node/policy/asmap"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// network is the number of live prefixes against which a holder's share is stated.
const network = 12000

// compareLengths reports what each IPv6 prefix length gives large holders and takes from honest nodes.
// An honest node stands for each AS, at the start of its widest route.
func compareLengths(out io.Writer, m *asmap.Map, seed uint64) {
	routes, widest := map[uint32][]netip.Prefix{}, map[uint32]netip.Prefix{}
	for route, as := range m.Routes() {
		if !route.Addr().Is6() || firstHost(route).Scope() != prefix.Public {
			continue
		}
		routes[as] = append(routes[as], route)
		if best, known := widest[as]; !known || route.Bits() < best.Bits() {
			widest[as] = route
		}
	}
	var everyAS []prefix.Host
	for _, as := range slices.Sorted(maps.Keys(widest)) {
		everyAS = append(everyAS, firstHost(widest[as]))
	}
	shuffle(everyAS, rand.New(rand.NewPCG(seed, 0)))

	fmt.Fprintf(out, "\nIPv6 prefix lengths: %d ASes, shares among %d prefixes\n\n", len(everyAS), network)
	fmt.Fprint(out, "| Length | A /29 counts | A /20 gets | ASes that could take 10% | 2.5% | The largest gets |",
		" Prefixes of 300 honest ASes | Of 1,000 | Of 3,000 | Of all |\n|---|---|---|---|---|---|---|---|---|---|\n")
	for _, bits := range []int{32, 29, 28, 26, 24} {
		rules := prefix.Rules{Bits6: bits}
		var tenth, fortieth, most int
		for _, held := range routes {
			n := span(held, bits)
			if most = max(most, n); shareOf(n) >= 0.1 {
				tenth++
			}
			if shareOf(n) > 0.025 {
				fortieth++
			}
		}
		fmt.Fprintf(out, "| /%d | %d | %.1f%% | %d | %d | %.0f%% |", bits, 1<<max(0, bits-29), 100*shareOf(1<<(bits-20)), tenth, fortieth, 100*shareOf(most))
		for _, n := range []int{300, 1000, 3000, len(everyAS)} {
			fmt.Fprintf(out, " %d |", len(count(rules, 0, everyAS[:min(n, len(everyAS))]).hosts))
		}
		fmt.Fprintln(out)
	}
	reportSharing(out, widest)
}

// reportSharing says how often a prefix joins strangers. It counts the ASes whose widest
// route is a registry's smallest allocation or more, each at the start of that route.
func reportSharing(out io.Writer, widest map[uint32]netip.Prefix) {
	const smallestAllocation = 32
	tenants := map[netip.Prefix]int{}
	for _, route := range widest {
		if route.Bits() <= smallestAllocation {
			tenants[netip.PrefixFrom(route.Addr(), prefix.DefaultBits6).Masked()]++
		}
	}
	var all, sharing int
	for _, n := range tenants {
		all += n
		if n > 1 {
			sharing += n
		}
	}
	fmt.Fprintf(out, "\nOf %d ASes with a /%d or more, %d share a /%d with another of them.\n", all, smallestAllocation, sharing, prefix.DefaultBits6)
}

func shareOf(prefixes int) float64 { return float64(prefixes) / float64(network+prefixes) }

func firstHost(p netip.Prefix) prefix.Host {
	return prefix.From(netip.AddrPortFrom(p.Addr(), honestPort))
}

// span counts the prefixes of a length that sorted routes touch.
func span(routes []netip.Prefix, bits int) (n int) {
	var last netip.Prefix
	for _, route := range routes {
		if p := netip.PrefixFrom(route.Addr(), bits).Masked(); p != last {
			last, n = p, n+1<<max(0, bits-route.Bits())
		}
	}
	return n
}
