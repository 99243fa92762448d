package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/signal"
	"syscall"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "snowball:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	config := peersample.Config{Network: "snowball"}
	var addr netip.AddrPort
	flag.TextVar(&addr, "listen", netip.AddrPort{}, "`IP:PORT` of the sampler; votes use a free port of the same IP")
	flag.Func("seed", "`HOST:PORT` of another node; may be repeated", func(seed string) error {
		config.Seeds = append(config.Seeds, seed)
		return nil
	})
	flag.BoolVar(&config.Private, "private", false, "admit loopback and private addresses")
	flag.IntVar(&config.MinPrefixes, "min-prefixes", pollSize, "fewest live prefixes with which to poll")
	name := flag.String("prefer", "red", "first `colour`: red or blue")
	api := flag.String("api", "", "ask the daemon at this `ADDRESS`, such as unix:PATH, instead of embedding a node")
	flag.Parse()
	initial, ok := map[string]colour{"red": red, "blue": blue}[*name]
	if !ok {
		return fmt.Errorf("-prefer is %q, not red or blue", *name)
	}
	if !addr.IsValid() {
		return errors.New("-listen is required")
	}

	var v *voter
	var sampler interface {
		peersample.Sampler
		io.Closer
	}
	var err error
	if *api == "" {
		v, sampler, err = join(ctx, addr, initial, config)
	} else {
		v, sampler, err = attach(addr.Addr(), initial, *api, os.Stdout)
	}
	if err != nil {
		return err
	}
	defer v.conn.Close()
	defer sampler.Close()
	if err := sampler.WaitReady(ctx); err != nil {
		return err
	}
	decision, err := v.decide(ctx, sampler)
	if err != nil {
		return err
	}
	fmt.Println(addr, "decided", decision)
	<-ctx.Done() // the others still need this node's votes
	return nil
}

// join starts a voter, and a sampler that tells peers its port and key.
func join(ctx context.Context, addr netip.AddrPort, initial colour, config peersample.Config) (*voter, *peersample.Node, error) {
	v, err := listen(netip.AddrPortFrom(addr.Addr(), 0), initial)
	if err != nil {
		return nil, nil, err
	}
	config.Listen, config.ServicePort, config.ServiceKey = addr.String(), v.addr().Port(), v.serviceKey()
	node, err := peersample.Start(ctx, config)
	if err != nil {
		return nil, nil, errors.Join(err, v.conn.Close())
	}
	go v.serve()
	return v, node, nil
}

// attach starts a voter beside a daemon, which need not be up yet, and prints
// the flags with which that daemon tells peers the voter's port and key.
func attach(ip netip.Addr, initial colour, api string, out io.Writer) (*voter, *client.Client, error) {
	c, err := client.New(api)
	if err != nil {
		return nil, nil, err
	}
	v, err := listen(netip.AddrPortFrom(ip, 0), initial)
	if err != nil {
		return nil, nil, errors.Join(err, c.Close())
	}
	fmt.Fprintf(out, "start the daemon with --service-port %d --service-key %x\n", v.addr().Port(), v.serviceKey())
	go v.serve()
	return v, c, nil
}
