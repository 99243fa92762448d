package server

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/api/pipe"
	"github.com/tessellate/peersample/test/bubble"
)

// openPipe sends its first request without waiting for the upgrade.
func (r *rig) openPipe(t *testing.T, method, first string) (send func(string), receive func() (string, bool)) {
	conn, err := bubble.Dial("unix", r.path)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	_, err = io.WriteString(conn, "GET "+serviceURL+method+" HTTP/1.1\r\nHost: x\r\nConnection: upgrade\r\nUpgrade: pipe+json\r\n\r\n"+envelope(first))
	check(t, err)
	in := bufio.NewReader(conn)
	response, err := http.ReadResponse(in, nil) //nolint:bodyclose // it ends with conn
	if err != nil || response.StatusCode != http.StatusSwitchingProtocols {
		t.Fatal(response, err)
	}
	send = func(request string) {
		_, err := io.WriteString(conn, envelope(request))
		check(t, err)
	}
	return send, func() (string, bool) {
		message, failed, err := pipe.Read(in, nil, 1<<20)
		check(t, err)
		return string(message), failed
	}
}

func TestPipeOutlivesFailuresAndNamesTheirCauses(t *testing.T) {
	r := newRig(t)
	send, receive := r.openPipe(t, "Sample", `{"count":1}`)
	expect := func(wantFailed bool, wants ...string) {
		t.Helper()
		reply, failed := receive()
		for _, want := range wants {
			if failed != wantFailed || !strings.Contains(reply, want) {
				t.Errorf("want %q, got %v %s", want, failed, reply)
			}
		}
	}
	expect(false, "127.9.0.1:7946")
	send("{\"cou\xffnt\":")
	expect(true, "invalid_argument")
	send(`{"count":0}`)
	expect(true, "invalid_argument", "count is 0")
	r.fake.refuse(&peersample.Refusal{Reason: peersample.ErrCutOff})
	send(`{"count":1}`)
	expect(true, "unavailable", "REFUSAL_REASON_CUT_OFF")
	r.fake.refuse(nil)
	send(`{"count":1}`)
	expect(false, "127.9.0.1:7946")
	send(strings.Repeat(" ", maxRequestBytes+1))
	expect(true, "resource_exhausted", "too large")
}

func TestClientOutlivesARestart(t *testing.T) {
	r := newRig(t)
	_, err := r.client.Sample(1)
	check(t, err)
	r.stop()
	next := newRigAt(t, r.path)
	_, err = r.client.Sample(1)
	check(t, err)
	if r.fake.drawn() != 1 || next.fake.drawn() != 1 {
		t.Error("the call went to the server that had stopped")
	}
}
