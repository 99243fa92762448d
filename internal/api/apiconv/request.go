package apiconv

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// EncodeRequest needs a valid request, whose numbers fit the message. Its reply needs RestoreRepeats.
func EncodeRequest(r peersample.Request) *pb.SampleRequest {
	return &pb.SampleRequest{
		Count: int32(r.Count), AllowPartial: r.AllowPartial, MinDistinct: int32(r.MinDistinct), OmitRepeats: true,
		Pace: capped(r.Pace), Missed: capped(r.Missed), Open: capped(r.Open),
	}
}

// capped fits a number that has no limit of its own into a message.
func capped(n int) int32 { return int32(min(n, math.MaxInt32)) }

// roundRequest is what a SampleRequest and a PollRequest have in common.
type roundRequest interface {
	GetCount() int32
	GetAllowPartial() bool
	GetMinDistinct() int32
	GetPace() int32
	GetMissed() int32
	GetOpen() int32
}

// DecodeRequest is the inverse of EncodeRequest. It does not validate.
func DecodeRequest(m roundRequest) peersample.Request {
	return peersample.Request{
		Count: int(m.GetCount()), AllowPartial: m.GetAllowPartial(), MinDistinct: int(m.GetMinDistinct()),
		Pace: int(m.GetPace()), Missed: int(m.GetMissed()), Open: int(m.GetOpen()),
	}
}

// EncodePacedRequest needs a valid request, of a reader that keeps the schedule itself. The daemon's own is
// always ahead of it, so each round is drawn as it is asked for.
func EncodePacedRequest(r peersample.StreamRequest) *pb.StreamRoundsRequest {
	return &pb.StreamRoundsRequest{
		Round: EncodeRequest(pacedBy(r.Request, r.Interval)), OwnInterval: durationpb.New(r.Interval),
		Interval: durationpb.New(peersample.MinInterval), Ahead: durationpb.New(peersample.MaxAhead),
	}
}

// pacedBy has a request state the pace of its reader's own interval, if it has one, unless it states less.
func pacedBy(r peersample.Request, interval time.Duration) peersample.Request {
	if interval > 0 {
		pace := max(int(time.Duration(r.Count)*time.Second/interval), 1)
		r.Pace = min(cmp.Or(r.Pace, pace), pace)
	}
	return r
}

// DecodeStreamRequest does not validate.
func DecodeStreamRequest(m *pb.StreamRoundsRequest) peersample.StreamRequest {
	return peersample.StreamRequest{
		Request:  pacedBy(DecodeRequest(m.GetRound()), m.GetOwnInterval().AsDuration()),
		Interval: m.GetInterval().AsDuration(), Ahead: m.GetAhead().AsDuration(), Bunch: int(m.GetBunch()),
	}
}

// EncodeFloors fails for a floor that would become another number in the message.
func EncodeFloors(f peersample.Floors) (*pb.SetMinPrefixesRequest, error) {
	m := &pb.SetMinPrefixesRequest{MinPrefixes: int32(f.All)}
	if DecodeFloors(m) != f {
		return nil, fmt.Errorf("%w: floor %d: must be from 0 to %d", peersample.ErrInvalidRequest, f.All, math.MaxInt32)
	}
	return m, nil
}

// DecodeFloors is the inverse of EncodeFloors.
func DecodeFloors(m *pb.SetMinPrefixesRequest) peersample.Floors {
	return peersample.Floors{All: int(m.GetMinPrefixes())}
}
