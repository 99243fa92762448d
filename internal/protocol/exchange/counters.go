package exchange

// Counters count events since the start.
type Counters struct {
	Received, Sent           uint64
	ReceivedBytes, SentBytes uint64

	// Dropped packets, by cause.
	Malformed, OtherNetwork, Inadmissible, Unrequested, BadCookie, Shed uint64
	// PrivateAddresses counts the seeds, sources and tips that only a private
	// network would admit.
	PrivateAddresses uint64
	// PrivateCallers counts the packets from such sources.
	PrivateCallers uint64
	// Pushes and Pulls count those received. An honest network sends a node under ten a second.
	Pushes, Pulls uint64
	// PingsAnswered, PullsAnswered and PullsLost count how the node's own requests
	// ended. Pings are small, and pulls as large as a packet may be.
	PingsAnswered, PullsAnswered, PullsLost uint64
	BadSignatures                           uint64
	// Overflows counts the steps at which the socket was found full.
	Overflows uint64
	// DuplicateKey counts answers from another address under this node's key.
	DuplicateKey uint64

	Challenges, Seatings, Signatures uint64
	// RejectedReplies counts address lists whose tips did not answer.
	RejectedReplies uint64
	// RefusedFiles counts the network files that were fetched from peers and not taken.
	RefusedFiles uint64
	Samples      uint64
	Refusals     uint64
}
