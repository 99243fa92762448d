package testbed

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"os/signal"
	"runtime"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/host/clock"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/machine"
	"github.com/tessellate/peersample/lab/network"
)

// ChildCommand is the hidden subcommand under which the running executable must
// call [Child]. The testbed starts its nodes and attackers that way.
const ChildCommand = "testbed-child"

const networkName = "peersample-lab"

// The files that a child inherits, in the order of host.shared.
const (
	stateDirFile = iota
	tapsFile
	routesFile
	scenarioFile
	sharedFiles
)

const firstSharedFD = 3

func inherited(file int) *os.File {
	return os.NewFile(uintptr(firstSharedFD+file), "inherited file "+strconv.Itoa(file))
}

// socketIn names a Unix socket in an open directory. The name is short however
// deep the directory lies, and such a name may have only 107 bytes.
func socketIn(dirFD uintptr, name string) string {
	return fmt.Sprintf("unix:/proc/self/fd/%d/%s", dirFD, name)
}

// childSpec is all that a child is told. One of the two roles is set.
type childSpec struct {
	// Mark tells the datagrams of this run from others.
	Mark uint32 `json:",omitzero"`
	Host int    `json:",omitzero"`
	// Nodes is how many the host runs at once, at most.
	Nodes int `json:",omitzero"`
	// Zero is the run's start on this machine's boot clock.
	Zero     time.Duration `json:",omitzero"`
	Node     *nodeSpec     `json:",omitzero"`
	Attacker *attackerSpec `json:",omitzero"`
}

// clock returns the time since the run's start.
func (s *childSpec) clock() time.Duration { return clock.Now() - s.Zero }

func (s *childSpec) header() header { return header{mark: s.Mark, host: uint16(s.Host)} }

// nodeSpec puts a daemon on the emulated network.
type nodeSpec struct {
	machine.Daemon
	// Socket is its real socket, and Attackers that of the process that floods it.
	Socket, Attackers netip.AddrPort
	// Gather has the uplink take its letters to other hosts.
	Gather bool
	// Called says that its client asks for each round when that is due.
	Called     bool
	PlainFlood bool
	Port       int
	Routes     routeSizes
	Model      network.Model
	// Stations are its address now, and those that it will be moved to.
	Stations   []station
	NAT        network.NATKind
	NATTimeout time.Duration
	FullDisk   bool
}

// station is a node of the plan.
type station struct {
	Node       uint32
	Addr       prefix.Host
	Link       network.Link
	TakenPorts []uint16 `json:",omitzero"`
}

// knowsAddress is false for a node that must learn its outside address.
func (s *nodeSpec) knowsAddress() bool { return s.NAT == network.Open && len(s.Stations) == 1 }

// Child plays the role that a host gave this process, until it is
// killed. The argument is the one that follows ChildCommand.
func Child(argument string) error {
	// Ctrl-C reaches the whole process group, and the parent handles it.
	signal.Ignore(os.Interrupt)
	var spec childSpec
	switch err := json.Unmarshal([]byte(argument), &spec); {
	case err != nil:
		return fmt.Errorf("%s is for the testbed's own use: %w", ChildCommand, err)
	case spec.Node != nil:
		return runNode(&spec)
	case spec.Attacker != nil:
		return runAttacker(&spec)
	}
	return fmt.Errorf("%s is for the testbed's own use", ChildCommand)
}

func runNode(spec *childSpec) error {
	node := spec.Node
	if err := spec.standBack(node.nice(1 + spec.Nodes/runtime.NumCPU())); err != nil {
		return err
	}
	routes, err := openRoutes(inherited(routesFile), node.Routes)
	if err != nil {
		return err
	}
	taps, err := mapMemory[tap](inherited(tapsFile), node.Port, 1)
	if err != nil {
		return err
	}
	carrier, err := listen(node.Socket, spec.header(), maxDatagram)
	if err != nil {
		return err
	}
	if node.FullDisk {
		// With a size limit of zero, every write to a file fails.
		if err := unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{}); err != nil {
			return err
		}
	}
	config := peersample.Config{Transport: newConn(node, spec.clock, carrier, routes, &taps[0]), WallClock: taps[0].wallClock}
	if node.knowsAddress() {
		config.Advertise = node.Stations[0].Addr.String()
	}
	return node.Run(config)
}
