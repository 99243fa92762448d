package daemon

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/tessellate/peersample"
)

func rawSample(body string, headers ...string) string {
	return fmt.Sprintf("%sHost: localhost\r\n%scontent-type: application/json\r\nContent-Length: %d\r\n\r\n%s",
		sampleLine, strings.Join(append(headers, ""), "\r\n"), len(body), body)
}

// converse sends text in pieces on one connection, and reads that many replies.
// The second result says which of them came the long way.
func (r *rig) converse(t *testing.T, text string, piece, replies int) (got []string, long []bool) {
	conn, err := net.Dial("unix", r.path)
	check(t, err)
	defer conn.Close()
	for ; text != ""; text = text[min(piece, len(text)):] {
		_, err := io.WriteString(conn, text[:min(piece, len(text))])
		check(t, err)
	}
	reader := bufio.NewReader(conn)
	for range replies {
		response, err := http.ReadResponse(reader, nil)
		check(t, err)
		body, err := io.ReadAll(response.Body)
		check(t, errors.Join(err, response.Body.Close()))
		// Protobuf's JSON has a space after each comma in some builds.
		body = regexp.MustCompile(`"expiresAt":"[^"]*"`).ReplaceAll(bytes.ReplaceAll(body, []byte(", "), []byte(",")), nil)
		got = append(got, fmt.Sprint(response.Status, response.Header["Content-Type"], string(body)))
		long = append(long, response.Header.Get("Date") != "")
	}
	return got, long
}

func TestShortcutAnswersAsConnectDoes(t *testing.T) {
	r := newRig(t)
	for _, refusal := range []*peersample.Refusal{nil, {Reason: peersample.ErrCutOff, Have: 5, Need: 8}} {
		r.fake.refuse(refusal)
		for _, body := range []string{`{"count":20}`, `{"count":1000,"allowPartial":true}`, `{"count":0}`, ``} {
			for _, piece := range []int{7, maxPlainCall} {
				usual, unusual := rawSample(body, "User-Agent: curl/8", "Accept: */*"), rawSample(body, "X-Trace: 1")
				got, long := r.converse(t, usual+usual+unusual+usual, piece, 4)
				if fmt.Sprint(long) != "[false false true true]" || got[0] != got[2] || got[1] != got[2] || got[3] != got[2] {
					t.Errorf("%s in pieces of %d: long way %v, replies %.300q", body, piece, long, got)
				}
			}
		}
	}
}

func TestShortcutLetsNoWebPageIn(t *testing.T) {
	got, _ := newRig(t).converse(t, rawSample(`{"count":1}`, "Origin: http://page.example"), maxPlainCall, 1)
	if !strings.HasPrefix(got[0], "403") {
		t.Errorf("got %s", got[0])
	}
}

func TestConcurrentCallersGetTheirOwnRounds(t *testing.T) {
	r := newRig(t)
	var callers sync.WaitGroup
	for count := 1; count <= 40; count++ {
		callers.Go(func() {
			for range 20 {
				// A call that is given up must not leave its reply for the next.
				ctx, cancel := context.WithCancel(t.Context())
				go cancel()
				_, _ = r.client.SampleContext(ctx, peersample.Request{Count: 100})
				if peers, err := r.client.Sample(count); err != nil || len(peers) != count {
					t.Errorf("asked for %d, got %d, %v", count, len(peers), err)
				}
			}
		})
	}
	callers.Wait()
}

// FuzzPlainCall holds the shortcut to net/http's reading of whatever it takes.
func FuzzPlainCall(f *testing.F) {
	f.Add([]byte(rawSample(`{"count":20}`, "Connection: keep-alive") + "POST"))
	f.Add([]byte(rawSample("0\r\n\r\n", "Transfer-Encoding: chunked")))
	f.Add([]byte(rawSample("{}", "Content-Length: 1")))
	f.Add([]byte(rawSample("{}", "Accept: "+strings.Repeat("a", maxPlainCall))[:maxPlainCall]))
	f.Fuzz(func(t *testing.T, data []byte) {
		call, verdict := scanPlainCall(data)
		if verdict == incomplete && len(data) >= maxPlainCall {
			t.Fatal("it waits for more with a full buffer")
		}
		if verdict != plain {
			return
		}
		reader := bufio.NewReader(bytes.NewReader(data))
		request, err := http.ReadRequest(reader)
		check(t, err)
		body, err := io.ReadAll(request.Body)
		check(t, err)
		rest, err := io.ReadAll(reader)
		check(t, err)
		if !bytes.Equal(body, call.body) || !bytes.Equal(rest, data[call.size:]) || request.Close ||
			call.json != (request.Header.Get("Content-Type") == jsonType) || request.Header.Get("Origin") != "" {
			t.Fatalf("the shortcut read %+v, and net/http %+v with body %q", call, request, body)
		}
	})
}
