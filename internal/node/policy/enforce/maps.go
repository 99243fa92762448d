package enforce

import (
	"errors"
	"fmt"
	"time"

	"github.com/tessellate/peersample/internal/node/policy"
	"github.com/tessellate/peersample/internal/node/policy/asmap"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
)

// Maps are the paths of a node's AS maps. Each may be empty.
type Maps struct{ Current, Next, Census string }

// Read waits for the files. Load then checks them, which takes CPU and no disk, puts
// them into local, and refuses any but those that it names.
func (m Maps) Read(local *policy.Local) (load func(now time.Time) error) {
	census, next, current := asmap.ReadIfSet(m.Census), ReadNextMap(local, m.Next), readMap(m.Current, local.Named)
	return func(now time.Time) (err error) {
		local.CensusMap, err = census()
		if err := errors.Join(err, next()); err != nil {
			return err
		}
		local.ASMap, err = current()
		if err != nil && local.File.IsDue(now) && local.File.NextASMapSHA256 != "" {
			// Whoever comes after the date need not have the former map.
			local.ASMap, local.LastTag, err = nil, local.Next().Tag(), nil
		}
		return err
	}
}

// ReadNextMap is Read for the map that the local file announces, if it does.
func ReadNextMap(local *policy.Local, path string) (load func() error) {
	if local.File.NextASMapSHA256 == "" {
		path = ""
	}
	check := readMap(path, local.File.NextASMapSHA256)
	return func() (err error) {
		if local.NextMap, err = check(); err != nil {
			return fmt.Errorf("next-asmap: %w", err)
		}
		return nil
	}
}

// readMap refuses a map that an asmap-sha256 does not allow.
func readMap(path, named string) (check func() (*asmap.Map, error)) {
	parse := asmap.ReadIfSet(path)
	return func() (*asmap.Map, error) {
		m, err := parse()
		if err != nil {
			return nil, err
		}
		return m, netfile.CheckMap(named, m)
	}
}
