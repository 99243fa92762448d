// Command snowball is a small consensus client on peersample and go-libp2p. Nodes
// agree on one of two colours by polling 20 sampled peers four times a second.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net/netip"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/host"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/libp2p/poller"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1:], os.Stdout, slog.Default())
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "snowball:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, args []string, out io.Writer, log *slog.Logger) error {
	config := peersample.Config{Logger: log}
	flags := flag.NewFlagSet("snowball", flag.ExitOnError)
	var listen netip.AddrPort
	flags.TextVar(&listen, "listen", listen, "`IP:PORT` of the sampler; votes use a free port of the same IP")
	flags.StringVar(&config.Network, "network", "snowball", "the network's `name`")
	flags.Func("seed", "`HOST:PORT` of another node; may be repeated", func(seed string) error {
		config.Seeds = append(config.Seeds, seed)
		return nil
	})
	flags.BoolVar(&config.Private, "private", false, "admit loopback and private addresses")
	flags.IntVar(&config.MinPrefixes, "min-prefixes", 0, "four fifths of the network's live prefixes; required unless -private")
	prefer := flags.String("prefer", "red", "first `colour`: red or blue")
	api := flags.String("api", "", "ask the daemon at this `ADDRESS`, such as unix:PATH, instead of embedding a node")
	_ = flags.Parse(args) // exits on an error
	initial, ok := map[string]colour{"red": red, "blue": blue}[*prefer]
	switch {
	case !ok:
		return fmt.Errorf("-prefer is %q, not red or blue", *prefer)
	case !listen.IsValid():
		return errors.New("-listen is required")
	}
	config.Listen = listen.String()

	h, err := newHost(listen.Addr())
	if err != nil {
		return err
	}
	defer h.Close()
	v := &voter{log: log}
	v.preference.Store(uint32(initial))
	var p *poller.Poller
	if *api == "" {
		p, err = poller.Start(ctx, h, config, v.options())
	} else {
		var c *client.Client
		if c, err = client.New(*api); err != nil {
			return err
		}
		defer c.Close()
		p, err = attach(ctx, h, c, v, out)
	}
	if err != nil {
		return err
	}
	defer p.Close()

	decision, err := v.decide(ctx, p)
	if err != nil {
		return err
	}
	fmt.Fprintln(out, listen, "decided", decision)
	<-ctx.Done() // the others still need this node's votes
	return nil
}

// newHost has a new key and a free port. A real node would keep both.
func newHost(ip netip.Addr) (host.Host, error) {
	addr, err := manet.FromIP(ip.AsSlice())
	if err != nil {
		return nil, err
	}
	return libp2p.New(libp2p.ListenAddrs(addr.Encapsulate(ma.StringCast("/udp/0/quic-v1"))), poller.Limits())
}

// attach says how to start the daemon, and waits for it.
func attach(ctx context.Context, h host.Host, c *client.Client, v *voter, out io.Writer) (*poller.Poller, error) {
	flags, err := poller.DaemonFlags(h)
	if err != nil {
		return nil, err
	}
	fmt.Fprintln(out, "start the daemon with", strings.Join(flags, " "))
	return poller.Attach(ctx, h, c, v.options())
}
