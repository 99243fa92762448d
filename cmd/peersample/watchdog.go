package main

import (
	"context"
	"log/slog"
	"time"

	systemd "github.com/coreos/go-systemd/v22/daemon"
)

// feedWatchdog tells systemd that the daemon is alive for as long as the node's
// loop keeps running. Refusing is not a fault: a restart cures no split.
func feedWatchdog(ctx context.Context, sinceStep func() time.Duration, log *slog.Logger) {
	timeout, err := systemd.SdWatchdogEnabled(false)
	if err != nil {
		log.Warn("cannot read systemd's watchdog settings", "error", err)
	}
	// With feedsPerTimeout, a busy host can miss two and not be restarted.
	const feedsPerTimeout = 4
	interval := timeout / feedsPerTimeout
	ticks := time.Tick(interval) // never, without a watchdog
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if sinceStep() < interval {
			if _, err := systemd.SdNotify(false, systemd.SdNotifyWatchdog); err != nil {
				log.Warn("cannot feed systemd's watchdog", "error", err)
			}
		}
	}
}
