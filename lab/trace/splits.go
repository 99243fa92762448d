package trace

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessellate/peersample/lab/network"
)

// WriteSplits writes a trace file of the splits and heals that come before end.
func WriteSplits(path string, model *network.Model, end time.Duration) error {
	type change struct {
		at   time.Duration
		name string
	}
	var changes []change
	for _, window := range model.Windows {
		if window.Cuts() {
			changes = append(changes, change{window.From, "split"}, change{window.To, "heal"})
		}
	}
	slices.SortStableFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	file, err := Create(path)
	if err != nil {
		return err
	}
	for _, c := range changes {
		if c.at < end {
			file.Network(c.at, c.name)
		}
	}
	return file.Close()
}
