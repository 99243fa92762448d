// Command cloudshare works out, on a real AS map, what attackers earn from a cloud and from many
// small ASes, with and without a cap on each AS, and what the cap costs honest nodes.
//
// By default it computes the expected shares of an ideal sampler, which draws a prefix, then a
// /24 in it, then a host, each evenly. With -sim it runs the real protocol in the simulator.
// It sends no packet.
package main

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tessellate/peersample/bench/internal/crowd"
	"github.com/tessellate/peersample/internal/node/policy/asmap"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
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
	prefixes := flag.Int("prefixes", 0, "their /16s (default: as many as a real network of that size has)")
	tenants := flag.Float64("tenants", 0, "`share` of the nodes that are in the cloud (default: as they fall)")
	place := flag.String("place", "crowds", "`where` the nodes are: crowds, as in a real network, or one to a /16 at random addresses or routes")
	seed := flag.Uint64("seed", 1, "seed of the layout")
	ipv6 := flag.Bool("ipv6", false, "compare IPv6 prefix lengths instead")
	attackName := flag.String("sim", "", "simulate this `attack`: "+strings.Join(attackNames, ", "))
	capped := flag.Bool("cap", true, "with -sim: give the nodes the map")
	duration := flag.Duration("duration", 3*time.Minute, "with -sim: virtual time; the last 2 minutes are measured")
	flag.Parse()
	switch {
	case *path == "":
		return errors.New("-asmap is required")
	case *nodes < 10 || *nodes > 50000:
		return errors.New("-nodes must be from 10 to 50000")
	case *prefixes < 0 || *prefixes > *nodes:
		return errors.New("-prefixes must be from 1 to -nodes")
	case *attackName != "" && !slices.Contains(attackNames, *attackName):
		return errors.New("-sim must be one of " + strings.Join(attackNames, ", "))
	case *duration <= seenWithin:
		return errors.New("-duration must be over 2 minutes")
	case !slices.Contains([]string{"crowds", "addresses", "routes"}, *place):
		return errors.New("-place must be crowds, addresses or routes")
	case *place != "crowds" && (*prefixes != 0 || *tenants != 0):
		return errors.New("-prefixes and -tenants need -place crowds")
	case *place != "crowds":
		*prefixes = *nodes
	case *prefixes == 0:
		*prefixes = crowd.Prefixes(*nodes)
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

	net := survey(m.Lookup, cloud)
	if len(net.cloud) == 0 {
		return errors.New("the map gives the cloud no IPv4 address")
	}
	rng := rand.New(rand.NewPCG(*seed, 0))
	var honest []prefix.Host
	switch *place {
	case "addresses":
		honest, err = sprinkle(*nodes, slices.Concat(net.routed...), rng)
	case "routes":
		honest, err = sprinkle(*nodes, routeStarts(m), rng)
	default:
		honest, err = net.populate(*nodes, *prefixes, *tenants, rng)
	}
	if err != nil {
		return err
	}
	w := newWorld(net, honest, rng)
	fmt.Printf("routed: %d /16s, %d ASes; the cloud: %d /16s; %d honest nodes in %d /16s, %d in the cloud, %d of them alone in a /24; seed %d\n",
		len(net.routed), len(net.bySize), len(net.cloud), *nodes, *prefixes, len(w.tenants), len(w.loners), *seed)
	if *attackName == "" {
		w.model(os.Stdout)
		return nil
	}
	if !*capped {
		*path = ""
	}
	return w.simulate(os.Stdout, *attackName, *path, *duration, *seed)
}
