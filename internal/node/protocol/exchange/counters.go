package exchange

// Counters count events since the start.
type Counters struct {
	Received      uint64 `json:"received_packets" help:"Packets received."`
	Sent          uint64 `json:"sent_packets" help:"Packets sent."`
	ReceivedBytes uint64 `json:"received_bytes" help:"UDP payload received."`
	SentBytes     uint64 `json:"sent_bytes" help:"UDP payload sent."`

	// Dropped packets, by cause.
	Malformed    uint64 `json:"dropped_malformed"`
	OtherNetwork uint64 `json:"dropped_other_network"`
	Inadmissible uint64 `json:"dropped_inadmissible"`
	Unrequested  uint64 `json:"dropped_unrequested"`
	BadCookie    uint64 `json:"dropped_bad_cookie"`
	Shed         uint64 `json:"dropped_shed"`

	PrivateAddresses uint64 `json:"private_addresses" help:"Addresses ignored because the setting private is off."`
	PrivateCallers   uint64 `json:"private_callers" help:"Packets from addresses that only the setting private admits."`
	// An honest network sends a node under ten pushes and pulls a second.
	Pushes        uint64 `json:"received_pushes" help:"Pushes received: gossip that the node did not ask for."`
	Pulls         uint64 `json:"received_pulls" help:"Requests for addresses received."`
	PingsAnswered uint64 `json:"answered_pings" help:"The node's own pings, which are small, that were answered."`
	PullsAnswered uint64 `json:"answered_pulls" help:"The node's own pulls, which are large, that were answered."`
	PullsLost     uint64 `json:"lost_pulls" help:"The node's own pulls that were not answered."`
	BadSignatures uint64 `json:"bad_signatures" help:"Answers with a wrong signature or seal."`
	Overflows     uint64 `json:"overflows" help:"Steps at which the socket was found full."`
	DuplicateKey  uint64 `json:"duplicate_key" help:"Answers from another address under this node's key."`

	Challenges      uint64 `json:"challenges" help:"Challenges sent."`
	Seatings        uint64 `json:"seatings" help:"Verified peers taken into the view."`
	Signatures      uint64 `json:"signatures" help:"Answers signed or sealed for other nodes."`
	RejectedReplies uint64 `json:"rejected_replies" help:"Address lists dropped because their addresses did not answer."`
	RefusedFiles    uint64 `json:"refused_files" help:"Network files fetched from peers and not taken."`
	Samples         uint64 `json:"samples" help:"Peers returned to clients."`
	TooSoon         uint64 `json:"samples_too_soon" help:"Peers returned again too soon, for lack of draws."`
	Refusals        uint64 `json:"refusals" help:"Rounds refused."`
}
