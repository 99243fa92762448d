// Package apiconv turns the library's values into the API's messages and back.
// Both directions sit side by side, so that the daemon and its client agree.
package apiconv

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// EncodeRound returns the message for a round. Only a round of a stream says how long
// to keep each peer.
func EncodeRound(round peersample.Round) *pb.SampleResponse {
	m := &pb.SampleResponse{Peers: make([]*pb.Peer, len(round.Peers)), Distinct: int32(round.Distinct), Reach: round.Reach}
	if round.Partial {
		m.Partial = new(true)
	}
	// A large round repeats its peers in order, and the repeats share a message.
	for i := range round.Peers {
		if earlier := i - round.Distinct; earlier >= 0 && earlier < i && round.Peers[earlier] == round.Peers[i] {
			m.Peers[i] = m.Peers[earlier]
		} else {
			m.Peers[i] = encodePeer(&round.Peers[i], !round.DueAt.IsZero())
		}
	}
	return m
}

func encodePeer(p *peersample.Peer, streamed bool) *pb.Peer {
	m := &pb.Peer{
		Id:        p.ID.String(),
		Address:   p.Addr.String(),
		Prefix:    p.Prefix.String(),
		AgeMs:     uint32(p.Age.Milliseconds()),
		ExpiresAt: timestamppb.New(p.ExpiresAt),
	}
	if streamed {
		m.KeepUntil = timestamppb.New(p.KeepUntil)
	}
	if p.ServicePort != 0 {
		m.ServiceAddress = new(p.ServiceAddr().String())
	}
	if key := p.ServiceKey.String(); key != "" {
		m.ServiceKey = &key
	}
	return m
}

// DecodeRound is the inverse of EncodeRound, with ages cut to milliseconds.
func DecodeRound(m *pb.SampleResponse) (peersample.Round, error) {
	peers := make([]peersample.Peer, len(m.GetPeers()))
	for i, peer := range m.GetPeers() {
		if err := decodePeer(&peers[i], peer); err != nil {
			return peersample.Round{}, fmt.Errorf("peer %d of the reply: %w", i+1, err)
		}
	}
	return peersample.Round{Peers: peers, Distinct: int(m.GetDistinct()), Reach: m.GetReach(), Partial: m.GetPartial()}, nil
}

func decodePeer(p *peersample.Peer, m *pb.Peer) (err error) {
	p.Age = time.Duration(m.GetAgeMs()) * time.Millisecond
	p.ExpiresAt, p.KeepUntil = decodeTime(m.GetExpiresAt()), decodeTime(m.GetKeepUntil())
	if p.ID, err = peersample.ParseID(m.GetId()); err != nil {
		return err
	}
	if p.Addr, err = netip.ParseAddrPort(m.GetAddress()); err != nil {
		return err
	}
	if p.Prefix, err = peersample.ParsePrefix(m.GetPrefix()); err != nil {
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

// EncodeEvent returns the message for an event of a node's stream.
func EncodeEvent(event peersample.Event) *pb.StreamRoundsResponse {
	m := &pb.StreamRoundsResponse{Number: event.Number, DueAt: timestamppb.New(event.DueAt)}
	if refusal, refused := errors.AsType[*peersample.Refusal](event.Refusal); refused {
		m.Result = &pb.StreamRoundsResponse_Refusal{Refusal: EncodeRefusal(refusal)}
	} else {
		m.Result = &pb.StreamRoundsResponse_Round{Round: EncodeRound(event.Round)}
	}
	return m
}

// DecodeEvent is the inverse of EncodeEvent. An event without a round is a refusal.
func DecodeEvent(m *pb.StreamRoundsResponse) (event peersample.Event, err error) {
	if m.GetRound() != nil {
		event.Round, err = DecodeRound(m.GetRound())
	} else {
		event.Refusal = DecodeRefusal(m.GetRefusal())
	}
	event.Number, event.DueAt = m.GetNumber(), decodeTime(m.GetDueAt())
	return event, err
}
