package apiconv

import (
	"bytes"
	"encoding/base64"
	"strconv"

	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// appendResultJSON is appendRoundJSON for a result of EncodePollResult.
func appendResultJSON(b []byte, m *pb.PollResponse) []byte {
	b = append(b, `{"votes":[`...)
	for _, vote := range m.GetVotes() {
		b = append(appendVoteJSON(b, vote), ',')
	}
	b = appendBytes(bytes.TrimSuffix(b, []byte(",")), `],"query":"`, m.GetQuery())
	if m.Agreed != nil {
		b = appendBytes(b, `,"agreed":"`, m.GetAgreed())
	}
	return appendTotalsJSON(appendTime(b, `,"askedAt":"`, m.GetAskedAt()), m)
}

func appendVoteJSON(b []byte, m *pb.Vote) []byte {
	b = appendPeerJSON(append(b, `{"peer":`...), m.GetPeer())
	if _, replied := m.GetOutcome().(*pb.Vote_Reply); replied {
		return append(appendBytes(b, `"reply":"`, m.GetReply()), '}')
	}
	return append(appendText(b, `"error":"`, m.GetError()), '}')
}

func appendQueriesJSON(b []byte, m *pb.TakeQueriesResponse) []byte {
	b = append(b, `{"queries":[`...)
	for _, query := range m.GetQueries() {
		b = appendUint64(b, `{"id":"`, query.GetId())
		b = appendText(b, `,"address":"`, query.GetAddress())
		b = append(appendBytes(b, `,"query":"`, query.GetQuery()), "},"...)
	}
	return append(bytes.TrimSuffix(b, []byte(",")), "]}"...)
}

func appendBytes(b []byte, opening string, data []byte) []byte {
	return append(base64.StdEncoding.AppendEncode(append(b, opening...), data), '"')
}

// appendUint64 writes a string, as protobuf's JSON requires.
func appendUint64(b []byte, opening string, number uint64) []byte {
	return append(strconv.AppendUint(append(b, opening...), number, 10), '"')
}
