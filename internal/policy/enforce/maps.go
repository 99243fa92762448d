package enforce

import (
	"errors"
	"fmt"
	"time"

	"github.com/tessellate/peersample/internal/policy"
	"github.com/tessellate/peersample/internal/policy/asmap"
	"github.com/tessellate/peersample/internal/policy/netfile"
)

// Maps are the paths of a node's AS maps. Each may be empty.
type Maps struct{ Current, Next, Census string }

// Load reads the maps into local, and refuses any but those that it names.
func (m Maps) Load(local *policy.Local, now time.Time) error {
	var err, censusErr error
	local.CensusMap, censusErr = LoadMap(m.Census, "")
	if err := errors.Join(censusErr, LoadNextMap(local, m.Next)); err != nil {
		return err
	}
	local.ASMap, err = LoadMap(m.Current, local.Named)
	if err != nil && local.File.IsDue(now) && local.File.NextASMapSHA256 != "" {
		// Whoever comes after the date need not have the former map.
		local.ASMap, local.LastTag, err = nil, local.Next().Tag(), nil
	}
	return err
}

// LoadNextMap reads the map that the local file announces, if it does.
func LoadNextMap(local *policy.Local, path string) (err error) {
	if local.NextMap = nil; local.File.NextASMapSHA256 == "" {
		return nil
	}
	if local.NextMap, err = LoadMap(path, local.File.NextASMapSHA256); err != nil {
		return fmt.Errorf("next-asmap: %w", err)
	}
	return nil
}

// LoadMap reads a map, and refuses one that an asmap-sha256 does not allow. An empty path gives nil.
func LoadMap(path, named string) (*asmap.Map, error) {
	m, err := asmap.LoadIfSet(path)
	if err != nil {
		return nil, err
	}
	return m, netfile.CheckMap(named, m)
}
