package apiconv

import (
	"reflect"
	"slices"
	"testing"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

func TestRepeatsAreOmittedOnlyOnRequestAndComeBack(t *testing.T) {
	for count := 2; count <= 7; count++ {
		round := someRound()
		round.Peers = slices.Repeat(round.Peers, 4)[:count]
		short, whole := AsAsked(round, EncodeRequest(peersample.Request{Count: count})), AsAsked(round, &pb.SampleRequest{})
		if len(short.Peers) != round.Distinct || len(whole.Peers) != count {
			t.Errorf("%d and %d of %d peers are sent", len(short.Peers), len(whole.Peers), count)
		}
		for _, sent := range []peersample.Round{short, whole} {
			if got := RestoreRepeats(sent, count); !reflect.DeepEqual(got, round) {
				t.Errorf("got %+v\nwant %+v", got, round)
			}
		}
	}
	if refused := RestoreRepeats(peersample.Round{}, 20); refused.Peers != nil {
		t.Errorf("a refusal has gained %d peers", len(refused.Peers))
	}
}
