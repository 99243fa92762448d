package testbed

import (
	"os"

	"github.com/tessellate/peersample/lab/machine"
	"github.com/tessellate/peersample/lab/scenario"
	"github.com/tessellate/peersample/lab/spoil"
)

// disk is a node's state directory, to which the plan's faults are applied.
type disk struct{ machine.Disk }

func (d disk) dir() string           { return string(d.Disk) }
func (d disk) state() spoil.Disk     { return spoil.Disk{Dir: d.dir(), First: d.dir() + ".old"} }
func (d disk) memory() string        { return d.state().Memory() }
func (d disk) keepFirstMemory() bool { return d.state().KeepFirst() }

// programDir is the part of the disk that a user's program has.
func (d disk) programDir() string { return d.dir() + ".program" }

func (d disk) exists() bool {
	_, err := os.Stat(d.dir())
	return err == nil
}

// prepare puts the disk of a stopped node in the state that the plan asks for.
func (d disk) prepare(state scenario.Disk) error {
	if state == scenario.EmptyDisk {
		if err := os.RemoveAll(d.programDir()); err != nil {
			return err
		}
	}
	return d.state().Prepare(state)
}
