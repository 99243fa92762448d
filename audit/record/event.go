// Package record reads and writes what the audit judges: traces, layouts and
// the machine's load.
package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
)

// The kinds of event in the public trace format.
const (
	Up        = "up"
	Down      = "down"
	Pause     = "pause"
	Resume    = "resume"
	Handshake = "handshake"
	Round     = "round"
	Refusal   = "refusal"
	Split     = "split"
	Heal      = "heal"
)

// The kinds that only the black-box run writes.
const (
	Reply    = "reply"    // an API reply, as it arrived
	Broken   = "broken"   // a request that failed, or a stream that ended
	Identity = "identity" // the ID that the daemon's status gives
	Exit     = "exit"     // an exit that was not asked for, or not clean
	Withdraw = "withdraw" // set to not serving
	Offer    = "offer"    // set to serving: for good, or as a lease
)

// The kinds that only a trial writes.
const (
	Trial    = "trial"    // opens the record; Reason names the trial
	Probe    = "probe"    // a reply to a Sample with options, which counts as no round
	Seldom   = "seldom"   // a reply to a name that asks once a second, which counts as none either
	Status   = "status"   // a reply to Status
	Health   = "health"   // a reply from the path in Reason, on the metrics address
	Settings = "settings" // MinPrefixes and Seeds should now be in force; Reason says how they were set
	Hog      = "hog"      // another process has misused the API For so long, and the daemon has grown to MiB
	Reset    = "reset"    // reset-reach is called
	Listed   = "listed"   // the node's first list is on its way to Peer, and its last packet
	Overload = "overload" // from now on the node runs for Share of the time; Reason names its junk
	Relief   = "relief"   // the overload ends; Reason gives what was measured
	Cut      = "cut"      // from now on no packet passes between the node and Peers
	Poll     = "poll"     // the result of a poll of Query; Reason names the way of polling, and ID the client
	Ask      = "ask"      // the node has taken Query for its schedule
	Begin    = "begin"    // the condition in Reason holds from now on, with Rate if it has one
	End      = "end"      // it no longer holds
	Crowd    = "crowd"    // so many Callers of Poll got Rate votes a second; Reason counts their outcomes
	Voice    = "voice"    // the node was told to give Reply: to Query, or else to every query For so long
	Confirm  = "confirm"  // the node has taken the last reply to every query, For so long
	Publish  = "publish"  // the reply to Publish; Reason says what is wrong with the file, if anything
	Carried  = "carried"  // the link has carried Rate packets a second, of the form in Reason

	Neighbours = "neighbours" // a message of the stream of neighbours; Reason is that of its refusal
)

// The forms of packet that a link counts.
const (
	SignedAnswer, BoxedAnswer, ShortAnswer = "signed answer", "boxed answer", "short answer"
	ShareQuery, TicketQuery, KeptQuery     = "query with a share", "query with a ticket", "query under a kept key"
	SealedVote, Forgery                    = "sealed vote", "forgery"
)

// Forms lists them.
var Forms = []string{SignedAnswer, BoxedAnswer, ShortAnswer, ShareQuery, TicketQuery, KeptQuery, SealedVote, Forgery}

// The conditions of a node, between a Begin and an End.
const (
	Mute      = "mute"      // no application answers polls
	Standby   = "standby"   // it should be on standby
	Lured     = "lured"     // only attackers vote, so it should not be
	Syncing   = "syncing"   // its application waits for polls with a quorum
	Halted    = "halted"    // peers that are set to not serving hold it under its floor
	Shaped    = "shaped"    // its link is slow or policed, but carries its steady load
	Congested = "congested" // another program fills that link
	Thin      = "thin"      // its link can't carry its replies
	Slow      = "slow"      // its application answers only Rate queries a second
	Unread    = "unread"    // another process has opened streams of polls, and never reads them
	Outage    = "outage"    // the network is under its floor, but has lost at most 24%
	Paced     = "paced"     // one name asks it for Rate rounds a second
)

// The trials, each a network of its own.
const (
	OverloadTrial = "overload"
	ShrinkTrial   = "shrink"
	ErodeTrial    = "erode"
	SeedsTrial    = "seeds"
	LaunchTrial   = "launch"
	ShallowTrial  = "shallow"
	KeysTrial     = "keys"
	PollsTrial    = "polls"
	SignedTrial   = "signed"
	UpgradeTrial  = "upgrade"
	LinksTrial    = "links"
	BusyTrial     = "busy"
	WaysTrial     = "ways"
	IdleTrial     = "idle"
	SyncTrial     = "sync"
	CuresTrial    = "cures"
	RollingTrial  = "rolling"
	FastTrial     = "fast"
	OutageTrial   = "outage"
	FourTrial     = "four"
	TwentyTrial   = "twenty"
)

// Event is one line of a trace. Times are seconds from the start.
type Event struct {
	T      float64  `json:"t"`
	Kind   string   `json:"event"`
	Node   string   `json:"node,omitempty"`
	Peer   string   `json:"peer,omitempty"`
	Sent   float64  `json:"sent,omitempty"`
	Peers  []string `json:"peers,omitempty"`
	IDs    []string `json:"ids,omitempty"`
	Reason string   `json:"reason,omitempty"`

	// Disk is what an Up started with, where that is known.
	Disk string `json:"disk,omitempty"`
	ID   string `json:"id,omitempty"`
	Call *Call  `json:"call,omitempty"`

	// Also is the IPv6 address of an Up that has both families.
	Also string `json:"also,omitempty"`
	// Release is the commit that an Up runs, if that is an earlier one.
	Release string `json:"release,omitempty"`
	// Saved is the number of IPv4 prefixes on the disk before an Up.
	Saved  int    `json:"saved,omitempty"`
	Query  string `json:"query,omitempty"`
	Reply  string `json:"reply,omitempty"`
	Quorum int    `json:"quorum,omitempty"`

	// Serial, Seeds and MinPrefixes are the settings of a black-box daemon.
	Serial      int      `json:"serial,omitempty"`
	Seeds       []string `json:"seeds,omitempty"`
	MinPrefixes int      `json:"minPrefixes,omitempty"`
	// For is the seconds after which a Withdraw or an Offer expires, if it does.
	For   float64 `json:"for,omitempty"`
	Share float64 `json:"share,omitempty"`
	// Oversized says that some of an Overload's junk is no valid packet.
	Oversized bool    `json:"oversized,omitempty"`
	MiB       float64 `json:"mib,omitempty"`
	Rate      float64 `json:"rate,omitempty"`
	Callers   int     `json:"callers,omitempty"`
}

// Call is one request to a daemon's API, and its reply or one message of its stream.
type Call struct {
	Stream bool `json:"stream,omitempty"`
	// Ahead is the look-ahead that a stream asked for, in seconds.
	Ahead   float64         `json:"ahead,omitempty"`
	Asked   float64         `json:"asked"`
	Request json.RawMessage `json:"request"`
	// Wall is the wall clock at the reply's arrival, in Unix seconds.
	Wall   float64 `json:"wall"`
	Status int     `json:"status"`
	Body   string  `json:"body,omitempty"`

	// Answer is the body, decoded by Load.
	Answer Answer `json:"-"`
}

// Prefix gives the IPv4 /16 or IPv6 /28 of an IP:PORT, or the zero Prefix if it is none.
func Prefix(address string) netip.Prefix {
	host, err := netip.ParseAddrPort(address)
	if err != nil {
		return netip.Prefix{}
	}
	ip, bits := host.Addr().Unmap(), 28
	if ip.Is4() {
		bits = 16
	}
	return netip.PrefixFrom(ip, bits).Masked()
}

func parseEvent(line []byte) (Event, error) {
	var e Event
	if err := json.Unmarshal(line, &e); err != nil {
		return e, err
	}
	switch e.Kind {
	case Split, Heal, Trial:
		return e, nil
	case Up, Down, Pause, Resume, Handshake, Refusal, Broken, Identity, Exit, Withdraw, Offer:
	case Settings, Hog, Reset, Listed, Overload, Relief, Cut, Voice, Confirm, Ask, Begin, End, Crowd, Carried:
	case Round:
		if len(e.Peers) != len(e.IDs) {
			return e, fmt.Errorf("%d peers but %d ids", len(e.Peers), len(e.IDs))
		}
	case Reply, Probe, Seldom, Status, Health, Poll, Publish, Neighbours:
		if e.Call == nil {
			return e, errors.New("a reply without its call")
		}
		decode(&e)
	default:
		return e, fmt.Errorf("unknown event %q", e.Kind)
	}
	if !Prefix(e.Node).IsValid() {
		return e, fmt.Errorf("node %q is not an IP:PORT", e.Node)
	}
	return e, nil
}
