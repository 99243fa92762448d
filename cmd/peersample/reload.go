package main

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
)

func newReload() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reload",
		Short: "Make the daemon read its settings files again",
		Long:  "Make the daemon read its settings files again, as SIGHUP does, and wait for its verdict.\nExits with 2 and the reason if it refuses them. The old settings then stay.",
	}
	return calling(cmd, func(ctx context.Context, c *client.Client, _ []string) error {
		return awaitVerdict(ctx, cmd, c, func(ctx context.Context) error {
			needRestart, err := c.Reload(ctx)
			if len(needRestart) > 0 {
				cmd.PrintErrln("peersample: reloaded, but a restart is needed for", strings.Join(needRestart, ", "))
			}
			return err
		})
	})
}

// reloader applies changed files to a running node.
type reloader struct {
	from    *sources
	started settings
	// last is what the files said when they were last applied.
	last  peersample.Config
	level *slog.LevelVar
	log   *slog.Logger
	// reading holds a token for each reading of the files that has not ended.
	reading chan struct{}
}

const (
	// readTime is how long a reload waits for the disk. Checking a map comes after, as a small CPU limit makes that slow.
	// Other changes of settings wait behind it.
	readTime = 4 * time.Second
	// maxReadings bounds the threads that hung files can hold.
	maxReadings = 16
)

var errSlowFiles = fmt.Errorf("the files take over %v to read", readTime)

// reload applies everything or nothing. A reading that ends too late is thrown away.
func (r *reloader) reload(node *peersample.Node) (needRestart []string, _ error) {
	var next reading
	done, late := make(chan error, 1), time.After(readTime)
	select {
	case r.reading <- struct{}{}:
	case <-late:
		return nil, errSlowFiles
	}
	go func() {
		done <- r.read(node, &next)
		<-r.reading
	}()
	select {
	case err := <-done:
		if err != nil {
			return nil, err
		}
	case <-late:
		return nil, errSlowFiles
	}
	if err := next.apply(); err != nil {
		return nil, err
	}
	// Files that have not changed these must not undo the application's SetService.
	if c := next.daemon.Node; c.ServicePort != r.last.ServicePort || !bytes.Equal(c.ServiceKey, r.last.ServiceKey) {
		_ = node.SetService(c.ServicePort, c.ServiceKey) // load has checked the key
	}
	r.last = next.daemon.Node
	r.level.Set(next.level)
	if next.needRestart != nil {
		r.log.Warn("some changes wait for a restart", "settings", strings.Join(next.needRestart, ", "))
	}
	r.log.Info("reloaded", "min-prefixes", next.settings.MinPrefixes, "seeds", len(next.settings.Seeds))
	return next.needRestart, nil
}

// reading is all that a reload needs from the disk.
type reading struct {
	configuration
	needRestart []string
	apply       func() error
}

// read fills in next, and changes nothing else. With apply it refuses what "check" would, in the same words.
func (r *reloader) read(node *peersample.Node, next *reading) (err error) {
	if next.configuration, err = r.from.load(); err != nil {
		return err
	}
	for _, k := range allSettings {
		if k.reload || k.in(&next.settings).Equal(k.in(&r.started)) {
			continue
		}
		// The new floor and seeds are then for another network, or in another unit.
		if k.network {
			return fmt.Errorf("%s has changed, which needs a restart", k.key)
		}
		next.needRestart = append(next.needRestart, k.key)
	}
	next.apply, err = node.PrepareReload(next.daemon.Node)
	return err
}
