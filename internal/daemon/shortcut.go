package daemon

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/apiconv"
	"github.com/tessellate/peersample/internal/rawconn"
)

// The shortcut answers plain Sample calls before net/http sees them. A daemon
// sleeps between rounds and so runs each with cold caches, where the long way
// through net/http and Connect costs nearly as much as the whole protocol.
//
// It changes nothing that a client can rely on. At the first request that is in
// any way unusual, it hands the connection to net/http for good.

// shortcutListener puts the shortcut in front of each connection.
type shortcutListener struct {
	net.Listener
	// stopping ends with the daemon.
	stopping context.Context
	node     node
}

func (l *shortcutListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &shortcutConn{Conn: rawconn.Wrap(socket), socket: socket, listener: l}, nil
}

type shortcutConn struct {
	net.Conn
	socket   net.Conn
	listener *shortcutListener
	// rest is nil until the shortcut has given up the connection.
	rest io.Reader

	peers       []peersample.Peer
	body, reply []byte
}

// Read runs the shortcut inside net/http's first read, so the server counts,
// times out and closes these connections as it does any other.
func (c *shortcutConn) Read(p []byte) (int, error) {
	if c.rest == nil {
		unanswered, err := c.answerPlainCalls()
		c.peers, c.body, c.reply = nil, nil, nil
		c.rest = io.MultiReader(bytes.NewReader(unanswered), c.Conn)
		if err != nil {
			_ = c.Close()
			return 0, io.EOF
		}
	}
	return c.rest.Read(p)
}

func (c *shortcutConn) answerPlainCalls() (unanswered []byte, err error) {
	defer context.AfterFunc(c.listener.stopping, func() { _ = c.Close() })()
	buffer := make([]byte, maxPlainCall)
	filled := 0
	var call knownCall
	for {
		switch call.read(buffer[:filled]) {
		case unusual:
			return buffer[:filled], nil
		case incomplete:
			n, err := c.Conn.Read(buffer[filled:])
			if err != nil {
				return nil, err
			}
			filled += n
		case plain:
			if err := c.SetDeadline(time.Now().Add(idleTimeout)); err != nil {
				return nil, err
			}
			if err := c.answer(call.request, call.json); err != nil {
				return nil, err
			}
			filled = copy(buffer, buffer[len(call.bytes):filled])
		}
	}
}

// knownCall is the latest plain call. Most clients repeat one byte for byte.
type knownCall struct {
	bytes   []byte
	request peersample.Request
	json    bool
}

// read takes up the call at the start of data, if it is plain.
func (k *knownCall) read(data []byte) verdict {
	if len(k.bytes) > 0 && bytes.HasPrefix(data, k.bytes) {
		return plain
	}
	call, verdict := scanPlainCall(data)
	if verdict != plain {
		return verdict
	}
	var m pb.SampleRequest
	if call.json && apiconv.JSON("json").Unmarshal(call.body, &m) != nil || !call.json && proto.Unmarshal(call.body, &m) != nil {
		return unusual
	}
	*k = knownCall{append(k.bytes[:0], data[:call.size]...), apiconv.DecodeRequest(&m), call.json}
	return plain
}

func (c *shortcutConn) answer(request peersample.Request, asJSON bool) error {
	round, err := c.listener.node.SampleInto(c.peers, request)
	if err != nil {
		return c.fail(apiconv.EncodeError(err))
	}
	c.peers = round.Peers
	if !asJSON {
		c.body = apiconv.AppendRound(c.body[:0], round)
		return c.send(apiconv.RoundHead, c.body)
	}
	c.body = apiconv.AppendRoundJSON(c.body[:0], round)
	return c.send(jsonRoundHead, c.body)
}

// errorWriter words an error as Connect's handler would.
var errorWriter = connect.NewErrorWriter()

func (c *shortcutConn) fail(cause error) error {
	reply := heldReply{header: http.Header{}}
	request := &http.Request{Method: http.MethodPost, Header: http.Header{"Content-Type": {jsonType}}}
	if err := errorWriter.Write(&reply, request, cause); err != nil {
		return err
	}
	return c.send(jsonHead(reply.status), reply.Bytes())
}

var jsonRoundHead = jsonHead(http.StatusOK)

// jsonHead returns a reply's head, up to its length.
func jsonHead(status int) string {
	return fmt.Sprintf("HTTP/1.1 %d %s\r\nContent-Type: %s\r\nContent-Length: ", status, http.StatusText(status), jsonType)
}

func (c *shortcutConn) send(head string, body []byte) error {
	c.reply = strconv.AppendInt(append(c.reply[:0], head...), int64(len(body)), 10)
	c.reply = append(append(c.reply, apiconv.EndOfHead...), body...)
	_, err := c.Write(c.reply)
	return err
}

// heldReply is an http.ResponseWriter in memory.
type heldReply struct {
	bytes.Buffer
	header http.Header
	status int
}

func (r *heldReply) Header() http.Header    { return r.header }
func (r *heldReply) WriteHeader(status int) { r.status = status }
