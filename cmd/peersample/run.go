package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/api/daemon"
)

func newRun() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run",
		Short: "Join a network and serve samples on the local API",
		Long: "Join a network and serve samples on the local API, until SIGINT or SIGTERM.\n" +
			"SIGHUP or \"peersample reload\" reads the files again, and applies the floor, the seeds, the AS maps, the service port and key, and the log level.\n\n" + sourcesHelp,
		Example: "  peersample run --network-file tessellate.toml --service-port 9651\n" +
			"  peersample run --network test --private --listen 127.2.0.1:7946 --seed 127.1.0.1:7946 --state node2",
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	from := newSources(cmd.Flags())
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		daemon.TuneRuntime()
		// By default Go dies when the reader of its standard error goes away.
		signal.Ignore(syscall.SIGPIPE)
		// A hangup during the start waits here, and a burst of them is one.
		hangups := make(chan os.Signal, 1)
		signal.Notify(hangups, syscall.SIGHUP)

		config, err := from.load()
		if err != nil {
			return err
		}
		queue := newLogQueue(cmd.ErrOrStderr())
		defer queue.flush()
		level := new(slog.LevelVar)
		level.Set(config.level)
		log := slog.New(slog.NewTextHandler(queue, &slog.HandlerOptions{Level: level}))
		for _, name := range strayVariables() {
			log.Warn("ignoring a variable that is no setting", "name", name)
		}

		options := config.daemon
		options.Node.Logger = log
		options.Hangups = hangups
		r := reloader{from: from, started: config.settings, last: options.Node, level: level, log: log, reading: make(chan struct{}, maxReadings)}
		options.Reload = r.reload
		options.Attend = func(ctx context.Context, node *peersample.Node) {
			feedWatchdog(ctx, func() time.Duration { return node.Status().LastStep }, log)
		}
		return daemon.Run(untilSignal(cmd.Context()), options)
	}
	return cmd
}
