package apiconv

import (
	"encoding/json"
	"fmt"
	"net/netip"

	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/node/report/census"
)

// EncodeCensus returns the message for a report. Its two long lists do not go through JSON.
func EncodeCensus(r census.Report) (*pb.CensusResponse, error) {
	drawn := r.DrawnPrefixes
	r.DrawnPrefixes = nil
	m := new(pb.CensusResponse)
	err := byName(r, m)
	for _, p := range drawn {
		m.DrawnPrefixes = append(m.DrawnPrefixes, p.String())
	}
	for _, s := range r.Sightings {
		m.Sightings = append(m.Sightings, &pb.Sighting{
			Address: s.Addr.String(), Draws: int32(s.Draws), Hosts: int32(s.Hosts), Prefixes: s.Prefixes, Appeared: s.Appeared, NewPrefixes: s.New, OfPrefix: s.OfPrefix,
		})
	}
	return m, err
}

// DecodeCensus is the inverse of EncodeCensus, and uses the message up. No list of the report is nil.
func DecodeCensus(m *pb.CensusResponse) (r census.Report, _ error) {
	drawn, sightings := m.GetDrawnPrefixes(), m.GetSightings()
	m.DrawnPrefixes, m.Sightings = nil, nil
	text, err := JSON("json").Marshal(m)
	if err == nil {
		err = json.Unmarshal(text, &r)
	}
	r.DrawnPrefixes, r.Sightings = make([]netip.Prefix, len(drawn)), make([]census.Sighting, len(sightings))
	for i := 0; err == nil && i < len(drawn); i++ {
		r.DrawnPrefixes[i], err = netip.ParsePrefix(drawn[i])
	}
	for i := 0; err == nil && i < len(sightings); i++ {
		s := sightings[i]
		r.Sightings[i] = census.Sighting{
			Draws: int(s.GetDraws()), Hosts: int(s.GetHosts()), Prefixes: s.GetPrefixes(), Appeared: s.GetAppeared(), New: s.GetNewPrefixes(), OfPrefix: s.GetOfPrefix(),
		}
		r.Sightings[i].Addr, err = netip.ParseAddr(s.GetAddress())
	}
	if err != nil {
		return census.Report{}, fmt.Errorf("the census in the reply: %w", err)
	}
	return r, nil
}
