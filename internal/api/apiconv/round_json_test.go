package apiconv

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/tessellate/peersample"
)

func anyRound(t *rapid.T) peersample.Round {
	round := someRound()
	round.Peers = slices.Repeat(round.Peers, 4)[:rapid.IntRange(0, 8).Draw(t, "count")]
	round.Distinct = rapid.IntRange(0, 4).Draw(t, "distinct")
	round.Reach = rapid.Float64Range(0, 1).Draw(t, "reach")
	round.DrawnAt = time.UnixMicro(rapid.Int64Range(0, 2e15).Draw(t, "drawn"))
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

func anyElapsed(t *rapid.T) time.Duration {
	return time.Duration(rapid.Int64Min(0).Draw(t, "elapsed"))
}

func checkAgainstProtojson(t *rapid.T, m proto.Message) {
	ours, _ := JSON("json").Marshal(m)
	theirs, _ := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(m)
	var got, want any
	if json.Unmarshal(ours, &got) != nil || json.Unmarshal(theirs, &want) != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %s\nwant %s", ours, theirs)
	}
}

func TestRoundsAreWrittenAsProtojsonWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		checkAgainstProtojson(t, EncodeRound(anyRound(t)))
		checkAgainstProtojson(t, new(Encoder).Event(peersample.Event{Number: rapid.Uint64().Draw(t, "number"), Elapsed: anyElapsed(t), Round: anyRound(t)}))
	})
}

// One encoder makes all the messages, so that none may keep a part of the last.
func TestPollsAreWrittenAsProtojsonWould(t *testing.T) {
	encoder, data := new(Encoder), rapid.SliceOfN(rapid.Byte(), 0, 2)
	rapid.Check(t, func(t *rapid.T) {
		round := anyRound(t)
		result := peersample.PollResult{
			Query: data.Draw(t, "query"), Quorum: rapid.IntRange(0, 2).Draw(t, "quorum"),
			Distinct: round.Distinct, TooSoon: rapid.IntRange(0, 2).Draw(t, "too soon"), Reach: round.Reach, Partial: round.Partial, AskedAt: round.DrawnAt,
		}
		var queries []peersample.Query
		events := []peersample.PollEvent{{Refusal: peersample.ErrExpired}, {}}
		for _, peer := range round.Peers {
			vote := peersample.Vote{Peer: peer, Err: rapid.SampledFrom([]error{nil, nil, peersample.ErrNoReply, peersample.ErrNotAwaited}).Draw(t, "error")}
			if vote.Err == nil {
				vote.Reply = data.Draw(t, "reply")
			}
			result.Votes, events = append(result.Votes, vote), append(events, peersample.PollEvent{Arrived: &vote})
			queries = append(queries, peersample.Query{ID: rapid.Uint64().Draw(t, "id"), From: peer.Addr, Data: vote.Reply})
		}
		events[1].PollResult = result
		for _, event := range events {
			event.Number, event.Elapsed = rapid.Uint64().Draw(t, "number"), anyElapsed(t)
			if kept := encoder.PollEvent(event); !proto.Equal(kept, new(Encoder).PollEvent(event)) {
				t.Fatalf("a used encoder makes %v", kept)
			}
			checkAgainstProtojson(t, encoder.PollEvent(event))
			checkAgainstProtojson(t, encoder.VotesEvent(event))
		}
		checkAgainstProtojson(t, encoder.VotesEvent(peersample.PollEvent{Asked: &round}))
		checkAgainstProtojson(t, EncodePollResult(result))
		checkAgainstProtojson(t, EncodeQueries(queries))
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
