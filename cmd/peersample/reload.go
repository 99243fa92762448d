package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/tessellate/peersample"
)

// reloader applies changed files to a running node.
type reloader struct {
	from    *sources
	started settings
	node    *peersample.Node
	level   *slog.LevelVar
	log     *slog.Logger
}

func (r *reloader) serve(ctx context.Context, hangups <-chan os.Signal) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-hangups:
			if err := r.reload(); err != nil {
				r.log.Error("not reloaded, so the old settings stay", "error", err)
			}
		}
	}
}

// reload applies everything or nothing.
func (r *reloader) reload() error {
	next, err := r.from.load()
	if err != nil {
		return err
	}
	s := &next.settings
	var later []setting
	for _, k := range allSettings {
		if k.reload || k.in(s).Equal(k.in(&r.started)) {
			continue
		}
		// The new floors and seeds are then for another network, or in another unit.
		if k.network {
			return fmt.Errorf("%s has changed, which needs a restart", k.key)
		}
		later = append(later, k)
	}
	if err := s.checkMaps(); err != nil {
		return err
	}
	// From here a call fails only if a map has changed since that check, so the maps come first.
	if err := r.node.SetCensusASMap(s.CensusASMap); err != nil {
		return err
	}
	if err := r.node.SetASMap(s.ASMap); err != nil {
		return err
	}
	if err := r.node.SetMinPrefixes(peersample.Floors{All: s.MinPrefixes, IPv4: s.MinPrefixesIPv4, IPv6: s.MinPrefixesIPv6}); err != nil {
		return err
	}
	if err := r.node.SetSeeds(s.Seeds); err != nil {
		return err
	}
	r.level.Set(next.level)
	if later != nil {
		r.log.Warn("some changes wait for a restart", "settings", listKeys(later))
	}
	r.log.Info("reloaded", "min-prefixes", s.MinPrefixes, "seeds", len(s.Seeds))
	return nil
}
