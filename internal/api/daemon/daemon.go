// Package daemon runs a node behind its local API. The shipped command and the
// lab's node processes both run it, and differ only in the node's transport.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"

	systemd "github.com/coreos/go-systemd/v22/daemon"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/api/endpoint"
)

// Options describe a daemon.
type Options struct {
	// Node is passed to peersample.Start. The daemon shares its Logger.
	Node peersample.Config
	// API is where the local API listens: unix:PATH or tcp:HOST:PORT.
	API string
	// Metrics is the HOST:PORT that serves /metrics, /healthz and /readyz. If
	// empty, nothing does.
	Metrics string
	// Reload, if set, applies the settings files again, or else changes nothing. It
	// names the settings that need a restart. The API calls it, as does each of Hangups.
	Reload  func(*peersample.Node) (needRestart []string, _ error)
	Hangups <-chan os.Signal
	// Attend, if set, runs beside the node once the API listens, for work such as
	// a watchdog. It must return when its ctx ends; the node is closed after that.
	Attend func(context.Context, *peersample.Node)
}

// Run serves until ctx ends, and then saves the node's memory and returns nil.
func Run(ctx context.Context, options Options) (err error) {
	at, err := endpoint.Parse(options.API)
	if err != nil {
		return err
	}
	// A stop that comes during the start is a clean stop too.
	node, err := peersample.Start(context.WithoutCancel(ctx), options.Node)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.Close()) }()
	log := cmp.Or(options.Node.Logger, slog.Default())
	api := newService(node, func() sampler { return node.NewClient() })

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	failed := make(chan error, 2)
	if options.Reload != nil {
		api.reloader.calls = make(chan chan<- verdict)
		go api.reloader.serve(ctx, options.Hangups, func() ([]string, error) { return options.Reload(node) }, log)
	}

	listener, err := listen(at)
	if err != nil {
		return fmt.Errorf("api %s: %w", at, err)
	}
	defer api.serve(ctx, listener, log, failed)()
	log.Info("api listening", "api", at.String())
	if tcp, ok := listener.Addr().(*net.TCPAddr); ok && !tcp.IP.IsLoopback() {
		log.Warn("the api has no authentication, and other hosts can reach it", "api", at.String())
	}

	if options.Metrics != "" {
		listener, err := net.Listen("tcp", options.Metrics)
		if err != nil {
			return fmt.Errorf("metrics %q: want a free HOST:PORT: %w", options.Metrics, err)
		}
		defer api.serveMonitoring(ctx, listener, log, failed)()
	}

	// Readiness does not wait for samples: a founder may have no peers for days.
	notify(systemd.SdNotifyReady, log)
	var attendant sync.WaitGroup
	if options.Attend != nil {
		attendant.Go(func() { options.Attend(ctx, node) })
	}
	select {
	case <-ctx.Done():
	case err = <-failed:
	}
	notify(systemd.SdNotifyStopping, log)
	log.Info("stopping")
	stop()
	attendant.Wait()
	return err
}

func notify(state string, log *slog.Logger) {
	if _, err := systemd.SdNotify(false, state); err != nil {
		log.Warn("cannot notify systemd", "error", err)
	}
}
