package daemon

import (
	"net/netip"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
)

func encodeStatus(s peersample.Status) *pb.StatusResponse {
	m := &pb.StatusResponse{
		Serving:            s.Serving,
		Refusal:            apiconv.EncodeRefusal(s.Refusal),
		StateAge:           duration(s.For),
		Advice:             s.Advice,
		Id:                 s.ID.String(),
		Network:            s.Network,
		Version:            Version(),
		VerifiedPrefixes:   int32(s.VerifiedPrefixes),
		RememberedPrefixes: int32(s.RememberedPrefixes),
		LivePrefixes:       int32(s.LivePrefixes),
		UsualPrefixes:      int32(s.UsualPrefixes),
		RequiredPrefixes:   int32(s.RequiredPrefixes),
		Reach:              s.Reach,
		Listen:             address(s.Listen),
		Address:            address(s.Address),
		Reachability:       string(s.Reachability),
		PortRewritten:      s.PortRewritten,
		Offered:            s.Offered,
		Uptime:             duration(s.Uptime),
		DiskError:          s.DiskError,
		Counters:           map[string]uint64{},
		NetworkSerial:      s.NetworkFile.Serial,
		NetworkFile:        apiconv.EncodeNetworkFile(s.NetworkFile),
		Floor:              int32(s.Floor),
		ObservedAddress:    address(s.Observed),
		LastStepAge:        duration(s.LastStep),
		Overflowing:        s.Overflowing,
		ServicePort:        uint32(s.ServicePort),
		ServiceKey:         s.ServiceKey.String(),
		Warnings: &pb.Warnings{
			FloorTooLow:  s.Warnings.FloorTooLow,
			FloorTooHigh: s.Warnings.FloorTooHigh,
			Flood:        s.Warnings.Flood,
			SuddenGrowth: s.Warnings.SuddenGrowth,
			LargeHolder:  s.Warnings.LargeHolder,
		},
	}
	if s.Families.IPv4 {
		m.Families = append(m.Families, "ipv4")
	}
	if s.Families.IPv6 {
		m.Families = append(m.Families, "ipv6")
	}
	if s.Seated {
		m.LastSeatedAge = duration(s.LastSeated)
	}
	for _, seed := range s.Seeds {
		m.Seeds = append(m.Seeds, &pb.Seed{Name: seed.Seed, Address: address(seed.Addr), State: string(seed.State), Error: seed.Error})
	}
	for _, c := range counters(&s.Counters) {
		m.Counters[c.name] = c.value
	}
	for cause, value := range drops(&s.Counters) {
		m.Counters["dropped_"+cause] = value
	}
	return m
}

func duration(d time.Duration) *durationpb.Duration { return durationpb.New(d.Round(time.Millisecond)) }

func address(a netip.AddrPort) string {
	if !a.IsValid() {
		return ""
	}
	return a.String()
}

type counter struct {
	name, help string
	value      uint64
}

// counters names the node's counters, for the status and the metrics alike.
func counters(c *peersample.Counters) []counter {
	return append(pollCounters(&c.Polling), []counter{
		{"samples", "Peers returned to clients.", c.Samples},
		{"refusals", "Rounds refused.", c.Refusals},
		{"received_packets", "Packets received.", c.Received},
		{"received_bytes", "UDP payload received.", c.ReceivedBytes},
		{"sent_packets", "Packets sent.", c.Sent},
		{"sent_bytes", "UDP payload sent.", c.SentBytes},
		{"received_pushes", "Pushes received: gossip that the node did not ask for.", c.Pushes},
		{"received_pulls", "Requests for addresses received.", c.Pulls},
		{"answered_pings", "The node's own pings, which are small, that were answered.", c.PingsAnswered},
		{"answered_pulls", "The node's own pulls, which are large, that were answered.", c.PullsAnswered},
		{"lost_pulls", "The node's own pulls that were not answered.", c.PullsLost},
		{"private_callers", "Packets from addresses that only the setting private admits.", c.PrivateCallers},
		{"challenges", "Challenges sent.", c.Challenges},
		{"seatings", "Verified peers taken into the view.", c.Seatings},
		{"signatures", "Answers signed for other nodes.", c.Signatures},
		{"bad_signatures", "Answers with a wrong signature.", c.BadSignatures},
		{"rejected_replies", "Address lists dropped because their addresses did not answer.", c.RejectedReplies},
		{"refused_files", "Network files fetched from peers and not taken.", c.RefusedFiles},
		{"private_addresses", "Addresses ignored because the setting private is off.", c.PrivateAddresses},
		{"duplicate_key", "Answers from another address under this node's key.", c.DuplicateKey},
		{"wakeups", "Steps of the node's loop.", c.Wakeups},
		{"overflows", "Steps at which the socket was found full.", c.Overflows},
		{"transport_errors", "Failed reads, packets that could not be sent, and queues that could not be opened.", c.TransportErrors},
		{"save_failures", "Times that the memory could not be written.", c.SaveFailures},
	}...)
}

// drops gives the dropped packets by cause.
func drops(c *peersample.Counters) map[string]uint64 {
	return map[string]uint64{
		"malformed":     c.Malformed,
		"other_network": c.OtherNetwork,
		"inadmissible":  c.Inadmissible,
		"unrequested":   c.Unrequested,
		"bad_cookie":    c.BadCookie,
		"shed":          c.Shed,
	}
}
