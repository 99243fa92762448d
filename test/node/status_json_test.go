package node

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
)

func TestStatusInJSONIsReadable(t *testing.T) {
	status := peersample.Status{
		ID: peersample.ID{0xab}, For: 1234567 * time.Microsecond, Families: peersample.Families{IPv6: true},
		Refusal: &peersample.Refusal{Reason: peersample.ErrCutOff, Have: 5, Need: 9},
	}
	status.Counters.Samples, status.Counters.Polling.Votes = 3, 4
	text, err := json.Marshal(status)
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		`"id":"ab00`, `"stateAge":"1.235s"`, `"families":["ipv6"]`, `"reason":"cut_off"`, `"need":9`, `"samples":3`, `"poll_votes":4`, `"serviceKey":""`,
	} {
		if !strings.Contains(string(text), want) {
			t.Errorf("no %s in %s", want, text)
		}
	}
}
