package server

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"strings"
	"testing"
)

func TestStreamsInLinesHeedTheHeadersThatPollDoes(t *testing.T) {
	web := newRig(t).httpClient(t, false)
	for _, c := range []struct {
		header, value, poll string
		packed              bool
		want                int
	}{
		{"Connect-Timeout-Ms", "20", `{"count":1,"query":"YmUgc2xvdw=="}`, false, http.StatusGatewayTimeout},
		{"Connect-Timeout-Ms", "soon", `{"count":1}`, false, http.StatusBadRequest},
		{"Content-Encoding", "gzip", `{"count":1}`, true, http.StatusOK},
		{"Content-Encoding", "gzip", `{"count":1}`, false, http.StatusBadRequest},
		{"Content-Encoding", "gzip", `{"count":1}` + strings.Repeat(" ", 1<<20), true, http.StatusTooManyRequests},
		{"Content-Encoding", "br", `{"count":1}`, false, http.StatusNotImplemented},
	} {
		for method, message := range map[string]string{"Poll": c.poll, "StreamVotes": `{"poll":` + c.poll + `}`} {
			body := bytes.NewBufferString(message)
			if c.packed {
				body.Reset()
				packer := gzip.NewWriter(body)
				_, _ = io.WriteString(packer, message) // Close reports it
				check(t, packer.Close())
			}
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, serviceURL+method, body)
			check(t, err)
			request.Header = http.Header{"Content-Type": {"application/json"}, c.header: {c.value}}
			response, err := web.Do(request)
			check(t, err)
			reply, err := io.ReadAll(response.Body)
			response.Body.Close()
			lastLine := c.want == http.StatusGatewayTimeout && bytes.Contains(reply, []byte("deadline_exceeded"))
			if err != nil || response.StatusCode != c.want && !lastLine {
				t.Errorf("%s with %s: %s gets %d %.200s, %v", method, c.header, c.value, response.StatusCode, reply, err)
			}
		}
	}
}
