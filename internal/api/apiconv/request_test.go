package apiconv

import (
	"testing"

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
