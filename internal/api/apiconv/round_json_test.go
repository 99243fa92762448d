package apiconv

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"pgregory.net/rapid"

	"github.com/tessellate/peersample"
)

func anyRound(t *rapid.T) peersample.Round {
	round := someRound()
	round.Peers = slices.Repeat(round.Peers, 4)[:rapid.IntRange(0, 8).Draw(t, "count")]
	round.Distinct = rapid.IntRange(0, 4).Draw(t, "distinct")
	round.Reach = rapid.Float64Range(0, 1).Draw(t, "reach")
	round.Partial = rapid.Bool().Draw(t, "partial")
	if rapid.Bool().Draw(t, "streamed") {
		round.DueAt = time.Unix(1_800_000_000, 0)
	}
	if odd := rapid.IntRange(0, 8).Draw(t, "odd"); odd < len(round.Peers) {
		unit := rapid.SampledFrom([]int64{1, 10, 1e3, 1e5, 1e6, 1e8}).Draw(t, "unit")
		round.Peers[odd].ExpiresAt = time.Unix(1_800_000_000, unit*rapid.Int64Range(0, 9).Draw(t, "units"))
	}
	return round
}

func TestRoundsAreWrittenAsProtojsonWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := EncodeRound(anyRound(t))
		ours, _ := JSON("json").Marshal(m)
		theirs, _ := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(m)
		var got, want any
		if json.Unmarshal(ours, &got) != nil || json.Unmarshal(theirs, &want) != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %s\nwant %s", ours, theirs)
		}
	})
}

// A field that is added to the messages must be added to appendRoundJSON too.
func TestRoundsHaveNoOtherFields(t *testing.T) {
	full := someRound()
	full.DueAt = time.Now()
	m := EncodeRound(full)
	text, _ := JSON("json").Marshal(m)
	var round map[string]any
	if err := json.Unmarshal(text, &round); err != nil {
		t.Fatal(err)
	}
	peer := round["peers"].([]any)[0].(map[string]any)
	if len(round) != m.ProtoReflect().Descriptor().Fields().Len() || len(peer) != m.GetPeers()[0].ProtoReflect().Descriptor().Fields().Len() {
		t.Errorf("a field is missing from %s", text)
	}
}
