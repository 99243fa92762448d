// Package core is one node's state machine. It reads no clock, does no I/O and
// draws all its randomness from the entropy that it is given, so the daemon and
// the simulator run the same code. A Core is not safe for concurrent use.
package core

import (
	"errors"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/learn"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/presence"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/spread"
	"github.com/tessellate/peersample/internal/node/protocol/view"
)

// Instant is a time on a monotonic clock that keeps running during suspend.
type Instant = time.Duration

const (
	// Step is the time between calls of Advance, unless Pause allows more.
	// Peers are verified seconds before they are needed, so packets can wait
	// this long, and one wake-up serves them all.
	Step = 250 * time.Millisecond
	// MinPeers is the fewest verified prefixes with which a node serves.
	MinPeers = 8
	// MaxCount is the largest round.
	MaxCount = 1000
	// MaxSeeds bounds the seed list.
	MaxSeeds = learn.MaxSeeds
	// MaxAge is the age past which a peer is not returned.
	MaxAge = view.MaxAge
	// Validity is how long after its challenge a returned peer may be used.
	Validity = 30 * time.Second
	// MaxAhead is how long before its use a round may be dealt.
	MaxAhead = 3 * time.Second
	// Lasts is how long the peers of a round stay valid, unless its Request needs less. It is MaxAhead and time for a late reader.
	Lasts = Validity - MaxAge

	// DefaultDraws and the bounds of Config.DrawsPerSecond.
	DefaultDraws = 20
	MinDraws     = 5
	MaxDraws     = 80
	// The least rate of draws is from DefaultDraws to FastestDraws a second, whatever it is set to. With fewer,
	// luck could break the bound on attackers. More cost the network, so only demand brings them about.
	FastestDraws = 40
	// DefaultMinReach is a backstop for a floor that the network has outgrown. Under this share
	// of its usual prefixes, a 10% attacker could get over 15% of an unlucky node's samples.
	DefaultMinReach = FloorShare
)

// Config describes a node. The caller has validated it.
type Config struct {
	Network string
	Scheme  sign.Scheme
	Signer  sign.Signer
	// KeySeed is that of the Signer. It seals votes and Answers. Without it every Answer is signed, and polls must not be used.
	KeySeed [32]byte
	// Entropy seeds every secret. It must be fresh at each start, and never stored.
	Entropy [32]byte
	Rules   prefix.Rules
	// Families are the address families that the node can send to; zero means both.
	Families prefix.Family
	// Port is the one that the node listens on, or zero if it is not known.
	Port uint16
	// Knock, if set, pings a host once from another port, to help it test its NAT. It must not block, and calls NoteKnock later.
	Knock func(prefix.Host)
	// OnePort says that the node can never knock. Among such peers a home is announced untested.
	OnePort bool
	// Advertise is the node's outside address. If zero, it is learned.
	Advertise   prefix.Host
	ServicePort uint16
	ServiceKey  []byte
	// MinPrefixes is the floor: the fewest live prefixes with which the usual draws are fair.
	MinPrefixes int
	// WallClock is the date now.
	WallClock time.Time
	// Observer, if set, is told what the node finds.
	Observer Observer
	// Paused, if set, is told that the machine has been frozen, or may have been. Every peer dealt so far may then be stale.
	Paused func()
	// MinReach is the least share of its usual prefixes with which the node
	// serves; zero means DefaultMinReach.
	MinReach float64
	// DrawsPerSecond is the fewest seats that are drawn each second; it is kept from DefaultDraws to FastestDraws.
	DrawsPerSecond int
	// Seeds are the first contacts. SetSeeds replaces them.
	Seeds []prefix.Host
	// Files is how the node follows its network's signed file.
	Files spread.Config
	// Saved is the memory of an earlier run, and Downtime how long ago it was saved.
	Saved    Snapshot
	Downtime time.Duration
}

// Snapshot is what a node keeps between runs. It holds no secret and no proof:
// every host in it is verified again before it is returned.
type Snapshot struct {
	// Hosts holds the remembered hosts. They are only ways back into the network.
	Hosts []prefix.Host
	// Usual holds the sizes that the node has seen.
	Usual reach.Usual
	// Met is the highest floor that the node is known to have met.
	Met uint32
}

// Outbox takes the packets that the core sends.
type Outbox = exchange.Outbox

// Peer is a verified peer.
type Peer = view.Peer

// Request asks for a round.
type Request struct {
	// Count is from 1 to MaxCount.
	Count int
	// AllowPartial accepts samples from a node that is cut off.
	AllowPartial bool
	// MinDistinct refuses a round with fewer distinct prefixes.
	MinDistinct int
	// Pace is the samples a second that the caller says it takes. Zero stands for four rounds of 20, which always do.
	Pace int
	// Needed is how long the peers must stay valid. Zero stands for Lasts, which is the most.
	Needed time.Duration
	// Client is the stated user, whose rounds are independent of each other whatever others ask.
	// A caller without one gets only seats that nobody has been dealt, which takes more draws.
	Client *Client
}

// Client is one stated user: the seats that it has been dealt, and how fast it asks. The zero
// value is ready for use with one Core. It must not be copied, and needs no closing.
type Client = view.Client

// Floors are what a network says of its size.
type Floors = reach.Floors

// Observer hears what a node finds. It must not call back into the core.
type Observer interface {
	// Drawn reports the verified winner of a draw among so many remembered prefixes, whether or not
	// the node serves. Draws are uniform over those, and samples are dealt evenly from the winners.
	// Capped says that the winner's AS is over its cap, and so counts for fewer prefixes than it has.
	Drawn(began Instant, host prefix.Host, population float64, capped bool)
	// Missed reports a draw of this host's prefix that nobody answered. That takes seconds to know.
	Missed(began Instant, host prefix.Host)
	// Appeared reports a prefix that has entered the memory of a node that had
	// caught up. It may be hearsay, until a host there is drawn.
	Appeared(now Instant, host prefix.Host)
}

// Round is the answer to a Request.
type Round struct {
	// Peers point into the core, and are good until the next call of any method.
	Peers []*Peer
	// Distinct is the number of prefixes in Peers.
	Distinct int
	// TooSoon is how many of those the caller may have met in its last 19 rounds other than
	// by chance, because the draws have yet to follow a jump in demand, or are at their cap.
	TooSoon int
	// Reach is the share of its usual live prefixes that the node reaches.
	Reach float64
	// Partial marks samples from a node that is cut off.
	Partial bool
}

// The reasons for refusing. Sample returns a *Refusal that wraps one of them.
var (
	ErrTooFewPeers = errors.New("too_few_peers")
	ErrCatchingUp  = errors.New("catching_up")
	ErrCutOff      = errors.New("cut_off")
)

// SeedStatus is one seed's result.
type SeedStatus = learn.SeedStatus

// Status describes a node for its operator.
type Status struct {
	// Refusal is nil while the node serves. Since is when that last changed.
	Refusal *Refusal
	Since   Instant
	// Relearned is when the dead may last have hidden live prefixes from its draws, or zero.
	Relearned Instant
	// Offered is false while the node is set to "not serving".
	Offered  bool
	Standing presence.Standing
	// Verified counts the prefixes in the view, and Remembered those in memory.
	Verified, Remembered int
	// DrawsPerSecond is how many seats the node draws for its present demand.
	DrawsPerSecond int
	// Pressed says that it has found fewer prefixes than it requires, and serves on by drawing more.
	Pressed bool
	// Choked says that more draws have lately filled its router or link, so that it keeps to its floor for now.
	Choked bool
	// These count prefixes that answer. Largest is the largest usual size, even if that is set aside.
	Live, Usual, Largest, Required int
	// Stated is the size that over a third of its peers state, or zero.
	Stated int
	Reach  float64
	// Floor is the floor in force, and Families are those in which peers reply.
	Floor    int
	Families prefix.Family
	Seeds    []SeedStatus
	// Observed is where peers see the node's packets come from.
	Observed prefix.Host
	// Address is the node's outside address, or zero if it is unknown.
	Address prefix.Host
	// PortRewritten says that peers do not see the node's packets come from
	// one address of its own, as behind a symmetric NAT.
	PortRewritten bool
	// Probation says whether peers have confirmed Address.
	Probation presence.Outcome
	presence.Callers
	// Strained says that the socket has overflowed lately.
	Strained bool
	Counters Counters
	// Disowned counts the inadmissible packets that were challenges for another address.
	Disowned uint64
}

// Counters count events since the start.
type Counters = exchange.Counters
