// Package daemon runs a node behind its local API. The shipped command and the
// lab's node processes both run it, and differ only in the node's transport.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"

	systemd "github.com/coreos/go-systemd/v22/daemon"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/api/endpoint"
	"github.com/tessellate/peersample/server"
)

// Options describe a daemon.
type Options struct {
	// Node is passed to peersample.Start. The daemon shares its Logger.
	Node peersample.Config
	// API, Metrics, Reload and Hangups are those of server.Config, but API is required.
	API, Metrics string
	Reload       func(*peersample.Node) (needRestart []string, _ error)
	Hangups      <-chan os.Signal
	// Attend, if set, runs beside the node once the API listens, for work such as
	// a watchdog. It must return when its ctx ends; the node is closed after that.
	Attend func(context.Context, *peersample.Node)
}

// Run serves until ctx ends, and then saves the node's memory and returns nil.
func Run(ctx context.Context, options Options) (err error) {
	if _, err := endpoint.Parse(options.API); err != nil {
		return err
	}
	// A stop that comes during the start is a clean stop too.
	node, err := peersample.Start(context.WithoutCancel(ctx), options.Node)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, node.Close()) }()
	log := cmp.Or(options.Node.Logger, slog.Default())
	config := server.Config{
		API: options.API, Metrics: options.Metrics, Version: Version(), Logger: log, WallClock: options.Node.WallClock, Hangups: options.Hangups,
		Called: shortenTurns,
	}
	if options.Reload != nil {
		config.Reload = func() ([]string, error) { return options.Reload(node) }
	}
	api, err := server.Start(node, config)
	if err != nil {
		return err
	}
	defer api.Close()

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	// Readiness does not wait for samples: a founder may have no peers for days.
	notify(systemd.SdNotifyReady, log)
	var attendant sync.WaitGroup
	if options.Attend != nil {
		attendant.Go(func() { options.Attend(ctx, node) })
	}
	select {
	case <-ctx.Done():
	case err = <-api.Failed():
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
