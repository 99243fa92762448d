package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/netip"
	"strings"
	"sync/atomic"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	ma "github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/lab/snowball"
	"github.com/tessellate/peersample/libp2p/poller"
)

// overlap is the most polls that can be under way, or waiting to be counted.
const overlap = 8

// overLibp2p carries votes over QUIC connections, on a port of their own.
type overLibp2p struct {
	host   host.Host
	poller *poller.Poller
	vote   atomic.Uint32
}

// startLibp2p embeds a node, unless it is given a daemon. It then says how to start that daemon.
func startLibp2p(ctx context.Context, o *options, daemon *client.Client, out io.Writer) (l *overLibp2p, err error) {
	l = new(overLibp2p)
	l.vote.Store(uint32(o.initial))
	if l.host, err = newHost(o.listen.Addr()); err != nil {
		return nil, err
	}
	polling := poller.Options{
		Protocol: "/snowball/1",
		Answer:   func(peer.ID, []byte) []byte { return []byte{byte(l.vote.Load())} },
		Stream:   peersample.StreamRequest{Request: request},
		Logger:   o.config.Logger,
	}
	if daemon == nil {
		l.poller, err = poller.Start(ctx, l.host, o.config, polling)
	} else {
		l.poller, err = attach(ctx, l.host, daemon, polling, out)
	}
	if err != nil {
		return nil, errors.Join(err, l.host.Close())
	}
	return l, nil
}

// newHost has a new key and a free port. A real node would keep both.
func newHost(ip netip.Addr) (host.Host, error) {
	addr, err := manet.FromIP(ip.AsSlice())
	if err != nil {
		return nil, err
	}
	return libp2p.New(libp2p.ListenAddrs(addr.Encapsulate(ma.StringCast("/udp/0/quic-v1"))), poller.Limits())
}

func attach(ctx context.Context, h host.Host, daemon *client.Client, polling poller.Options, out io.Writer) (*poller.Poller, error) {
	flags, err := poller.DaemonFlags(h)
	if err != nil {
		return nil, err
	}
	fmt.Fprintln(out, "start the daemon with", strings.Join(flags, " "))
	return poller.Attach(ctx, h, daemon, polling)
}

func (l *overLibp2p) Close() error { return errors.Join(l.poller.Close(), l.host.Close()) }

func (l *overLibp2p) answer(_ context.Context, vote snowball.Colour) error {
	l.vote.Store(uint32(vote))
	return nil
}

// polls lets polls overlap, and puts their outcomes back in order.
func (l *overLibp2p) polls(ctx context.Context) iter.Seq2[outcome, error] {
	return func(yield func(outcome, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		started := make(chan chan outcome, overlap)
		var ended error
		go func() {
			defer close(started)
			ended = l.startPolls(ctx, started)
		}()
		for result := range started {
			if !yield(<-result, nil) {
				return
			}
		}
		yield(outcome{}, ended)
	}
}

func (l *overLibp2p) startPolls(ctx context.Context, started chan<- chan outcome) error {
	for round, err := range l.poller.Rounds(ctx) {
		if err != nil {
			return err
		}
		result := make(chan outcome, 1)
		go func() {
			o := outcome{fault: round.Refusal}
			for _, vote := range l.poller.Poll(ctx, round, nil) {
				o.count(vote.Reply, vote.Err)
			}
			result <- o
		}()
		select {
		case started <- result:
		case <-ctx.Done():
		}
	}
	return nil
}
