// Package apiconv turns the library's values into the API's messages and back.
// Both directions sit side by side, so that the daemon and its client agree.
package apiconv

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"
	"unsafe"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// EncodeRound returns the message for a round. Only that of a stream has keep_until.
func EncodeRound(round peersample.Round) *pb.SampleResponse { return new(Encoder).Round(round) }

// Encoder makes the messages of a stream. Each overwrites the last, since
// new memory is dear in a process that wakes with cold caches. The zero value is ready.
type Encoder struct {
	event          pb.StreamRoundsResponse
	dueAt, drawnAt timestamppb.Timestamp
	elapsedMs      float64
	result         pb.StreamRoundsResponse_Round
	reply          pb.SampleResponse
	peers          []peerMessage
	polls          pollMessages
	// text holds the strings of all the peers. It is only appended to until the next round.
	text []byte
}

// usualText is room for the ID, the addresses and the prefix of an IPv4 peer.
const usualText = 128

// peerMessage is a peer with all that it points to.
type peerMessage struct {
	pb.Peer
	expiresAt, keepUntil       timestamppb.Timestamp
	serviceAddress, serviceKey string
}

// Round is EncodeRound, but its message is good only until the next call.
func (e *Encoder) Round(round peersample.Round) *pb.SampleResponse {
	m := &e.reply
	*m = pb.SampleResponse{
		Peers:    e.allPeers(len(round.Peers), round.Distinct, !round.DueAt.IsZero(), func(i int) *peersample.Peer { return &round.Peers[i] }),
		Distinct: int32(round.Distinct), TooSoon: int32(round.TooSoon), Reach: round.Reach, DrawnAt: setTime(&e.drawnAt, round.DrawnAt),
	}
	if round.Partial {
		m.Partial = new(true)
	}
	return m
}

// allPeers returns the messages for the peers of a round, which has so many places.
func (e *Encoder) allPeers(places, distinct int, streamed bool, at func(int) *peersample.Peer) []*pb.Peer {
	all := slices.Grow(e.reply.Peers[:0], places)[:places]
	// Messages that have been handed out stay good if this must grow.
	e.peers = slices.Grow(e.peers[:0], distinct)
	e.text = slices.Grow(e.text[:0], distinct*usualText)
	for i := range all {
		// A large round repeats its peers in order, and the repeats share a message.
		if earlier := i - distinct; earlier >= 0 && earlier < i && *at(earlier) == *at(i) {
			all[i] = all[earlier]
			continue
		}
		e.peers = append(e.peers, peerMessage{})
		all[i] = e.peer(&e.peers[len(e.peers)-1], at(i), streamed)
	}
	e.reply.Peers = all
	return all
}

func (e *Encoder) peer(m *peerMessage, p *peersample.Peer, streamed bool) *pb.Peer {
	start := len(e.text)
	b := hex.AppendEncode(e.text, p.ID[:])
	id := len(b)
	b = p.Addr.AppendTo(b)
	address := len(b)
	if p.Prefix.AS == 0 {
		b = p.Prefix.Range.AppendTo(b)
	} else {
		b = append(b, p.Prefix.String()...)
	}
	prefix := len(b)
	b = p.ServiceAddr().AppendTo(b)
	service := len(b)
	e.text = hex.AppendEncode(b, p.ServiceKey.Bytes())
	text := unsafe.String(unsafe.SliceData(e.text), len(e.text))

	m.serviceAddress, m.serviceKey = text[prefix:service], text[service:]
	m.Id, m.Address, m.Prefix = text[start:id], text[id:address], text[address:prefix]
	m.AgeMs = uint32((p.Age + time.Millisecond - 1).Milliseconds())
	m.ExpiresAt = setTime(&m.expiresAt, p.ExpiresAt)
	if streamed {
		m.KeepUntil = setTime(&m.keepUntil, p.KeepUntil)
	}
	if m.serviceAddress != "" {
		m.ServiceAddress = &m.serviceAddress
	}
	if m.serviceKey != "" {
		m.ServiceKey = &m.serviceKey
	}
	return &m.Peer
}

func setTime(m *timestamppb.Timestamp, t time.Time) *timestamppb.Timestamp {
	m.Seconds, m.Nanos = t.Unix(), int32(t.Nanosecond())
	return m
}

func (e *Encoder) elapsed(d time.Duration) *float64 {
	e.elapsedMs = float64(d.Microseconds()) / 1000
	return &e.elapsedMs
}

func decodeElapsed(ms float64) time.Duration {
	return time.Duration(math.Round(ms*1000)) * time.Microsecond
}

// DecodeRound is the inverse of EncodeRound, with ages rounded up to milliseconds.
func DecodeRound(m *pb.SampleResponse) (peersample.Round, error) {
	peers := make([]peersample.Peer, len(m.GetPeers()))
	for i, peer := range m.GetPeers() {
		if err := decodePeer(&peers[i], peer); err != nil {
			return peersample.Round{}, fmt.Errorf("peer %d of the reply: %w", i+1, err)
		}
	}
	return peersample.Round{
		Peers: peers, Distinct: int(m.GetDistinct()), TooSoon: int(m.GetTooSoon()), Reach: m.GetReach(), Partial: m.GetPartial(), DrawnAt: decodeTime(m.GetDrawnAt()),
	}, nil
}

func decodePeer(p *peersample.Peer, m *pb.Peer) (err error) {
	p.Age = time.Duration(m.GetAgeMs()) * time.Millisecond
	p.ExpiresAt, p.KeepUntil = decodeTime(m.GetExpiresAt()), decodeTime(m.GetKeepUntil())
	p.ID, err = peersample.ParseID(m.GetId())
	if err != nil {
		return err
	}
	p.Addr, err = netip.ParseAddrPort(m.GetAddress())
	if err != nil {
		return err
	}
	p.Prefix, err = peersample.ParsePrefix(m.GetPrefix())
	if err != nil {
		return err
	}
	if m.ServiceAddress != nil {
		service, err := netip.ParseAddrPort(m.GetServiceAddress())
		if err != nil {
			return err
		}
		if service.Addr() != p.Addr.Addr() {
			return errors.New("the service address is not on the verified IP")
		}
		p.ServicePort = service.Port()
	}
	key, err := hex.DecodeString(m.GetServiceKey())
	if err != nil {
		return fmt.Errorf("service key: %w", err)
	}
	p.ServiceKey, err = peersample.NewServiceKey(key)
	return err
}

func decodeTime(m *timestamppb.Timestamp) time.Time {
	if m == nil {
		return time.Time{}
	}
	return m.AsTime()
}

// Event returns the message for an event of a node's stream. It is good only until the next call.
func (e *Encoder) Event(event peersample.Event) *pb.StreamRoundsResponse {
	m := &e.event
	*m = pb.StreamRoundsResponse{Number: event.Number, ElapsedMs: e.elapsed(event.Elapsed), DueAt: setTime(&e.dueAt, event.DueAt)}
	if refusal, refused := errors.AsType[*peersample.Refusal](event.Refusal); refused {
		m.Result = &pb.StreamRoundsResponse_Refusal{Refusal: EncodeRefusal(refusal)}
	} else {
		e.result.Round = e.Round(event.Round)
		m.Result = &e.result
	}
	return m
}

// DecodeEvent is the inverse of Encoder.Event. An event without a round is a refusal.
func DecodeEvent(m *pb.StreamRoundsResponse) (event peersample.Event, err error) {
	if m.GetRound() != nil {
		event.Round, err = DecodeRound(m.GetRound())
	} else {
		event.Refusal = DecodeRefusal(m.GetRefusal())
	}
	event.Number, event.Elapsed, event.DueAt = m.GetNumber(), decodeElapsed(m.GetElapsedMs()), decodeTime(m.GetDueAt())
	return event, err
}
