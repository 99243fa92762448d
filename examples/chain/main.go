// Command chain is a validator of a small Snowman chain on peersample. See README.md.
package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/snowman"
	"github.com/tessellate/peersample/examples/chain/store"
)

type options struct {
	listen                              netip.AddrPort
	state, networkFile, metrics, daemon string
	meanGap                             time.Duration
	launch, forget, verbose             bool
	trust                               peersample.ServiceKey
}

func main() {
	var o options
	flag.TextVar(&o.listen, "listen", o.listen, "`IP:PORT` for blocks, by TCP, and for an embedded node, by UDP")
	flag.StringVar(&o.state, "state", "", "`directory` for the chain and the keys")
	flag.StringVar(&o.networkFile, "network-file", "", "embed a node, which joins the network of this `file`")
	flag.StringVar(&o.metrics, "metrics", "", "serve the embedded node's metrics and page at `HOST:PORT`")
	flag.StringVar(&o.daemon, "api", "", "use the daemon at this `address` instead, such as unix:PATH")
	flag.DurationVar(&o.meanGap, "propose", 30*time.Second, "mean time between this validator's blocks; 0 for none")
	flag.BoolVar(&o.launch, "launch", false, "say that no chain exists yet; needed to begin one, except in a small network whose seeds and nearly all other nodes vote")
	flag.BoolVar(&o.forget, "forget", false, "say that the validators which are silent now are gone for good, and not cut off")
	flag.Func("trust", "where votes can't show which chain is right, believe the validator with this `key`", func(text string) error {
		key, err := hex.DecodeString(text)
		if err != nil || len(key) != ed25519.PublicKeySize {
			return errors.New("want the 64 hex digits that a validator logs at its start")
		}
		o.trust, err = peersample.NewServiceKey(key)
		return err
	})
	flag.BoolVar(&o.verbose, "v", false, "log in JSON, with each change of preference and each missing vote")
	flag.Parse()

	stop, restore := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(stop, restore) // so that a second signal kills
	if err := run(stop, o); err != nil {
		fmt.Fprintln(os.Stderr, "chain:", err)
		os.Exit(1)
	}
}

func run(stop context.Context, o options) error {
	if o.listen.Port() == 0 || o.state == "" || (o.networkFile == "") == (o.daemon == "") {
		return errors.New("give -listen with a port, -state, and one of -network-file and -api")
	}
	if o.metrics != "" && o.daemon != "" {
		return errors.New("a daemon serves its own metrics: drop -metrics")
	}
	v := &validator{local: o.listen, log: slog.Default()}
	if o.verbose {
		v.log = slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	var err error
	if v.store, err = store.Open(o.state); err != nil {
		return err
	}
	defer v.store.Close()
	if o.forget {
		v.store.Roll = nil
	}
	if v.ledger, err = newLedger(v.store, v.log); err != nil {
		return err
	}
	key := v.store.Key.Public().(ed25519.PublicKey)
	v.log.Info("validator", "key", hex.EncodeToString(key))
	v.ledger.joiner.Launch = o.launch
	v.ledger.joiner.Trust = snowman.Trust{Key: o.trust, Self: bytes.Equal(o.trust.Bytes(), key)}
	blocks, err := net.Listen("tcp", o.listen.String())
	if err != nil {
		return err
	}
	defer blocks.Close()
	if v.sampler, err = startSampler(stop, o, key, v.log); err != nil {
		return err
	}
	defer v.sampler.Close()
	return v.run(stop, blocks, o.meanGap)
}
