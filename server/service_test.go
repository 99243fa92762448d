package server

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/api/apiconv"
)

func TestSampleJSON(t *testing.T) {
	r := newRig(t)
	code, body := postJSON(t, r.httpClient(t, false), "Sample", `{"count":1}`)
	var got map[string]any
	if err := json.Unmarshal([]byte(body), &got); err != nil || code != http.StatusOK {
		t.Fatal(code, body, err)
	}
	expires := got["peers"].([]any)[0].(map[string]any)["expiresAt"].(string)
	at, err := time.Parse(time.RFC3339, expires)
	drawn, _ := time.Parse(time.RFC3339, got["drawnAt"].(string))
	if err != nil || !at.After(time.Now()) || at.Sub(drawn) != 30*time.Second {
		t.Errorf("expiresAt %q, and drawnAt %v: %v", expires, drawn, err)
	}
	want := map[string]any{"distinct": 1.0, "tooSoon": 0.0, "reach": 0.98, "drawnAt": got["drawnAt"], "peers": []any{map[string]any{
		"id": "01" + strings.Repeat("00", 31), "address": "127.9.0.1:7946", "prefix": "127.9.0.0/16", "ageMs": 0.0,
		"expiresAt": expires, "serviceAddress": "127.9.0.1:9651", "serviceKey": strings.Repeat("ab", 64),
	}}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v\nwant %v", got, want)
	}
}

func TestRefusalsReachEveryClient(t *testing.T) {
	r := newRig(t)
	for _, reason := range []error{peersample.ErrTooFewPeers, peersample.ErrCatchingUp, peersample.ErrCutOff} {
		want := &peersample.Refusal{Reason: reason, Have: 5, Need: 8}
		r.fake.refuse(want)

		code, body := postJSON(t, r.httpClient(t, false), "Sample", `{"count":20}`)
		var reply struct {
			Code, Message string
			Details       []struct{ Type string }
		}
		check(t, json.Unmarshal([]byte(body), &reply))
		if code != http.StatusServiceUnavailable || reply.Code != "unavailable" || !strings.HasPrefix(reply.Message, reason.Error()+": ") ||
			len(reply.Details) != 1 || reply.Details[0].Type != "peersample.v1.Refusal" {
			t.Errorf("%v: got %d %s", reason, code, body)
		}

		_, err := r.client.Sample(20)
		if got, ok := errors.AsType[*peersample.Refusal](err); !ok || *got != *want || !errors.Is(err, reason) {
			t.Errorf("the client got %v, want %v", err, want)
		}
	}
	if round, err := r.client.SampleRound(peersample.Request{Count: 3, AllowPartial: true}); err != nil || !round.Partial {
		t.Errorf("a partial round: %+v, %v", round, err)
	}
}

func TestBadRequestsNameTheCause(t *testing.T) {
	r := newRig(t)
	c := r.httpClient(t, false)
	for _, test := range []struct{ method, body, want string }{
		{"Sample", `{"count":0}`, "count is 0, and must be from 1 to 1000"},
		{"Sample", ``, "count is 0"},
		{"Sample", `{"count":-1}`, "count is -1"},
		{"Sample", `{"count":5000000}`, "count is 5000000"},
		{"Sample", `{"count":5000000000}`, "count"},
		{"Sample", `{"count":2,"minDistinct":3}`, "minDistinct is 3"},
		{"Sample", `{"count":2,"minDistinkt":2}`, "minDistinkt"},
		{"Sample", `{"count":`, "EOF"},
		{"Sample", `{"count":2` + strings.Repeat(" ", maxRequestBytes) + `}`, "larger than"},
		{"SetServing", `{}`, "serving is required"},
		{"SetServing", `{"serving":true,"expiresIn":"0s"}`, "must be positive"},
		{"SetService", `{"servicePort":9651}`, "are required"},
		{"SetService", `{"serviceKey":"cafe"}`, "are required"},
		{"SetService", `{"servicePort":65536,"serviceKey":"cafe"}`, "65535"},
		{"SetService", `{"servicePort":1,"serviceKey":"yv4="}`, "hexadecimal"},
		{"SetMinPrefixes", `{"minPrefixesIpv4":9}`, "minPrefixes is required"},
		{"SetServing", `{"serving":false,"expiresIn":"-5s"}`, "must be positive"},
	} {
		if code, body := postJSON(t, c, test.method, test.body); code/100 != 4 || !strings.Contains(body, test.want) {
			t.Errorf("%s %.40s: got %d %s, want %q", test.method, test.body, code, body, test.want)
		}
	}
}

func TestControlsReachTheNode(t *testing.T) {
	r := newRig(t)
	check(t, r.client.SetServing(t.Context(), true, 0))
	status, err := r.client.Status(t.Context())
	if err != nil || !status.GetOffered() || status.GetServicePort() != 9651 || !status.GetWarnings().GetFloorTooLow() ||
		status.GetLivePrefixes() != 40 || status.GetCounters()["dropped_malformed"] != 3 {
		t.Errorf("status %v, %v", status, err)
	}
	check(t, r.client.SetServing(t.Context(), false, time.Minute))
	check(t, r.client.ResetReach(t.Context()))
	if got := r.fake.told(); got.offered || got.expiry != time.Minute || got.resets != 1 {
		t.Errorf("the node has %+v", got)
	}
	check(t, r.client.SetServing(t.Context(), true, 10*time.Second))
	if got := r.fake.told(); !got.offered || got.expiry != 10*time.Second {
		t.Errorf("after a lease the node has %+v", got)
	}
	check(t, r.client.SetStandby(t.Context(), true, time.Hour))
	if got := r.fake.told(); !got.standby || got.expiry != time.Hour {
		t.Errorf("on standby the node has %+v", got)
	}

	floors := peersample.Floors{All: 8000}
	check(t, r.client.SetMinPrefixes(t.Context(), floors))
	// The second would wrap around to 8 in the message.
	for _, bad := range []int{-1, 1<<32 + 8} {
		if err := r.client.SetMinPrefixes(t.Context(), peersample.Floors{All: bad}); !errors.Is(err, peersample.ErrInvalidRequest) {
			t.Errorf("a floor of %d: %v", bad, err)
		}
	}
	if got := r.fake.told().floors; got != floors {
		t.Errorf("the floors are %+v", got)
	}
}

func TestCensusHasSightingsOnRequest(t *testing.T) {
	r := newRig(t)
	if code, body := postJSON(t, r.httpClient(t, false), "Census", ""); code != http.StatusOK || !strings.Contains(body, "12000") || strings.Contains(body, "2001:") {
		t.Errorf("got %d %.500s", code, body)
	}
	if report, err := r.client.Census(t.Context()); err != nil || report.LivePrefixes != 12_000 || !slices.Equal(report.Sightings, r.fake.Census().Sightings) {
		t.Errorf("got %d prefixes and %d sightings, %v", report.LivePrefixes, len(report.Sightings), err)
	}
}

func TestConcurrentCallersGetTheirOwnRounds(t *testing.T) {
	r := newRig(t)
	var callers sync.WaitGroup
	for count := 1; count <= 40; count++ {
		callers.Go(func() {
			for range 10 {
				// A call that is given up must not leave its reply for the next.
				ctx, cancel := context.WithCancel(t.Context())
				go cancel()
				_, _ = r.client.SampleContext(ctx, peersample.Request{Count: 100})
				if round, err := r.client.SampleContext(t.Context(), peersample.Request{Count: count}); err != nil || len(round.Peers) != count {
					t.Errorf("asked for %d, got %d, %v", count, len(round.Peers), err)
				}
			}
		})
	}
	callers.Wait()
}

func TestBusyChannelThatReadsGetsEveryLargeRound(t *testing.T) {
	api := newRig(t).grpc(t)
	var callers sync.WaitGroup
	for range 100 {
		callers.Go(func() {
			if reply, err := api.Sample(t.Context(), &pb.SampleRequest{Count: peersample.MaxCount}); len(reply.GetPeers()) != peersample.MaxCount {
				t.Errorf("got %d peers, %v", len(reply.GetPeers()), err)
			}
		})
	}
	callers.Wait()
}

func TestWebPagesAreRefused(t *testing.T) {
	r := newRig(t)
	request := httptest.NewRequest(http.MethodPost, serviceURL+"ResetReach", strings.NewReader("{}"))
	request.Header = http.Header{"Content-Type": {"application/json"}, "Origin": {"http://page.example"}}
	reply := httptest.NewRecorder()
	r.handler().ServeHTTP(reply, request)
	if reply.Code != http.StatusForbidden || r.fake.resets != 0 {
		t.Errorf("got %d and %d resets", reply.Code, r.fake.resets)
	}
}

func TestMetrics(t *testing.T) {
	r := newRig(t)
	handler := metricsHandler(r.service)
	r.fake.refuse(&peersample.Refusal{Reason: peersample.ErrCutOff})
	reply := httptest.NewRecorder()
	handler.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	for _, want := range []string{
		"peersample_serving 0", `peersample_refusing{reason="cut_off"} 1`, `peersample_refusing{reason="catching_up"} 0`,
		"peersample_floor_too_low 1", "peersample_floor_too_high 0", `peersample_largest_holder_share{holder="AS64496"} 0.17`,
		`peersample_prefixes{kind="live"} 40`, `peersample_dropped_packets_total{cause="malformed"} 3`,
	} {
		if !strings.Contains(reply.Body.String(), "\n"+want+"\n") {
			t.Errorf("no %q in\n%s", want, reply.Body)
		}
	}
}

func TestASmallHolderBeginsNoSeries(t *testing.T) {
	if label := holderLabel(peersample.Signals{Holder: "AS64496", HolderShare: 0.03}); label != "" {
		t.Errorf("it is labelled %q", label)
	}
}

func TestEveryCounterIsPublished(t *testing.T) {
	var c peersample.Counters
	want := 0
	for _, group := range []reflect.Value{reflect.ValueOf(&c).Elem(), reflect.ValueOf(&c.Polling).Elem()} {
		for _, field := range reflect.VisibleFields(group.Type()) {
			if field.Type.Kind() != reflect.Struct {
				want++
				if name := field.Tag.Get("json"); name == "" || field.Tag.Get("help") == "" && !strings.HasPrefix(name, "dropped_") {
					t.Errorf("the counter %s needs the tags json and help", field.Name)
				}
				group.FieldByIndex(field.Index).SetUint(uint64(want))
			}
		}
	}
	got := map[uint64]bool{}
	status, err := apiconv.EncodeStatus(peersample.Status{Counters: c})
	check(t, err)
	for _, value := range status.GetCounters() {
		got[value] = true
	}
	if len(got) != want {
		t.Errorf("the status has %d of the node's %d counters", len(got), want)
	}
}

func TestCallWithAsMuchMetadataAsGRPCSuggestsIsServed(t *testing.T) {
	ctx, info := connect.NewClientContext(t.Context())
	info.RequestHeader().Set("Trace", strings.Repeat("t", 8000))
	_, err := newRig(t).grpc(t).Sample(ctx, &pb.SampleRequest{Count: 1})
	check(t, err)
}
