package apiconv

import (
	"bytes"
	"encoding/hex"
	"math"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tessellate/peersample"
)

// The HTTP around a plain call, which the daemon and its client both write by hand.
const (
	ProtoType = "application/proto"
	// RoundHead is followed by the body's length, and EndOfHead.
	RoundHead = "HTTP/1.1 200 OK\r\nContent-Type: " + ProtoType + "\r\nContent-Length: "
	EndOfHead = "\r\n\r\n"
)

// AppendRequest appends what marshalling EncodeRequest(r) would give.
func AppendRequest(b []byte, r peersample.Request) []byte {
	return appendNumber(appendNumber(appendNumber(b, 1, uint64(r.Count)), 2, protowire.EncodeBool(r.AllowPartial)), 3, uint64(r.MinDistinct))
}

// AppendRound appends what marshalling EncodeRound(round) would give, without
// building the message. A test holds the two to the same bytes.
func AppendRound(b []byte, round peersample.Round) []byte {
	b = AppendPeers(b, round, func(b []byte, p *peersample.Peer) []byte {
		var peer [512]byte
		return appendBytes(b, 1, appendPeer(peer[:0], p))
	})
	b = appendNumber(b, 2, uint64(round.Distinct))
	if round.Reach != 0 {
		b = protowire.AppendFixed64(protowire.AppendTag(b, 3, protowire.Fixed64Type), math.Float64bits(round.Reach))
	}
	return appendNumber(b, 4, protowire.EncodeBool(round.Partial))
}

// AppendPeers appends each peer as encode writes it. The peers that a large
// round goes through again and again are encoded once, and then copied.
func AppendPeers(b []byte, round peersample.Round, encode func([]byte, *peersample.Peer) []byte) []byte {
	peers, cycle, start := round.Peers, round.Distinct, len(b)
	if cycle > 0 && cycle <= len(peers)/2 && slices.Equal(peers[cycle:], peers[:len(peers)-cycle]) {
		b = AppendPeers(b, peersample.Round{Peers: peers[:cycle]}, encode)
		once := b[start:]
		b = slices.Grow(b, len(once)*(len(peers)/cycle))
		for peers = peers[cycle:]; len(peers) >= cycle; peers = peers[cycle:] {
			b = append(b, once...)
		}
	}
	for i := range peers {
		b = encode(b, &peers[i])
	}
	return b
}

func appendPeer(b []byte, p *peersample.Peer) []byte {
	var scratch [2 * peersample.MaxServiceKey]byte
	field := scratch[:0]
	b = appendBytes(b, 1, hex.AppendEncode(field, p.ID[:]))
	b = appendBytes(b, 2, p.Addr.AppendTo(field))
	b = appendBytes(b, 3, appendPrefix(field, p.Prefix))
	b = appendNumber(b, 4, uint64(p.Age.Milliseconds()))
	b = appendBytes(b, 5, appendNumber(appendNumber(field, 1, uint64(p.ExpiresAt.Unix())), 2, uint64(p.ExpiresAt.Nanosecond())))
	if p.ServicePort != 0 {
		b = appendBytes(b, 6, p.ServiceAddr().AppendTo(field))
	}
	if key := p.ServiceKey.Bytes(); len(key) > 0 {
		b = appendBytes(b, 7, hex.AppendEncode(field, key))
	}
	return b
}

func appendBytes(b []byte, field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(b, field, protowire.BytesType), value)
}

// appendNumber leaves out a zero, as proto3 does.
func appendNumber(b []byte, field protowire.Number, value uint64) []byte {
	if value == 0 {
		return b
	}
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), value)
}

// AppendRoundJSON is AppendRound for JSON. No value needs escaping: a peer's
// address never has a zone.
func AppendRoundJSON(b []byte, round peersample.Round) []byte {
	b = bytes.TrimSuffix(AppendPeers(append(b, `{"peers":[`...), round, appendPeerJSON), []byte(","))
	b = strconv.AppendInt(append(b, `],"distinct":`...), int64(round.Distinct), 10)
	b = strconv.AppendFloat(append(b, `,"reach":`...), round.Reach, 'f', -1, 64)
	if round.Partial {
		b = append(b, `,"partial":true`...)
	}
	return append(b, '}')
}

// appendPeerJSON ends with a comma.
func appendPeerJSON(b []byte, p *peersample.Peer) []byte {
	b = hex.AppendEncode(append(b, `{"id":"`...), p.ID[:])
	b = p.Addr.AppendTo(append(b, `","address":"`...))
	b = appendPrefix(append(b, `","prefix":"`...), p.Prefix)
	b = strconv.AppendInt(append(b, `","ageMs":`...), p.Age.Milliseconds(), 10)
	b = p.ExpiresAt.UTC().AppendFormat(append(b, `,"expiresAt":"`...), time.RFC3339Nano)
	if p.ServicePort != 0 {
		b = p.ServiceAddr().AppendTo(append(b, `","serviceAddress":"`...))
	}
	if key := p.ServiceKey.Bytes(); len(key) > 0 {
		b = hex.AppendEncode(append(b, `","serviceKey":"`...), key)
	}
	return append(b, `"},`...)
}

// appendPrefix appends p.String(), and allocates nothing for a range.
func appendPrefix(b []byte, p peersample.Prefix) []byte {
	if p.AS != 0 {
		return append(b, p.String()...)
	}
	return p.Range.AppendTo(b)
}
