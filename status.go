package peersample

import (
	"encoding/json"
	"net/netip"
	"strconv"
	"time"

	"github.com/tessellate/peersample/internal/node/host/loud"
	"github.com/tessellate/peersample/internal/node/host/seeds"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/poll"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/presence"
	"github.com/tessellate/peersample/internal/node/report/advice"
)

// Status describes a node for its operator. Its JSON has the names of `peersample status --json`.
type Status struct {
	ID      ID     `json:"id"`
	Network string `json:"network"`
	// Listen is the bound address.
	Listen netip.AddrPort `json:"listen"`
	Uptime time.Duration  `json:"-"`

	// Serving says whether Sample succeeds. If not, Refusal says why. Under
	// its floor, a node that serves still refuses slow callers: see Refusal.Pace.
	Serving bool     `json:"serving"`
	Refusal *Refusal `json:"refusal,omitzero"`
	// For is how long the node has been serving, or refusing.
	For time.Duration `json:"-"`
	// Advice is what to do next: a sentence, and one more for each of Warnings.
	Advice string `json:"advice"`

	// VerifiedPrefixes are ready to be returned now. RememberedPrefixes are all
	// that the node has heard of and keeps.
	VerifiedPrefixes   int `json:"verifiedPrefixes"`
	RememberedPrefixes int `json:"rememberedPrefixes"`
	// DrawsPerSecond is how many peers the node draws, which follows what its callers ask.
	DrawsPerSecond int `json:"drawsPerSecond"`
	// LivePrefixes is an estimate of those that answer. The node draws more, and then refuses,
	// as it falls under RequiredPrefixes, which follows UsualPrefixes and MinPrefixes.
	LivePrefixes     int `json:"livePrefixes"`
	UsualPrefixes    int `json:"usualPrefixes"`
	RequiredPrefixes int `json:"requiredPrefixes"`
	// LargestPrefixes is the largest usual size that the node has kept, whatever the publishers have said since.
	LargestPrefixes int `json:"largestPrefixes"`
	// Reach is as in a Round.
	Reach float64 `json:"reach"`
	// Floor is the floor in force.
	Floor int `json:"floor"`
	// NetworkFile says which of the network's files is in force, and where it came from.
	NetworkFile NetworkFileStatus `json:"networkFile"`
	// Families are the address families in which peers reply.
	Families Families `json:"families"`
	// Warnings are what the network's operators should know.
	Warnings Warnings `json:"warnings"`
	// Signals has the figures behind the warnings that come from the census.
	Signals Signals `json:"signals"`
	// Seeds has an entry for each address that is being tried, and for each name without one.
	Seeds []SeedStatus `json:"seeds,omitzero"`

	// Offered is what SetServing sets: whether others may return this node.
	Offered bool `json:"offered"`
	// Polling says how the node takes part in votes.
	Polling PollStatus `json:"polling"`
	// ServicePort and ServiceKey are what the node tells its peers.
	ServicePort uint16     `json:"servicePort"`
	ServiceKey  ServiceKey `json:"serviceKey"`
	// Address is where others see the node. It is invalid until it is known.
	Address netip.AddrPort `json:"address"`
	// Observed is where the latest peers saw the node's packets come from, if valid.
	Observed netip.AddrPort `json:"observedAddress"`
	// Unconfirmed says that the calls with which peers test that address have lately stayed away, so its
	// port should be checked. No field says whether the port is open, since a caller can lie.
	Unconfirmed bool `json:"unconfirmed"`
	// PortRewritten says that peers see the node's packets come from another address or port than its own.
	PortRewritten bool `json:"portRewritten"`
	// Seated says whether a peer has ever verified this node in order to return
	// it, and LastSeated how long ago one last did.
	Seated     bool          `json:"-"`
	LastSeated time.Duration `json:"-"`
	// SeatingPrefixes counts those from which a peer has done so in the last 2 minutes, up to 100.
	SeatingPrefixes int `json:"seatingPrefixes"`
	// HadStranger says whether a call has been seen from an IP address that the node had no record of,
	// and LastStranger how long ago the last was. It keeps that record for 5 to 10 minutes.
	HadStranger  bool          `json:"-"`
	LastStranger time.Duration `json:"-"`

	// LastStep is how long ago the node's loop last ran. It runs once a
	// second at least, so a watchdog can take several seconds for a hang.
	LastStep time.Duration `json:"-"`
	// Overflowing says that the socket has been found full in the last 30 seconds.
	Overflowing bool `json:"overflowing"`
	// Loudest has up to 8 senders of over 50 packets a second in the last 10 to 20 seconds, the loudest first. Only packets that prove their
	// address count, so a forger can put nobody there. UnprovenPerSecond counts the others but replies: junk, first calls and forgeries.
	Loudest           []Sender `json:"loudest,omitzero"`
	UnprovenPerSecond int      `json:"unprovenPerSecond"`
	// DiskError is why the memory was last not saved, or empty.
	DiskError string   `json:"diskError"`
	Counters  Counters `json:"counters"`
	// PollDurations says how long the node's polls have taken.
	PollDurations PollDurations `json:"-"`
}

// PollStatus says how a node takes part in votes.
type PollStatus struct {
	// Answering says that an application answers polls: it has set a reply, or takes queries.
	Answering bool `json:"answering"`
	// NetworkVotes is Config.Votes.
	NetworkVotes bool `json:"networkVotes"`
	// Standby says that the node is on standby: as it was set, or since it is not answering in a network that votes.
	Standby bool `json:"standby"`
	// StandbyShare is the share of the node's latest draws that were on standby.
	StandbyShare float64 `json:"standbyShare"`
	// WithdrawnPrefixes have lately replied that they are not serving. They do not count for the floor.
	WithdrawnPrefixes int `json:"withdrawnPrefixes"`
	// Bottleneck is what has lately made the node shed queries or refuse polls, or empty.
	Bottleneck Bottleneck `json:"bottleneck"`
}

// Bottleneck is what keeps a node from answering every query, or from making every poll.
type Bottleneck = poll.Bottleneck

// The bottlenecks.
const (
	// BottleneckUplink: the node holds replies back, since its link does not carry them all.
	BottleneckUplink = poll.Uplink
	// BottleneckApplication: the application answers fewer queries than come.
	BottleneckApplication = poll.Application
	// BottleneckCPU: the node is short of CPU, and refuses polls with ErrOverloaded or drops queries.
	BottleneckCPU = poll.CPU
	// BottleneckPeers: many of its peers are, so it refuses polls with ErrOverloaded.
	BottleneckPeers = poll.Peers
	// BottleneckFlood: callers ask more than their quotas allow.
	BottleneckFlood = poll.Flood
	// BottleneckOpenPolls: the node's own polls are refused with ErrTooManyPolls.
	BottleneckOpenPolls = poll.OpenPolls
)

// Sender is a Source of packets, which is an address or a range of them, and how many it sends PerSecond.
type Sender = loud.Sender

// Families is a set of address families.
type Families struct{ IPv4, IPv6 bool }

// Warnings are signs that the promises are at risk, though the node may serve.
type Warnings struct {
	// FloorTooLow: the floor is under 70% of the live prefixes.
	FloorTooLow bool `json:"floorTooLow"`
	// FloorTooHigh: the floor is over 90% of the live prefixes, so a halt is near or has come.
	FloorTooHigh bool `json:"floorTooHigh"`
	// Flood: far more gossip arrives than an honest network sends.
	Flood bool `json:"flood"`
	// SuddenGrowth: many new prefixes have appeared at once.
	SuddenGrowth bool `json:"suddenGrowth"`
	// LargeHolder: one AS or address block gets over 5% of the samples.
	LargeHolder bool `json:"largeHolder"`
	// FileApart: most peers have another network file, which this node refuses, or they refuse its own.
	FileApart bool `json:"fileApart"`
	// ConfirmationLapsed: the publishers last confirmed the floor over two days ago, so the usual size no longer falls.
	ConfirmationLapsed bool `json:"confirmationLapsed"`
}

// SeedStatus is the result of one address of a seed.
type SeedStatus struct {
	// Seed is the entry of Config.Seeds.
	Seed string `json:"name"`
	// Addr is invalid if the seed is a name that has not been resolved.
	Addr  netip.AddrPort `json:"address"`
	State SeedState      `json:"state"`
	// Error is why the name's last look-up failed, or empty.
	Error string `json:"error"`
}

// SeedState is how far a seed has brought the node.
type SeedState string

// The states of a seed.
const (
	// SeedResolving: its name is being looked up for the first time.
	SeedResolving SeedState = "resolving"
	// SeedUnresolved: its name cannot be looked up.
	SeedUnresolved SeedState = "unresolved"
	// SeedSilent: it does not answer.
	SeedSilent SeedState = "silent"
	// SeedCrawling: the peers that it names are being checked.
	SeedCrawling SeedState = "crawling"
	// SeedCatchingUp: it does not serve yet itself.
	SeedCatchingUp SeedState = "catching_up"
	// SeedDone: what it leads to is known.
	SeedDone SeedState = "done"
	// SeedUnreliable: too many of the new peers that it leads to do not answer. One may be enough.
	SeedUnreliable SeedState = "unreliable"
	// SeedNotAdmitted: its address is private, reserved, or of a family that the
	// node lacks.
	SeedNotAdmitted SeedState = "not_admitted"
	// SeedSelf: it is this node.
	SeedSelf SeedState = "self"
)

// Counters count events since Start. Their tags name and explain them in the status and the metrics.
type Counters struct {
	ProtocolCounters
	Wakeups         uint64 `json:"wakeups" help:"Steps of the node's loop."`
	TransportErrors uint64 `json:"transport_errors" help:"Failed reads, packets that could not be sent, and queues that could not be opened."`
	SaveFailures    uint64 `json:"save_failures" help:"Times that the memory could not be written."`
	UnnamedSamples  uint64 `json:"samples_unnamed" help:"Peers returned to calls without a name. Each takes a draw of its own."`
	// Polling counts polls and their packets, which the other counters leave out.
	Polling PollCounters `json:"-"`
}

// ProtocolCounters count packets (Received, Sent, ReceivedBytes, SentBytes),
// drops by cause (Malformed, OtherNetwork, Inadmissible, Unrequested, BadCookie,
// Shed), gossip received (Pushes, Pulls), how requests ended (PingsAnswered,
// PullsAnswered, PullsLost), signs of trouble (PrivateAddresses, PrivateCallers,
// BadSignatures, DuplicateKey, Overflows, RejectedReplies, RefusedFiles) and work
// (Challenges, Seatings, Signatures, Samples, TooSoon, Refusals).
type ProtocolCounters = core.Counters

// holderEvery is how often a Status looks for the largest holder anew.
const holderEvery = 30 * time.Second

// Status reports on the node. It is cheap enough to call every second.
func (n *Node) Status() Status {
	var c *advice.Facts
	var file NetworkFileStatus
	var lastStep core.Instant
	var polling PollCounters
	var durations PollDurations
	var unnamed uint64
	var service Peer
	var loudest []Sender
	var unproven int
	n.driver.Do(func(machine *core.Core, now core.Instant) {
		c, file, lastStep = n.facts(machine, now, holderEvery), n.fileStatus(), n.driver.LastStep()
		polling, _ = n.driver.PollStatus()
		durations, unnamed = n.driver.PollDurations(), n.driver.UnnamedSamples()
		loudest, unproven = n.driver.Loud.Loudest(now)
		service.ServicePort, service.ServiceKey = n.address.ServicePort, n.serviceKey
	})
	verdict, standing := c.JudgeFloor(), c.Standing
	s := Status{
		ID:                 n.ID(),
		Network:            c.Network,
		Listen:             n.driver.LocalAddr(),
		Uptime:             c.Now - c.Started,
		Serving:            c.Refusal == nil && !c.Closed,
		Refusal:            c.Refusal,
		For:                c.Now - c.Since,
		Advice:             c.Advice(),
		VerifiedPrefixes:   c.Verified,
		RememberedPrefixes: c.Remembered,
		DrawsPerSecond:     c.DrawsPerSecond,
		LivePrefixes:       c.Live,
		UsualPrefixes:      c.Usual,
		LargestPrefixes:    c.Largest,
		RequiredPrefixes:   c.Required,
		Reach:              c.Reach,
		NetworkFile:        file,
		Floor:              c.Floor,
		Families:           Families{IPv4: c.Families&prefix.IPv4 != 0, IPv6: c.Families&prefix.IPv6 != 0},
		Warnings:           Warnings{verdict.TooLow, verdict.TooHigh, c.Signals.Flood, c.Signals.SuddenGrowth, c.Signals.LargeHolder, c.FileApart, c.Lapsed},
		Signals:            c.Signals,
		Offered:            c.Offered,
		Polling:            PollStatus{standing.Answering, standing.NetworkVotes, standing.Standby, standing.StandbyShare, standing.Withdrawn, c.Bottleneck},
		ServicePort:        service.ServicePort,
		ServiceKey:         service.ServiceKey,
		Address:            c.Address.AddrPort(),
		Observed:           c.Observed.AddrPort(),
		Unconfirmed:        c.Probation == presence.Unconfirmed,
		PortRewritten:      c.PortRewritten,
		Seated:             c.Seated,
		SeatingPrefixes:    c.Seating,
		HadStranger:        c.HadStranger,
		LastStep:           c.Now - lastStep,
		Overflowing:        c.Strained,
		Loudest:            loudest,
		UnprovenPerSecond:  unproven,
		DiskError:          c.DiskError,
		Counters:           Counters{c.Counters, n.driver.Wakeups.Load(), n.driver.TransportErrors.Load(), n.disk.Failures.Load(), unnamed, polling},
		PollDurations:      durations,
	}
	if c.Seated {
		s.LastSeated = c.Now - c.LastSeated
	}
	if c.HadStranger {
		s.LastStranger = c.Now - c.LastStranger
	}
	for _, result := range c.SeedResults {
		s.Seeds = append(s.Seeds, seedStatus(result))
	}
	return s
}

// facts gathers what the status and the log rest on.
func (n *Node) facts(c *core.Core, now core.Instant, holderEvery time.Duration) *advice.Facts {
	status := c.Status(now)
	polling, bottleneck := n.driver.PollStatus()
	return &advice.Facts{
		Status: status, Now: now, Started: n.started, Closed: n.driver.Closed(),
		Network: n.config.Network, Port: n.driver.LocalAddr().Port(), Rules: new(n.policy.Rules),
		Proposals: n.address.Proposals, SeedResults: n.seeds.Results(status.Seeds), Signals: n.census.Signals(now, status.Live, holderEvery),
		DiskError: n.disk.LastError(), Earlier: n.history.Earlier, FileApart: c.FileApart(), Bottleneck: bottleneck, Polling: polling,
		TransportErrors: n.driver.TransportErrors.Load(),
		PingsOverdue:    n.driver.PingsOverdue(),
		Lapsed:          c.Lapsed() && n.policy.Published > 0 && !n.config.IgnorePublishers,
		Lacks:           n.policy.Lacks, BehindNAT: c.BehindNAT(),
	}
}

func seedStatus(r seeds.Result) SeedStatus {
	s := SeedStatus{Seed: r.Text, Addr: r.Host.AddrPort(), State: SeedResolving}
	if r.Err != nil {
		s.State, s.Error = SeedUnresolved, r.Err.Error()
	}
	if s.Addr.IsValid() {
		s.State = SeedState(r.State.String())
	}
	return s
}

// MarshalJSON writes durations as the API does, such as "12.5s".
func (s Status) MarshalJSON() ([]byte, error) {
	type fields Status
	text := struct {
		fields
		Uptime       seconds  `json:"uptime"`
		For          seconds  `json:"stateAge"`
		LastStep     seconds  `json:"lastStepAge"`
		LastSeated   *seconds `json:"lastSeatedAge,omitzero"`
		LastStranger *seconds `json:"lastStrangerAge,omitzero"`
	}{fields: fields(s), Uptime: seconds(s.Uptime), For: seconds(s.For), LastStep: seconds(s.LastStep)}
	if s.Seated {
		text.LastSeated = new(seconds(s.LastSeated))
	}
	if s.HadStranger {
		text.LastStranger = new(seconds(s.LastStranger))
	}
	return json.Marshal(text)
}

type seconds time.Duration

func (s seconds) MarshalText() ([]byte, error) {
	milliseconds := time.Duration(s).Round(time.Millisecond).Milliseconds()
	return append(strconv.AppendFloat(nil, float64(milliseconds)/1000, 'f', -1, 64), 's'), nil
}

// MarshalJSON writes a list of "ipv4" and "ipv6".
func (f Families) MarshalJSON() ([]byte, error) {
	names := []string{}
	if f.IPv4 {
		names = append(names, "ipv4")
	}
	if f.IPv6 {
		names = append(names, "ipv6")
	}
	return json.Marshal(names)
}

// MarshalJSON writes one flat object.
func (c Counters) MarshalJSON() ([]byte, error) {
	type fields Counters
	return json.Marshal(struct {
		fields
		PollCounters
	}{fields(c), c.Polling})
}
