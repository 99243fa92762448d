package main

import (
	"context"
	"fmt"
	"log/slog"
	"strings"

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
		needRestart, err := c.Reload(ctx)
		if len(needRestart) > 0 {
			cmd.PrintErrln("peersample: reloaded, but a restart is needed for", strings.Join(needRestart, ", "))
		}
		return err
	})
}

// reloader applies changed files to a running node.
type reloader struct {
	from    *sources
	started settings
	node    *peersample.Node
	level   *slog.LevelVar
	log     *slog.Logger
}

// reload applies everything or nothing.
func (r *reloader) reload() (needRestart []string, _ error) {
	next, err := r.from.load()
	if err != nil {
		return nil, err
	}
	s := &next.settings
	for _, k := range allSettings {
		if k.reload || k.in(s).Equal(k.in(&r.started)) {
			continue
		}
		// The new floor and seeds are then for another network, or in another unit.
		if k.network {
			return nil, fmt.Errorf("%s has changed, which needs a restart", k.key)
		}
		needRestart = append(needRestart, k.key)
	}
	if err := s.checkMaps(); err != nil {
		return nil, err
	}
	// Only the node can tell whether a signed file is whole. After that, a call fails only if a map has changed since its check.
	if err := r.node.SetNetworkFile(next.daemon.Node.NetworkFile, peersample.Floors{All: s.MinPrefixes}); err != nil {
		return nil, err
	}
	if err := r.node.SetCensusASMap(s.CensusASMap); err != nil {
		return nil, err
	}
	if err := r.node.SetASMap(s.ASMap); err != nil {
		return nil, err
	}
	if err := r.node.SetSeeds(next.daemon.Node.Seeds); err != nil {
		return nil, err
	}
	r.node.SetVotes(s.Votes)
	r.level.Set(next.level)
	if needRestart != nil {
		r.log.Warn("some changes wait for a restart", "settings", strings.Join(needRestart, ", "))
	}
	r.log.Info("reloaded", "min-prefixes", s.MinPrefixes, "seeds", len(s.Seeds))
	return needRestart, nil
}
