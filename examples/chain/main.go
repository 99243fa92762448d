// Command chain is a validator of a small chain on peersample. See README.md.
package main

import (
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

	"github.com/tessellate/peersample/examples/chain/finality"
	"github.com/tessellate/peersample/examples/chain/store"
)

type options struct {
	listen                              netip.AddrPort
	state, networkFile, metrics, daemon string
	meanGap                             time.Duration
	genesis, handover                   string
	verbose                             bool
}

func main() {
	var o options
	flag.TextVar(&o.listen, "listen", o.listen, "`IP:PORT` for blocks, by TCP, and for an embedded node, by UDP")
	flag.StringVar(&o.state, "state", "", "`directory` for the chain and the keys")
	flag.StringVar(&o.networkFile, "network-file", "", "embed a node, which joins the network of this `file`")
	flag.StringVar(&o.metrics, "metrics", "", "serve the embedded node's metrics and page at `HOST:PORT`")
	flag.StringVar(&o.daemon, "api", "", "use the daemon at this `address` instead, such as unix:PATH")
	flag.DurationVar(&o.meanGap, "propose", 30*time.Second, "mean time between this validator's blocks; 0 for none")
	flag.StringVar(&o.genesis, "genesis", "", "the `file` that names the chain's first signers")
	flag.StringVar(&o.handover, "handover", "", "put the signed change of signers in this `file` into the chain")
	flag.BoolVar(&o.verbose, "v", false, "log in JSON, with each block made and each missing vote")
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, usage, "\n\nFlags:\n")
		flag.PrintDefaults()
	}
	flag.Parse()

	stop, restore := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(stop, restore) // so that a second signal kills
	var err error
	if flag.NArg() > 0 {
		err = command(os.Stdout, flag.Arg(0), flag.Args()[1:])
	} else {
		err = run(stop, o)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "chain:", err)
		os.Exit(1)
	}
}

func run(stop context.Context, o options) error {
	if o.listen.Port() == 0 || o.state == "" || o.genesis == "" || (o.networkFile == "") == (o.daemon == "") {
		return errors.New("give -listen with a port, -state, -genesis, and one of -network-file and -api")
	}
	if o.metrics != "" && o.daemon != "" {
		return errors.New("a daemon serves its own metrics: drop -metrics")
	}
	v := &validator{local: o.listen, log: slog.Default()}
	if o.verbose {
		v.log = slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	genesis, err := readFile(o.genesis, finality.ParseGenesis)
	if err != nil {
		return err
	}
	disk, err := store.Open(o.state)
	if err != nil {
		return err
	}
	defer disk.Close()
	v.key = disk.Key
	key := v.key.Public().(ed25519.PublicKey)
	v.log.Info("validator", "key", hex.EncodeToString(key), "genesis", fmt.Sprintf("%x", genesis.Hash()))
	if v.ledger, err = finality.Open(genesis, v.key, disk, v.application(disk)); err != nil {
		return err
	}
	if o.handover != "" {
		pending, err := readFile(o.handover, v.ledger.HandOver)
		if err != nil {
			return err
		}
		v.log.Info("handover", "pending", pending)
	}
	blocks, err := net.Listen("tcp", o.listen.String())
	if err != nil {
		return err
	}
	defer blocks.Close()
	if v.sampler, err = startSampler(stop, o, key, v.log); err != nil {
		return err
	}
	defer v.sampler.Close()
	ended := make(chan error, 1)
	go func() { ended <- v.run(stop, blocks, o.meanGap) }()
	select {
	case err := <-ended:
		return err
	case <-disk.Sound.Done():
		return context.Cause(disk.Sound)
	}
}
