package server

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
	"github.com/tessellate/peersample/test/bubble"
)

const healthURL = "http://localhost/grpc.health.v1.Health/"

func fetch(t *testing.T, c *http.Client, method, url, body string) string {
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	check(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := c.Do(request)
	check(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	check(t, err)
	return response.Status + " " + string(text)
}

func TestProbesTellARefusalFromAHang(t *testing.T) {
	r := newRig(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer r.serveMonitoring(t.Context(), listener, slog.New(slog.DiscardHandler), make(chan error, 1))()
	// Scrapers that stall take every connection.
	for range 2 * maxScrapers {
		conn, err := net.Dial("tcp", listener.Addr().String())
		check(t, err)
		defer conn.Close()
	}
	web, api := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, r.httpClient(t, true)
	for _, state := range []struct {
		refusal *peersample.Refusal
		idle    time.Duration
		want    [4]string
	}{
		{nil, time.Second, [...]string{"200 OK", "200 OK", "STATUS_SERVING", "STATUS_SERVING"}},
		{&peersample.Refusal{Reason: peersample.ErrCutOff}, 0, [...]string{"200 OK", "503 Service Unavailable cut_off", "STATUS_SERVING", "NOT_SERVING"}},
		{nil, time.Minute, [...]string{"503 Service Unavailable the node's loop has not run for 1m", "503 ", "NOT_SERVING", "NOT_SERVING"}},
	} {
		r.fake.mu.Lock()
		r.fake.refusal, r.fake.idle = state.refusal, state.idle
		r.fake.mu.Unlock()
		for i, got := range []string{
			fetch(t, web, http.MethodGet, "http://"+listener.Addr().String()+"/healthz", ""),
			fetch(t, web, http.MethodGet, "http://"+listener.Addr().String()+"/readyz", ""),
			fetch(t, api, http.MethodPost, healthURL+"Check", "{}"),
			fetch(t, api, http.MethodPost, healthURL+"Check", `{"service":"peersample.v1.SamplerService"}`),
		} {
			if !strings.Contains(got, state.want[i]) {
				t.Errorf("%+v: probe %d gave %q", state, i, got)
			}
		}
	}
	if got := fetch(t, api, http.MethodPost, healthURL+"Check", `{"service":"other"}`); !strings.Contains(got, "not_found") {
		t.Errorf("an unknown service: %s", got)
	}
}

func TestHealthWatchSeesARefusal(t *testing.T) {
	r := newRig(t)
	conn, err := bubble.Dial("unix", r.path)
	check(t, err)
	defer conn.Close()
	call := rawCall("Watch", "application/connect+json", envelope(`{"service":"peersample.v1.SamplerService"}`))
	_, err = io.WriteString(conn, strings.Replace(call, serviceURL, healthURL, 1))
	check(t, err)
	next := messages(t, conn)
	first := string(next())
	r.fake.refuse(&peersample.Refusal{Reason: peersample.ErrCutOff})
	if second := string(next()); !strings.Contains(first, "STATUS_SERVING") || !strings.Contains(second, "NOT_SERVING") {
		t.Errorf("got %s, and then %s", first, second)
	}
}

func TestHealthWatchOfAnUnknownServiceStaysOpen(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		conn, err := bubble.Dial("unix", newRig(t).path)
		check(t, err)
		defer conn.Close()
		call := rawCall("Watch", "application/connect+json", envelope(`{"service":"other"}`))
		_, err = io.WriteString(conn, strings.Replace(call, serviceURL, healthURL, 1))
		check(t, err)
		check(t, conn.SetReadDeadline(time.Now().Add(2*watchEvery)))
		got, _ := io.ReadAll(conn) // until the deadline
		const lastChunk = "\r\n0\r\n\r\n"
		if strings.Count(string(got), "SERVICE_UNKNOWN") != 1 || strings.HasSuffix(string(got), lastChunk) {
			t.Errorf("got %q", got)
		}
	})
}

func TestReflectionDescribesEveryService(t *testing.T) {
	stream := grpcreflect.NewClient(newRig(t).httpClient(t, true), "http://localhost", connect.WithGRPC()).NewStream(t.Context())
	names, err := stream.ListServices()
	if err != nil || !slices.Contains(names, peersamplev1connect.SamplerServiceName) {
		t.Fatalf("got %v, %v", names, err)
	}
	for _, name := range names {
		if files, err := stream.FileContainingSymbol(name); len(files) == 0 {
			t.Errorf("%s has no file: %v", name, err)
		}
	}
	_, err = stream.Close()
	check(t, err)
}
