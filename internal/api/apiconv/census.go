package apiconv

import (
	"errors"
	"fmt"
	"net/netip"

	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/report/census"
)

// EncodeCensus returns the message for a report.
func EncodeCensus(r *census.Report) *pb.CensusResponse {
	m := &pb.CensusResponse{
		Advice: r.Advice, Network: r.Network, Node: r.Node, TakenAt: r.TakenAt, Grouping: r.Grouping,
		Serving:      r.Serving,
		LivePrefixes: int32(r.LivePrefixes), LiveError: int32(r.LiveError),
		LiveIpv4: int32(r.LiveIPv4), LiveIpv4Error: int32(r.IPv4Error),
		LiveIpv6: int32(r.LiveIPv6), LiveIpv6Error: int32(r.IPv6Error),
		Appeared: int32(r.Appeared), AppearedError: int32(r.AppearedError),
		MinPrefixes: int32(r.MinPrefixes), SuggestedMinPrefixes: int32(r.SuggestedMinPrefixes),
		Draws: int32(r.Draws), WindowSeconds: int32(r.WindowSeconds),
		TopAs: encodeHolders(r.TopAS), TopBlocks: encodeHolders(r.TopBlocks),
		Signals: &pb.Signals{
			Flood: r.Signals.Flood, UnaskedPerSecond: r.Signals.UnaskedPerSecond,
			SuddenGrowth: r.Signals.SuddenGrowth, Growth: r.Signals.Growth,
			LargeHolder: r.Signals.LargeHolder, Holder: r.Signals.Holder, HolderShare: r.Signals.HolderShare,
		},
	}
	for _, h := range r.History {
		m.History = append(m.History, &pb.Reading{SecondsAgo: int32(h.SecondsAgo), LivePrefixes: int32(h.LivePrefixes), UnaskedPerSecond: h.UnaskedPerSecond})
	}
	for _, f := range r.Files {
		m.Files = append(m.Files, &pb.FileShare{Kind: f.Kind, Serial: f.Serial, Digest: f.Digest, Share: f.Share, ShareError: f.ShareError})
	}
	for _, p := range r.DrawnPrefixes {
		m.DrawnPrefixes = append(m.DrawnPrefixes, p.String())
	}
	for _, s := range r.Sightings {
		m.Sightings = append(m.Sightings, &pb.Sighting{Address: s.Addr.String(), Draws: int32(s.Draws), Prefixes: s.Prefixes, Appeared: s.Appeared})
	}
	return m
}

func encodeHolders(holders []census.Holder) []*pb.Holder {
	list := make([]*pb.Holder, len(holders))
	for i, h := range holders {
		list[i] = &pb.Holder{
			Prefixes: int32(h.Prefixes), PrefixesError: int32(h.PrefixesError),
			Share: h.Share, ShareError: h.ShareError, Appeared: int32(h.Appeared),
		}
		if h.ASN != 0 {
			list[i].Asn = &h.ASN
		} else {
			list[i].Block = new(h.Block.String())
		}
	}
	return list
}

// DecodeCensus is the inverse of EncodeCensus. No list of the report is nil.
func DecodeCensus(m *pb.CensusResponse) (census.Report, error) {
	signals := m.GetSignals()
	r := census.Report{
		Advice: m.GetAdvice(), Network: m.GetNetwork(), Node: m.GetNode(), TakenAt: m.GetTakenAt(), Grouping: m.GetGrouping(),
		Serving:      m.GetServing(),
		LivePrefixes: int(m.GetLivePrefixes()), LiveError: int(m.GetLiveError()),
		LiveIPv4: int(m.GetLiveIpv4()), IPv4Error: int(m.GetLiveIpv4Error()),
		LiveIPv6: int(m.GetLiveIpv6()), IPv6Error: int(m.GetLiveIpv6Error()),
		Appeared: int(m.GetAppeared()), AppearedError: int(m.GetAppearedError()),
		MinPrefixes: int(m.GetMinPrefixes()), SuggestedMinPrefixes: int(m.GetSuggestedMinPrefixes()),
		Draws: int(m.GetDraws()), WindowSeconds: int(m.GetWindowSeconds()),
		Signals: census.Signals{
			Flood: signals.GetFlood(), UnaskedPerSecond: signals.GetUnaskedPerSecond(),
			SuddenGrowth: signals.GetSuddenGrowth(), Growth: signals.GetGrowth(),
			LargeHolder: signals.GetLargeHolder(), Holder: signals.GetHolder(), HolderShare: signals.GetHolderShare(),
		},
	}
	var faults [6]error
	r.TopAS, faults[0] = decodeEach(m.GetTopAs(), decodeHolder)
	r.TopBlocks, faults[1] = decodeEach(m.GetTopBlocks(), decodeHolder)
	r.History, faults[2] = decodeEach(m.GetHistory(), decodeReading)
	r.Sightings, faults[3] = decodeEach(m.GetSightings(), decodeSighting)
	r.Files, faults[4] = decodeEach(m.GetFiles(), decodeFileShare)
	r.DrawnPrefixes, faults[5] = decodeEach(m.GetDrawnPrefixes(), netip.ParsePrefix)
	if err := errors.Join(faults[:]...); err != nil {
		return census.Report{}, fmt.Errorf("the census in the reply: %w", err)
	}
	return r, nil
}

func decodeEach[Message, Value any](list []Message, decode func(Message) (Value, error)) (values []Value, err error) {
	values = make([]Value, len(list))
	for i, m := range list {
		values[i], err = decode(m)
		if err != nil {
			return nil, err
		}
	}
	return values, nil
}

func decodeHolder(m *pb.Holder) (h census.Holder, err error) {
	h = census.Holder{
		ASN: m.GetAsn(), Prefixes: int(m.GetPrefixes()), PrefixesError: int(m.GetPrefixesError()),
		Share: m.GetShare(), ShareError: m.GetShareError(), Appeared: int(m.GetAppeared()),
	}
	if h.ASN == 0 {
		h.Block, err = netip.ParsePrefix(m.GetBlock())
	}
	return h, err
}

func decodeReading(m *pb.Reading) (census.Reading, error) {
	return census.Reading{SecondsAgo: int(m.GetSecondsAgo()), LivePrefixes: int(m.GetLivePrefixes()), UnaskedPerSecond: m.GetUnaskedPerSecond()}, nil
}

func decodeFileShare(m *pb.FileShare) (census.FileShare, error) {
	return census.FileShare{Kind: m.GetKind(), Serial: m.GetSerial(), Digest: m.GetDigest(), Share: m.GetShare(), ShareError: m.GetShareError()}, nil
}

func decodeSighting(m *pb.Sighting) (census.Sighting, error) {
	addr, err := netip.ParseAddr(m.GetAddress())
	return census.Sighting{Addr: addr, Draws: int(m.GetDraws()), Prefixes: m.GetPrefixes(), Appeared: m.GetAppeared()}, err
}
