package apiconv

import (
	"testing"
	"time"

	"github.com/tessellate/peersample"
)

func TestEveryOptionOfARequestReachesTheDaemon(t *testing.T) {
	want := peersample.Request{Count: 20, AllowPartial: true, MinDistinct: 12, Pace: 40, Missed: 3, Open: 2}
	if got := DecodeRequest(EncodeRequest(want)); got != want {
		t.Errorf("a round's request became %+v", got)
	}
	if got := DecodePollRequest(EncodePollRequest(peersample.PollRequest{Request: want})); got.Request != want {
		t.Errorf("a poll's request became %+v", got)
	}
}

func TestAStreamsOwnIntervalStatesItsPaceUnlessItStatesLess(t *testing.T) {
	for stated, want := range map[int32]int{0: 20, 80: 20, 5: 5} {
		m := EncodePacedRequest(peersample.StreamRequest{Request: peersample.Request{Count: 20}, Interval: time.Second})
		m.Round.Pace = stated
		if got := DecodeStreamRequest(m).Pace; got != want {
			t.Errorf("with a pace of %d stated it is %d, want %d", stated, got, want)
		}
	}
}
