// Package scenario describes a lab run: the nodes, the attack and the faults.
// It reads scenario files (TOML) and layout files, and holds the built-in
// scenarios. Package plan turns a Scenario into addresses and a timetable.
package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
)

const (
	// SeedsPerNode is how many seeds a node is given.
	SeedsPerNode = 8
	// RoundSize is how many peers a client asks for at a time.
	RoundSize = 20
	// MaxNodes bounds the honest nodes alive at once.
	MaxNodes = 1_000_000
	// MaxIdentities bounds the attackers' identities.
	MaxIdentities = 4_000_000
	// MaxDuration bounds a run, and every time within it.
	MaxDuration = 24 * time.Hour
)

// Scenario is everything that defines a run. It survives encoding/json and
// encoding/gob unchanged, layout included.
type Scenario struct {
	// Name is what Load was given: a built-in name or a path.
	Name string `toml:"-"`
	// Builtin reports whether Name is a built-in scenario.
	Builtin bool `toml:"-"`
	// About says in one line what the scenario tests.
	About string `toml:"about"`
	// Nodes is the number of honest nodes. With a layout, it is the layout's count.
	Nodes int `toml:"nodes"`
	// LayoutFile names a layout file, relative to the scenario file.
	LayoutFile string `toml:"layout"`
	// Layout is the content of LayoutFile; nil if addresses are generated.
	Layout *Layout `toml:"-"`
	// ASMap names the AS map of every node, relative to the scenario file.
	ASMap string `toml:"asmap"`
	// Seed fixes every random choice of the run.
	Seed uint64 `toml:"seed"`
	// Duration is the length of the run.
	Duration Duration `toml:"duration"`
	// StartWithin is the time over which the first nodes start.
	StartWithin Duration `toml:"start_within"`
	// Churn is the share of honest nodes replaced each minute.
	Churn float64 `toml:"churn"`

	Population Population `toml:"population"`
	Node       Node       `toml:"node"`
	Clients    Clients    `toml:"clients"`
	Links      Links      `toml:"links"`
	Attack     Attack     `toml:"attack"`
	Faults     []Fault    `toml:"fault"`
}

// Population is the [population] table: where honest nodes live.
type Population struct {
	// Prefixes overrides the number of honest prefixes; 0 follows the usual skew.
	Prefixes int `toml:"prefixes"`
	// Founders overrides how many nodes are everyone's honest seeds; 0 makes it 1% of them, and at least 8.
	Founders int `toml:"founders"`
	// IPv6 is the share of prefixes that are IPv6.
	IPv6 float64 `toml:"ipv6"`
	// OddPorts is the share of new addresses that get a random port.
	OddPorts float64 `toml:"odd_ports"`
	// Crowd is how many of the nodes share one prefix.
	Crowd int `toml:"crowd"`
	// Neighbours is how many of the nodes each have a /24 in a hostile /16
	// whose other /24s are full of fakes.
	Neighbours int `toml:"neighbours"`
	// Forwarded is the share of nodes behind a forwarded port. They are
	// reachable, but must learn their outside address.
	Forwarded float64 `toml:"forwarded"`
	// Cone is the share of nodes behind a port-restricted cone NAT.
	Cone float64 `toml:"cone"`
	// Symmetric is the share of nodes behind a port-rewriting NAT.
	Symmetric float64 `toml:"symmetric"`
	// NATTimeout is how long a NAT keeps an idle mapping.
	NATTimeout Duration `toml:"nat_timeout"`
}

// Node is the [node] table: the settings of every honest node.
type Node struct {
	// DrawsPerSecond is the rate of reseeding; 0 keeps the product's default.
	DrawsPerSecond int `toml:"draws_per_second"`
	// Floor is min-prefixes, as a share of the right value: four fifths of the
	// live prefixes that are planned for the start.
	Floor float64 `toml:"floor"`
	// MinReach is for tests of the simulator; 0 keeps the product's default.
	MinReach float64 `toml:"-"`
}

// MostRounds a second is the pace of the fastest stream.
const MostRounds = 100

// Clients is the [clients] table: the demand on each node.
type Clients struct {
	// RoundsPerSecond is how often a client asks for RoundSize peers.
	RoundsPerSecond int `toml:"rounds_per_second"`
	// Greedy is the share of clients that ask ten times as often.
	Greedy float64 `toml:"greedy"`
	// NeverRead is the share of nodes with a second client, which opens a
	// stream and never reads it.
	NeverRead float64 `toml:"never_read"`
	// VoteEvery, if set, has the testbed's clients poll their rounds, and decide a new
	// question by Snowball so often. The simulator does not poll.
	VoteEvery Duration `toml:"vote_every"`
	// None is the share of nodes that have no application, in a network that votes.
	None float64 `toml:"none"`
}

// Links is the [links] table: the network's quality outside faults.
type Links struct {
	// Loss is the share of packets lost between honest nodes.
	Loss float64 `toml:"loss"`
	// Poor is the share of nodes on links with round trips of up to a second.
	Poor float64 `toml:"poor"`
	// PoorLoss is the share of packets lost to and from those nodes.
	PoorLoss float64 `toml:"poor_loss"`
	// Far is the share of the other nodes that are at least FarTrip, there and back, from everyone.
	Far     float64  `toml:"far"`
	FarTrip Duration `toml:"far_trip"`
}

// Default returns the settings that a scenario file starts from.
func Default() *Scenario {
	return &Scenario{
		Nodes:       1000,
		Seed:        1,
		Duration:    Duration{7 * time.Minute},
		StartWithin: Duration{30 * time.Second},
		Churn:       0.03,
		Population:  Population{NATTimeout: Duration{30 * time.Second}},
		Node:        Node{Floor: 1},
		Clients:     Clients{RoundsPerSecond: 4},
		Links:       Links{Loss: 0.01, Poor: 0.02, PoorLoss: 0.10, FarTrip: Duration{700 * time.Millisecond}},
		Attack:      defaultAttack(),
	}
}

// Validate reports every setting that is out of range or contradicts another.
func (s *Scenario) Validate() error {
	errs := []error{
		within("nodes", s.Nodes, 1, MaxNodes),
		within("duration", s.Duration.Duration, time.Second, MaxDuration),
		within("start_within", s.StartWithin.Duration, 0, MaxDuration),
		within("churn", s.Churn, 0, 1),
		within("node.draws_per_second", cmp.Or(s.Node.DrawsPerSecond, core.DefaultDraws), core.MinDraws, core.MaxDraws),
		within("node.floor", s.Node.Floor, minFloor, maxFloor),
		within("clients.rounds_per_second", s.Clients.RoundsPerSecond, 1, MostRounds),
		within("clients.greedy", s.Clients.Greedy, 0, 1),
		within("clients.never_read", s.Clients.NeverRead, 0, 1),
		within("clients.none", s.Clients.None, 0, 1),
		within("clients.vote_every", cmp.Or(s.Clients.VoteEvery.Duration, time.Second), time.Second, MaxDuration),
		within("links.loss", s.Links.Loss, 0, 1),
		within("links.poor", s.Links.Poor, 0, 1),
		within("links.poor_loss", s.Links.PoorLoss, 0, 1),
		within("links.far", s.Links.Far, 0, 1),
		within("links.far_trip", s.Links.FarTrip.Duration, 0, 10*time.Second),
		s.Population.validate(s.Nodes),
		s.Attack.validate(),
	}
	if n := s.Attack.IdentitiesPerNode * float64(s.Nodes); n > MaxIdentities {
		errs = append(errs, fmt.Errorf("attack.identities_per_node gives %.0f identities; the limit is %d", n, MaxIdentities))
	}
	if p := s.Population; s.Layout != nil && (p.Prefixes > 0 || p.IPv6 > 0 || p.Crowd > 0 || p.Neighbours > 0) {
		errs = append(errs, errors.New("a layout fixes the addresses, so population.prefixes, ipv6, crowd and neighbours cannot be set with it"))
	}
	if s.ASMap != "" && slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Kind == Floor || f.Kind == Publish }) {
		errs = append(errs, errors.New(`under an AS map a new floor changes the cap on an AS, which the judge cannot follow; drop asmap or the "floor" fault`))
	}
	has := func(kind Kind) bool {
		return slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.Kind == kind })
	}
	if has(Floor) && has(Publish) {
		errs = append(errs, errors.New(`the faults "floor" and "publish" exclude each other`))
	}
	if s.Attack.PollFlood > 0 && s.Clients.VoteEvery.Duration == 0 {
		errs = append(errs, errors.New("attack.poll_flood needs nodes that poll: set clients.vote_every"))
	}
	if s.Clients.None > 0 && s.Clients.VoteEvery.Duration == 0 {
		errs = append(errs, errors.New("clients.none needs a network that votes: set clients.vote_every"))
	}
	if len(s.Faults) > MaxFaults {
		errs = append(errs, fmt.Errorf("%d faults; the limit is %d (use repeat and every)", len(s.Faults), MaxFaults))
	}
	for i, f := range s.Faults {
		if err := f.validate(s.Duration.Duration); err != nil {
			errs = append(errs, fmt.Errorf("fault %d: %w", i+1, err))
		}
	}
	return errors.Join(errs...)
}

func (p *Population) validate(nodes int) error {
	if nodes < 1 {
		return nil // the limits below would only repeat that error
	}
	if err := errors.Join(
		within("population.crowd", p.Crowd, 0, min(nodes-1, maxCrowd)),
		within("population.neighbours", p.Neighbours, 0, min(nodes-1, maxNeighbours)),
		within("population.ipv6", p.IPv6, 0, 1),
		within("population.odd_ports", p.OddPorts, 0, 1),
		within("population.forwarded", p.Forwarded, 0, 1),
		within("population.cone", p.Cone, 0, 1),
		within("population.symmetric", p.Symmetric, 0, 1),
		within("population.nat_timeout", p.NATTimeout.Duration, time.Second, MaxDuration),
	); err != nil {
		return err
	}
	return errors.Join(
		within("population.crowd + neighbours", p.Crowd+p.Neighbours, 0, nodes-1),
		within("population.founders", p.Founders, 0, nodes),
		within("population.prefixes", p.Prefixes, 0, max(0, nodes-p.Crowd-p.Neighbours)),
		within("population.forwarded + cone + symmetric", float32(p.Forwarded+p.Cone+p.Symmetric), 0, 1),
	)
}

const (
	minFloor, maxFloor = 0.001, 10

	maxCrowd      = 30_000 // leaves a /16 room for replacements
	maxNeighbours = 128    // leaves half of the /24s to the fakes
)
