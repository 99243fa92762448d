package record

import (
	"encoding/json"
	"net/http"
	"strings"
	"time"
)

// Answer is what a reply says: a round, or a refusal's message.
type Answer struct {
	Peers    []Peer
	Distinct int
	TooSoon  int
	Reach    float64
	Partial  bool

	Code    string
	Message string
	Details []struct{ Type string }

	// These come only in a poll.
	Votes         []Vote
	Query, Agreed []byte

	// These come only in a status.
	Advice, DiskError, StateAge                      string
	NetworkSerial, RememberedPrefixes, UsualPrefixes int
	Serving                                          bool
	Floor                                            int
	Counters                                         map[string]json.Number
	Warnings                                         struct{ Flood bool }
	Polling                                          struct {
		Standby    bool
		Bottleneck string
	}

	// These come only in a stream.
	DueAt  time.Time
	Number uint64 `json:",string"`
	Reason string
}

// Peer is one entry of a round.
type Peer struct {
	ID, Address, Prefix        string
	AgeMs                      float64
	ExpiresAt, KeepUntil       time.Time
	ServiceAddress, ServiceKey string
}

// Vote is one entry of a poll: a peer's reply, or why there is none.
type Vote struct {
	Peer  Peer
	Reply []byte
	Error string
}

// decode fills in the Answer of an event that has a call.
func decode(e *Event) {
	switch kind := e.Kind; kind {
	case Reply:
		decodeReply(e)
	case Probe, Seldom:
		if decodeReply(e); e.Kind != Broken {
			e.Kind = kind
		}
	case Poll:
		decodePoll(e)
	case Neighbours:
		decodeNeighbours(e)
	case Status:
		if json.Unmarshal([]byte(e.Call.Body), &e.Call.Answer) != nil || e.Call.Status != http.StatusOK {
			e.Kind, e.Reason = Broken, "not a status: "+e.Call.Body
		}
		e.Call.Body = ""
	}
}

// decodeReply turns a Reply into a Round or a Refusal, or into Broken if it is neither.
func decodeReply(e *Event) {
	call, a := e.Call, &e.Call.Answer
	var into any = a
	if call.Stream {
		into = &struct {
			*Answer
			Round, Refusal *Answer
		}{a, a, a}
	}
	err := json.Unmarshal([]byte(call.Body), into)
	switch {
	case err == nil && call.Status == http.StatusOK && len(a.Peers) > 0:
		e.Kind = Round
		for _, p := range a.Peers {
			e.Peers, e.IDs = append(e.Peers, p.Address), append(e.IDs, p.ID)
		}
	case err == nil && (call.Status == http.StatusServiceUnavailable || call.Stream && a.Reason != ""):
		e.Kind = Refusal
		e.Reason, _, _ = strings.Cut(a.Message, ":")
	default:
		e.Kind, e.Reason = Broken, "neither a round nor a refusal: "+call.Body
	}
	call.Body = ""
}

func decodePoll(e *Event) {
	call, a := e.Call, &e.Call.Answer
	var into any = a
	if call.Stream {
		into = &struct {
			*Answer
			Result, Refusal *Answer
		}{a, a, a}
	}
	err := json.Unmarshal([]byte(call.Body), into)
	if err != nil || call.Status != http.StatusOK && call.Status != http.StatusServiceUnavailable {
		e.Kind, e.Reason = Broken, "neither votes nor a refusal: "+call.Body
	}
	if call.Stream && a.Number > 0 { // the poll was not made before its turn
		e.Query, call.Asked = string(a.Query), call.Asked+float64(a.Number-1)*PollInterval.Seconds()
	}
	call.Body = ""
}

func decodeNeighbours(e *Event) {
	a := &e.Call.Answer
	into := struct {
		*Answer
		Refusal *Answer
	}{a, a}
	if json.Unmarshal([]byte(e.Call.Body), &into) != nil {
		e.Kind, e.Reason = Broken, "no report of neighbours: "+e.Call.Body
		return
	}
	for _, p := range a.Peers {
		e.Peers, e.IDs = append(e.Peers, p.Address), append(e.IDs, p.ID)
	}
	e.Reason, _, _ = strings.Cut(a.Message, ":")
	e.Call.Body = ""
}
