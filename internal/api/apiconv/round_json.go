package apiconv

import (
	"bytes"
	"strconv"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// appendRoundJSON writes what protojson would for a result of EncodeRound, whose texts
// need no escaping. protojson takes 4 µs a peer, which is nine tenths of a large call.
func appendRoundJSON(b []byte, m *pb.SampleResponse) []byte {
	b = append(b, `{"peers":[`...)
	b = appendPeersJSON(b, m.GetPeers(), int(m.GetDistinct()))
	return appendTotalsJSON(appendTime(b, `],"drawnAt":"`, m.GetDrawnAt()), m)
}

// totals are the fields that a round and a result share.
type totals interface {
	GetDistinct() int32
	GetTooSoon() int32
	GetReach() float64
	GetPartial() bool
}

// appendTotalsJSON ends the message.
func appendTotalsJSON(b []byte, m totals) []byte {
	b = append(b, `,"distinct":`...)
	b = strconv.AppendInt(b, int64(m.GetDistinct()), 10)
	b = append(b, `,"tooSoon":`...)
	b = strconv.AppendInt(b, int64(m.GetTooSoon()), 10)
	b = append(b, `,"reach":`...)
	b = strconv.AppendFloat(b, m.GetReach(), 'f', -1, 64)
	if m.GetPartial() {
		b = append(b, `,"partial":true`...)
	}
	return append(b, '}')
}

// appendPeersJSON copies the text of a peer for its repeats, which share its message.
func appendPeersJSON(b []byte, peers []*pb.Peer, distinct int) []byte {
	starts := make([]int, len(peers))
	for i, p := range peers {
		starts[i] = len(b)
		if earlier := i - distinct; distinct > 0 && earlier >= 0 && peers[earlier] == p {
			b = append(b, b[starts[earlier]:starts[earlier+1]]...)
		} else {
			b = appendPeerJSON(b, p)
		}
	}
	return bytes.TrimSuffix(b, []byte(","))
}

// appendPeerJSON ends with a comma.
func appendPeerJSON(b []byte, p *pb.Peer) []byte {
	b = appendText(b, `{"id":"`, p.GetId())
	b = appendText(b, `,"address":"`, p.GetAddress())
	b = appendText(b, `,"prefix":"`, p.GetPrefix())
	b = append(b, `,"ageMs":`...)
	b = strconv.AppendUint(b, uint64(p.GetAgeMs()), 10)
	b = appendTime(b, `,"expiresAt":"`, p.GetExpiresAt())
	if p.ServiceAddress != nil {
		b = appendText(b, `,"serviceAddress":"`, p.GetServiceAddress())
	}
	if p.ServiceKey != nil {
		b = appendText(b, `,"serviceKey":"`, p.GetServiceKey())
	}
	if p.GetKeepUntil() != nil {
		b = appendTime(b, `,"keepUntil":"`, p.GetKeepUntil())
	}
	return append(b, "},"...)
}

func appendText(b []byte, opening, text string) []byte {
	b = append(b, opening...)
	b = append(b, text...)
	return append(b, '"')
}

// appendTime writes 0, 3, 6 or 9 decimals, as protobuf's JSON requires.
func appendTime(b []byte, opening string, t *timestamppb.Timestamp) []byte {
	b = append(b, opening...)
	b = t.AsTime().AppendFormat(b, time.RFC3339Nano)
	b = b[:len(b)-len("Z")]
	if t.GetNanos() != 0 {
		decimals := len(b) - 1 - bytes.LastIndexByte(b, '.')
		b = append(b, "00"[:(9-decimals)%3]...)
	}
	return append(b, `Z"`...)
}
