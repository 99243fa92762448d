// Command snowball is a small consensus client on peersample. Nodes come to prefer one of
// two colours by polling 20 sampled peers four times a second. It calls nothing final.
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
	"syscall"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/lab/snowball"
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

type options struct {
	config  peersample.Config
	listen  netip.AddrPort
	api     string
	libp2p  bool
	initial snowball.Colour
}

func parse(args []string) (*options, error) {
	o := new(options)
	flags := flag.NewFlagSet("snowball", flag.ExitOnError)
	flags.TextVar(&o.listen, "listen", o.listen, "`IP:PORT` of the sampler")
	flags.StringVar(&o.config.Network, "network", "snowball", "the network's `name`")
	flags.Func("seed", "`HOST:PORT` of another node; may be repeated", func(seed string) error {
		o.config.Seeds = append(o.config.Seeds, seed)
		return nil
	})
	flags.BoolVar(&o.config.Private, "private", false, "admit loopback and private addresses")
	flags.IntVar(&o.config.MinPrefixes, "min-prefixes", 0, "four fifths of the network's live prefixes; required unless -private")
	prefer := flags.String("prefer", "red", "first `colour`: red or blue")
	flags.StringVar(&o.api, "api", "", "ask the daemon at this `ADDRESS`, such as unix:PATH, instead of embedding a node")
	flags.BoolVar(&o.libp2p, "libp2p", false, "vote over go-libp2p, on a free port of the sampler's IP")
	_ = flags.Parse(args) // exits on an error
	initial, ok := map[string]snowball.Colour{"red": snowball.Red, "blue": snowball.Blue}[*prefer]
	listens := o.api == "" || o.libp2p
	switch {
	case !ok:
		return nil, fmt.Errorf("-prefer is %q, not red or blue", *prefer)
	case listens && !o.listen.IsValid():
		return nil, errors.New("-listen is required")
	case !listens && o.listen.IsValid():
		return nil, errors.New("polls use the daemon's port: drop -listen, or add -libp2p")
	}
	o.initial, o.config.Listen = initial, o.listen.String()
	return o, nil
}

func run(ctx context.Context, args []string, out io.Writer, log *slog.Logger) error {
	o, err := parse(args)
	if err != nil {
		return err
	}
	o.config.Logger = log
	name := o.config.Listen
	var daemon *client.Client
	if o.api != "" {
		name = o.api
		if daemon, err = client.New(o.api); err != nil {
			return err
		}
		defer daemon.Close()
	}

	var c carrier
	switch {
	case o.libp2p:
		l, err := startLibp2p(ctx, o, daemon, out)
		if err != nil {
			return err
		}
		defer l.Close()
		c = l
	case daemon != nil:
		c = overPolls{daemon}
	default:
		node, err := peersample.Start(ctx, o.config)
		if err != nil {
			return err
		}
		defer node.Close()
		c = overPolls{node}
	}
	err = vote(ctx, c, o.initial, log, func(colour snowball.Colour) { fmt.Fprintln(out, name, "prefers", colour) })
	if ctx.Err() != nil {
		return nil // it was told to stop
	}
	return err
}
