package blackbox

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/tessellate/peersample/audit/record"
)

const (
	service       = "http://localhost/peersample.v1.SamplerService/"
	sampleRequest = `{"count":20}`
	maxReply      = 1 << 18
	probeInterval = 500 * time.Millisecond
)

func streamRequest(ahead float64) string {
	return fmt.Sprintf(`{"round":%s,"interval":"%gs","ahead":"%gs"}`, sampleRequest, record.StreamInterval.Seconds(), ahead)
}

// envelope wraps the one message that opens a stream.
func envelope(message string) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

// client speaks the Connect protocol to one process. It sets no timeouts, so
// that a request waits through a freeze.
type client struct {
	node  string
	trace *record.Writer
	http  *http.Client
	// name is what it calls itself, if anything, and way is how it polls.
	name, way string
}

func newClient(node, socket string, trace *record.Writer) *client {
	dial := func(ctx context.Context, _, host string) (net.Conn, error) {
		if host == node { // its metrics address
			return new(net.Dialer).DialContext(ctx, "tcp", host)
		}
		return new(net.Dialer).DialContext(ctx, "unix", socket)
	}
	return &client{node: node, trace: trace, http: &http.Client{Transport: &http.Transport{DialContext: dial, DisableCompression: true}}}
}

func newPost(ctx context.Context, method, contentType string, body []byte) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, service+method, bytes.NewReader(body))
	if err == nil {
		request.Header.Set("Content-Type", contentType)
	}
	return request, err
}

func (c *client) post(ctx context.Context, method, contentType string, body []byte) (*http.Response, error) {
	request, err := newPost(ctx, method, contentType, body)
	if err != nil {
		return nil, err
	}
	if c.name != "" {
		request.Header.Set("Peersample-Client", c.name)
	}
	return c.http.Do(request)
}

// call gives a change the revision that the daemon names.
func (c *client) call(ctx context.Context, method, message string) (status int, body []byte, err error) {
	if !strings.HasPrefix(method, "Set") && method != "Publish" && method != "ResetReach" {
		return readReply(c.post(ctx, method, "application/json", []byte(message)))
	}
	request := map[string]any{"ifRevision": "0"}
	if err := json.Unmarshal([]byte(message), &request); err != nil {
		return 0, nil, err
	}
	for {
		status, body, err = readReply(c.post(ctx, method, "application/json", []byte(asJSON(request))))
		if _, sent := request["ifRevision"]; sent && strings.Contains(string(body), `unknown field \"ifRevision\"`) {
			delete(request, "ifRevision") // the daemon is of a release before 0.7.0
			continue
		}
		var stale struct{ Message string }
		if status != http.StatusConflict || json.Unmarshal(body, &stale) != nil {
			return status, body, err
		}
		request["ifRevision"] = stale.Message[strings.LastIndexByte(stale.Message, ' ')+1:]
	}
}

func readReply(response *http.Response, err error) (status int, body []byte, _ error) {
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxReply))
	return response.StatusCode, body, err
}

func (c *client) broken(ctx context.Context, what string, err error) {
	if ctx.Err() == nil {
		c.trace.Write(record.Event{Kind: record.Broken, Node: c.node, Reason: what + ": " + err.Error()})
	}
}

// mustCall makes a call that must succeed, and gives nil if it did not.
func (c *client) mustCall(ctx context.Context, method, request string) []byte {
	status, body, err := c.call(ctx, method, request)
	if err == nil && status != http.StatusOK {
		err = fmt.Errorf("status %d: %s", status, body)
	}
	if err != nil {
		c.broken(ctx, method, err)
		return nil
	}
	return body
}

// recordCall makes a call, and writes the event with it.
func (c *client) recordCall(ctx context.Context, e record.Event, method, request string) {
	asked := c.trace.Now()
	status, body, err := c.call(ctx, method, request)
	if err != nil {
		c.broken(ctx, method, err)
		return
	}
	e.Node, e.Call = c.node, &record.Call{Asked: asked, Request: json.RawMessage(request), Status: status, Body: string(body)}
	c.trace.Write(e)
}

// identify waits for the API to open, and records the daemon's ID and first status.
func (c *client) identify(ctx context.Context) {
	for ctx.Err() == nil {
		var status struct{ ID string }
		asked := c.trace.Now()
		code, body, err := c.call(ctx, "Status", "{}")
		if err == nil && json.Unmarshal(body, &status) == nil && status.ID != "" {
			c.trace.Write(record.Event{Kind: record.Identity, Node: c.node, ID: status.ID})
			c.trace.Write(record.Event{Kind: record.Status, Node: c.node, Call: &record.Call{Asked: asked, Status: code, Body: string(body)}})
			return
		}
		sleep(ctx, 50*time.Millisecond)
	}
}

// poll asks for a round at each tick. A tick that it misses is lost, as a vote would be.
func (c *client) poll(ctx context.Context, every time.Duration) {
	ticker := time.NewTicker(every)
	defer ticker.Stop()
	for {
		c.recordCall(ctx, record.Event{Kind: record.Reply}, "Sample", sampleRequest)
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

type probe struct{ kind, method, request string }

// probes are the calls that a trial makes besides its polls, in turn. Status is the last.
var probes = []probe{
	{record.Probe, "Sample", `{"count":20,"allowPartial":true}`},
	{record.Probe, "Sample", `{"count":20,"minDistinct":20}`},
	{record.Probe, "Sample", `{"count":100,"minDistinct":100}`}, // more than any trial has
	{record.Status, "Status", `{}`},
}

func (c *client) probe(ctx context.Context, probes []probe) {
	for i := 0; sleep(ctx, probeInterval); i++ {
		p := probes[i%len(probes)]
		c.recordCall(ctx, record.Event{Kind: p.kind}, p.method, p.request)
		if p.kind == record.Status {
			c.health(ctx, healthPaths[i/len(probes)%len(healthPaths)])
		}
	}
}

var healthPaths = []string{"/readyz", "/readyz", "/healthz"}

func (c *client) health(ctx context.Context, path string) {
	call := &record.Call{Asked: c.trace.Now()}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+c.node+path, nil)
	if err == nil {
		call.Status, _, err = readReply(c.http.Do(request))
	}
	if err != nil {
		c.broken(ctx, path, err)
		return
	}
	c.trace.Write(record.Event{Kind: record.Health, Node: c.node, Reason: path, Call: call})
}

// stream opens one stream for the process's whole life. If read is false it never reads.
func (c *client) stream(ctx context.Context, ahead float64, read bool) {
	asked, request := c.trace.Now(), streamRequest(ahead)
	response, err := c.post(ctx, "StreamRounds", "application/connect+json", envelope(request))
	if err != nil {
		c.broken(ctx, "StreamRounds", err)
		return
	}
	defer response.Body.Close()
	if !read {
		<-ctx.Done()
		return
	}
	for {
		body, err := readMessage(response.Body)
		if err != nil {
			c.broken(ctx, "StreamRounds", err)
			return
		}
		c.trace.Write(record.Event{Kind: record.Reply, Node: c.node, Call: &record.Call{
			Stream: true, Ahead: ahead, Asked: asked, Request: json.RawMessage(request), Status: response.StatusCode, Body: string(body),
		}})
	}
}

// readMessage reads one envelope: a byte of flags, a length and the message.
func readMessage(r io.Reader) ([]byte, error) {
	var head [5]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(head[1:])
	if size > maxReply {
		return nil, fmt.Errorf("a message of %d bytes", size)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(r, body); err != nil {
		return nil, err
	}
	if head[0] != 0 {
		return nil, fmt.Errorf("the stream ended: %s", body)
	}
	return body, nil
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
