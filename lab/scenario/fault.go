package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// MaxFaults bounds the faults of a scenario: each takes one bit of a node's link profile.
const MaxFaults = 32

// Kind says what a fault does to the nodes that it picks.
type Kind string

// The kinds of fault.
const (
	Kill      Kind = "kill"       // kill them; restart them after For, with Disk
	Pause     Kind = "pause"      // freeze them for For
	ClockStep Kind = "clock-step" // step their wall clocks by Step
	Move      Kind = "move"       // give the running nodes new outside addresses
	Join      Kind = "join"       // add that many nodes for For, which all know the same single seed
	Starve    Kind = "cpu"        // leave them the share CPU of the time
	Split     Kind = "split"      // cut them off from the other honest nodes
	Isolate   Kind = "isolate"    // cut each off from every honest node
	Loss      Kind = "loss"       // lose the share Loss of their honest packets
	Slow      Kind = "slow"       // add Delay to their honest packets, each way
	Hide      Kind = "hide"       // cut them off from the share Hidden of the honest prefixes
	Floor     Kind = "floor"      // give every node the floor Floor
	Publish   Kind = "publish"    // give one node a signed file with the floor Floor
)

// Unit says what a fault picks.
type Unit string

// The units.
const (
	Nodes    Unit = "nodes"
	Prefixes Unit = "prefixes" // whole honest prefixes
	Seeds    Unit = "seeds"    // the founders, which everyone uses as seeds
)

// Disk is the state of a node's disk when it starts.
type Disk string

// The disk states.
const (
	GoodDisk    Disk = "good"    // as the node left it
	OldDisk     Disk = "old"     // the first peers that the node ever saved
	DamagedDisk Disk = "damaged" // saved peers corrupted; the key survives
	FullDisk    Disk = "full"    // as the node left it, but every write fails
	EmptyDisk   Disk = "empty"   // nothing, not even a key
)

// Fault is one [[fault]] table: what happens, to whom, and when.
type Fault struct {
	Kind Kind `toml:"kind"`

	// Pick is the unit that Share or Count counts. The default is prefixes
	// for a split and nodes otherwise. Joiners that are prefixes each bring a new one.
	Pick Unit `toml:"pick"`
	// Share of the units is picked, at least one. With neither Share nor Count, all are.
	Share float64 `toml:"share"`
	Count int     `toml:"count"`
	// SpareSeeds keeps the founders, and with pick = "prefixes" their prefixes, out of it.
	SpareSeeds bool `toml:"spare_seeds"`
	// Hosts picks instead every node on these hosts of a run on many hosts.
	Hosts []int `toml:"hosts"`
	// Outside says that the operator causes this fault, on real hosts. The
	// testbed then only judges by it; the simulator applies it as usual.
	Outside bool `toml:"outside"`

	// At is when the fault begins. For is how long it lasts; 0 means to the end.
	At  Duration `toml:"at"`
	For Duration `toml:"for"`
	// Over staggers the picked nodes' beginnings evenly over this time.
	Over Duration `toml:"over"`
	// Repeat is how many times the fault strikes the same nodes, Every apart.
	Repeat int      `toml:"repeat"`
	Every  Duration `toml:"every"`

	Disk    Disk     `toml:"disk"`     // Kill; the default is good
	Step    Duration `toml:"step"`     // ClockStep; may be negative
	CPU     float64  `toml:"cpu"`      // Starve
	OneWay  bool     `toml:"one_way"`  // Split: the picked still hear the others
	Loss    float64  `toml:"loss"`     // Loss
	Delay   Duration `toml:"delay"`    // Slow
	Hidden  float64  `toml:"hidden"`   // Hide
	More    float64  `toml:"more"`     // Hide: what each later strike adds to Hidden
	Floor   float64  `toml:"floor"`    // Floor, Publish: as Node.Floor
	NewKeys bool     `toml:"new_keys"` // Publish: the file names other publishers
}

// Unit returns Pick, or its default.
func (f Fault) Unit() Unit {
	switch {
	case f.Pick != "":
		return f.Pick
	case f.Kind == Split:
		return Prefixes
	}
	return Nodes
}

// Times returns how often the fault strikes.
func (f Fault) Times() int { return max(1, f.Repeat) }

// end is when the last strike ends, or begins if it never ends.
func (f Fault) end() time.Duration {
	if f.Kind == Hide && f.For.Duration > 0 {
		return f.At.Duration + f.For.Duration // its strikes end together
	}
	return f.At.Duration + f.Over.Duration + time.Duration(f.Times()-1)*f.Every.Duration + f.For.Duration
}

func (f Fault) validate(run time.Duration) error {
	if err := errors.Join(
		oneOf("kind", f.Kind, Kill, Pause, ClockStep, Move, Join, Starve, Split, Isolate, Loss, Slow, Hide, Floor, Publish),
		oneOf("pick", f.Unit(), Nodes, Prefixes, Seeds),
		within("share", f.Share, 0, 1),
		within("count", f.Count, 0, MaxNodes),
		within("at", f.At.Duration, time.Millisecond, run-time.Millisecond),
		within("for", f.For.Duration, 0, MaxDuration),
		within("over", f.Over.Duration, 0, MaxDuration),
		within("repeat", f.Repeat, 0, 1000),
		within("every", f.Every.Duration, 0, MaxDuration),
		within("step", f.Step.Duration, -365*MaxDuration, 365*MaxDuration),
		within("cpu", f.CPU, 0, 1),
		within("loss", f.Loss, 0, 1),
		within("hidden", f.Hidden, 0, 1),
		within("more", f.More, 0, 1),
		within("floor", f.Floor, 0, maxFloor),
		within("delay", f.Delay.Duration, 0, 10*time.Second),
	); err != nil {
		return err
	}
	if f.Disk != "" {
		if err := oneOf("disk", f.Disk, GoodDisk, OldDisk, DamagedDisk, FullDisk, EmptyDisk); err != nil {
			return err
		}
	}
	if err := f.validateKeys(); err != nil {
		return err
	}
	lasts := slices.Contains(lasting, f.Kind)
	switch {
	case f.Share > 0 && f.Count > 0:
		return errors.New("give share or count, not both")
	case len(f.Hosts) > 0 && (f.Share > 0 || f.Count > 0 || f.Pick != "" || f.SpareSeeds):
		return errors.New("hosts picks every node on them, so it excludes pick, share, count and spare_seeds")
	case len(f.Hosts) > 0 && slices.Min(f.Hosts) < 0:
		return errors.New("hosts are numbered from 0")
	case f.Outside && len(f.Hosts) == 0:
		return errors.New("outside needs hosts")
	case len(f.Hosts) == 0 && f.Share == 0 && f.Count == 0 && (f.Kind == Join || (f.Kind == Split || f.Kind == Hide) && f.Unit() != Seeds):
		return fmt.Errorf("kind %q needs share or count", f.Kind)
	case f.Kind == Join && f.Unit() == Seeds:
		return errors.New(`joiners are "nodes" or "prefixes"`)
	case f.Kind == Hide && (f.Repeat > 1) != (f.More > 0):
		return errors.New("repeat (2 or more) and more go together")
	case f.SpareSeeds && f.Unit() == Seeds:
		return errors.New(`spare_seeds with pick = "seeds" picks nobody`)
	case f.Disk != "" && f.For.Duration == 0:
		return errors.New("disk needs for, the time until the restart")
	case (f.Repeat > 1) != (f.Every.Duration > 0):
		return errors.New("repeat (2 or more) and every go together")
	case f.Repeat > 1 && lasts && (f.For.Duration == 0 || f.For.Duration >= f.Every.Duration):
		return errors.New("a repeated fault needs a for that is shorter than every")
	}
	return nil
}

// lasting lists the kinds that have a duration.
var lasting = []Kind{Kill, Pause, Starve, Split, Isolate, Loss, Slow}

// validateKeys refuses keys that the kind would ignore, and demands those it needs.
func (f Fault) validateKeys() error {
	picking := append([]Kind{ClockStep, Move, Hide}, lasting...)
	counting := append([]Kind{Join}, picking...)
	for _, key := range []struct {
		name        string
		set, needed bool
		kinds       []Kind
	}{
		{"pick", f.Pick != "", false, counting},
		{"share", f.Share != 0, false, counting},
		{"count", f.Count != 0, false, counting},
		{"spare_seeds", f.SpareSeeds, false, picking},
		{"hosts", len(f.Hosts) > 0, false, picking},
		{"outside", f.Outside, false, lasting},
		{"repeat", f.Repeat > 1, false, picking},
		{"for", f.For.Duration != 0, false, append([]Kind{Join, Hide}, lasting...)},
		{"over", f.Over.Duration != 0, false, []Kind{Kill, Pause, ClockStep, Move, Join, Starve}},
		{"disk", f.Disk != "", false, []Kind{Kill}},
		{"one_way", f.OneWay, false, []Kind{Split}},
		{"step", f.Step.Duration != 0, true, []Kind{ClockStep}},
		{"cpu", f.CPU != 0, true, []Kind{Starve}},
		{"loss", f.Loss != 0, true, []Kind{Loss}},
		{"delay", f.Delay.Duration != 0, true, []Kind{Slow}},
		{"hidden", f.Hidden != 0, true, []Kind{Hide}},
		{"more", f.More != 0, false, []Kind{Hide}},
		{"floor", f.Floor != 0, true, []Kind{Floor, Publish}},
		{"new_keys", f.NewKeys, false, []Kind{Publish}},
	} {
		applies := slices.Contains(key.kinds, f.Kind)
		if key.set && !applies {
			return fmt.Errorf("%s does not apply to kind %q", key.name, f.Kind)
		}
		if !key.set && applies && key.needed {
			return fmt.Errorf("kind %q needs %s", f.Kind, key.name)
		}
	}
	return nil
}
