package record

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestRepliesSurviveTheTrace(t *testing.T) {
	const round = `{"peers":[{"id":"ab","address":"127.9.0.1:7946","ageMs":4100}],"distinct":1}`
	cases := []struct {
		call Call
		want string
	}{
		{Call{Status: 200, Body: round}, "round [127.9.0.1:7946] [ab] 0 "},
		{Call{Status: 200, Stream: true, Body: `{"number":"7","round":` + round + `}`}, "round [127.9.0.1:7946] [ab] 7 "},
		{Call{Status: 503, Body: `{"code":"unavailable","message":"cut_off: 5 of 40"}`}, "refusal [] [] 0 cut_off"},
		{Call{Status: 200, Stream: true, Body: `{"number":"8","refusal":{"reason":"R","message":"catching_up: x"}}`}, "refusal [] [] 8 catching_up"},
		{Call{Status: 200, Body: `{}`}, "broken [] [] 0 neither a round nor a refusal: {}"},
		{Call{Status: 500, Body: `oops`}, "broken [] [] 0 neither a round nor a refusal: oops"},
	}
	dir := t.TempDir()
	w, err := Create(filepath.Join(dir, "trace-0.jsonl.gz"), time.Now())
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		w.Write(Event{Kind: Reply, Node: "127.1.0.1:1", Call: &c.call})
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	events, err := Load(dir)
	if err != nil || len(events) != len(cases) {
		t.Fatalf("%d events, error %v", len(events), err)
	}
	for i, e := range events {
		if got := fmt.Sprintf("%s %v %v %d %s", e.Kind, e.Peers, e.IDs, e.Call.Answer.Number, e.Reason); got != cases[i].want {
			t.Errorf("got %q, want %q", got, cases[i].want)
		}
	}
}

func TestABadLineIsNamed(t *testing.T) {
	for _, line := range []string{
		`{"t":1,"event":"up"`,
		`{"t":1,"event":"up","node":"nowhere"}`,
		`{"t":1,"event":"dance","node":"1.2.3.4:5"}`,
		`{"t":1,"event":"round","node":"1.2.3.4:5","peers":["1.2.3.4:6"]}`,
	} {
		_, err := appendTrace(nil, strings.NewReader("{\"event\":\"split\"}\r\n\r\n"+line))
		if err == nil || !strings.Contains(err.Error(), "line 3") {
			t.Errorf("%s: error %v", line, err)
		}
	}
}

func TestPrefix(t *testing.T) {
	for address, want := range map[string]string{
		"1.2.3.4:5": "1.2.0.0/16", "[::ffff:1.2.3.4]:5": "1.2.0.0/16", "[2a00:1:2::3]:5": "2a00::/28",
	} {
		if got := Prefix(address).String(); got != want {
			t.Errorf("%s is in %s, want %s", address, got, want)
		}
	}
}

func TestAttackers(t *testing.T) {
	ranges, err := Attackers("\ufeffhonest 1.2.3.4:5\r\n\r\nAttacker 73.109.0.0/16 160 # many\r\n")
	if err != nil || fmt.Sprint(ranges) != "[73.109.0.0/16]" {
		t.Errorf("got %v, %v", ranges, err)
	}
	if _, err := Attackers("\nattacker 73.109.0.0 1"); err == nil || !strings.Contains(err.Error(), "line 2") {
		t.Errorf("error %v", err)
	}
}

func FuzzParsers(f *testing.F) {
	f.Add(`{"event":"reply","node":"1.2.3.4:5","call":{"stream":true,"status":200,"body":"{\"round\":null}"}}`)
	f.Add("attacker 73.109.0.0/16 160")
	f.Fuzz(func(t *testing.T, text string) {
		if e, err := parseEvent([]byte(text)); err == nil && e.Kind == Round && len(e.Peers) != len(e.IDs) {
			t.Errorf("accepted %+v", e)
		}
		ranges, _ := Attackers(text)
		for _, r := range ranges {
			if !r.IsValid() {
				t.Errorf("accepted %v", r)
			}
		}
	})
}
