// Command cloudshare works out, on a real AS map, what an attacker earns by
// renting across a cloud with and without grouping by AS, what that grouping
// costs honest nodes, and what it opens to an attacker who holds many ASes.
//
// It computes the expected shares of an ideal sampler, which draws a group, then
// a /24 in it, then a host, each evenly. It sends no packet.
package main

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"

	"github.com/tessellate/peersample/internal/asmap"
	"github.com/tessellate/peersample/internal/prefix"
)

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "cloudshare:", err)
		os.Exit(2)
	}
}

func run() error {
	path := flag.String("asmap", "", "AS map `file`")
	numbers := flag.String("cloud", "16509", "the cloud's AS `numbers`, with commas between them")
	nodes := flag.Int("nodes", 50000, "honest nodes")
	seed := flag.Uint64("seed", 1, "seed of the layout")
	ipv6 := flag.Bool("ipv6", false, "compare IPv6 prefix lengths instead")
	flag.Parse()
	if *path == "" {
		return errors.New("-asmap is required")
	}
	if *nodes < 100 || *nodes > 50000 {
		return errors.New("-nodes must be from 100 to 50000, the range of the layout rule")
	}
	cloud := map[uint32]bool{}
	for field := range strings.SplitSeq(*numbers, ",") {
		as, err := strconv.ParseUint(strings.TrimSpace(field), 10, 32)
		if err != nil {
			return fmt.Errorf("-cloud: %w", err)
		}
		cloud[uint32(as)] = true
	}
	m, err := asmap.Load(*path)
	if err != nil {
		return err
	}
	if *ipv6 {
		compareLengths(os.Stdout, m, *seed)
		return nil
	}
	return report(os.Stdout, survey(m.Lookup, cloud), *nodes, *seed)
}

func report(out io.Writer, net *internet, nodes int, seed uint64) error {
	if len(net.cloud) == 0 {
		return errors.New("the map gives the cloud no IPv4 address")
	}
	fmt.Fprintf(out, "routed: %d /16s, %d ASes; the cloud: %d /16s, %d /24s; %d honest nodes, seed %d\n",
		len(net.routed), len(net.bySize), len(net.cloud), len(net.everyCloudSubnet()), nodes, seed)

	groupings := []struct {
		name  string
		rules prefix.Rules
	}{{"/16", prefix.Rules{}}, {"AS", prefix.Rules{AS: net.lookup}}}
	rng := rand.New(rand.NewPCG(seed, 0))
	wide, deep := net.everyCloudPrefix(rng), net.everyCloudSubnet()

	var earns, costs, reverse strings.Builder
	for _, tenantShare := range []float64{0, 0.10, 0.25} {
		honest, err := net.populate(nodes, tenantShare, rng)
		if err != nil {
			return err
		}
		tenants := net.tenants(honest)
		for _, g := range groupings {
			quiet, underWide, underDeep := count(g.rules, honest), count(g.rules, honest, wide), count(g.rules, honest, deep)
			row := fmt.Sprintf("| %d | %s |", len(tenants), g.name)
			fmt.Fprintf(&earns, "%s %d | %.2f%% | %.2f%% |\n", row, quiet.groups(),
				100*underWide.share(wide), 100*underDeep.share(deep))

			seatings := float64(nodes) * seatingsPerWindow
			fmt.Fprintf(&costs, "%s %.0f | %d | %.1f | %.0f | %.0f | %.1f | %.0f |\n", row,
				seatings/float64(quiet.groups()), quiet.largest(),
				seatings*quiet.median(tenants), quiet.missed(tenants, seatings), quiet.missed(honest, seatings),
				seatings*underDeep.median(tenants), underDeep.missed(tenants, seatings))

			if tenantShare == 0 {
				for _, k := range []int{100, 300, 1000, 3000} {
					bought := net.smallASes(k, rng)
					fmt.Fprintf(&reverse, "| %s | %d | %.1f%% |\n", g.name, len(bought), 100*count(g.rules, honest, bought).share(bought))
				}
			}
		}
	}
	fmt.Fprint(out, "\nWhat the cloud earns an attacker\n\n",
		"| Honest tenants | Grouping | Honest groups | One address in each /16 | One in each /24 |\n|---|---|---|---|---|\n", &earns,
		"\nWhat honest nodes get in 2 minutes (missed: expected number never seated, if none asks to be seen)\n\n",
		"| Honest tenants | Grouping | Seatings a group | Largest group | Median tenant's seatings | Tenants missed | All missed |",
		" Median tenant's, attacker in each /24 | Tenants missed then |\n|---|---|---|---|---|---|---|---|---|\n", &costs,
		"\nWhat one address in each of many ASes of a single /24 earns\n\n",
		"| Grouping | ASes | Hostile share |\n|---|---|---|\n", &reverse)
	return nil
}
