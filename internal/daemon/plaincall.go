package daemon

import (
	"bytes"
	"strconv"

	"github.com/tessellate/peersample/internal/apiconv"
)

const (
	sampleLine = "POST " + sampleProcedure + " HTTP/1.1\r\n"
	protoType  = apiconv.ProtoType
	jsonType   = "application/json"
	// maxPlainCall is about four times what common clients send.
	maxPlainCall = 1024
)

// plainCall is a Sample request over HTTP/1.1 with a stated length, and with no
// header that could change its meaning.
type plainCall struct {
	json bool
	body []byte
	// size counts the headers too.
	size int
}

type verdict int

const (
	plain verdict = iota
	// incomplete bytes are fewer than maxPlainCall, and may yet become a plain call.
	incomplete
	unusual
)

// scanPlainCall recognises the request at the start of data. It rejects nothing:
// whatever it has a doubt about is unusual, and left to net/http.
func scanPlainCall(data []byte) (plainCall, verdict) {
	short := incomplete
	if len(data) >= maxPlainCall {
		short = unusual
	}
	if n := min(len(data), len(sampleLine)); string(data[:n]) != sampleLine[:n] {
		return plainCall{}, unusual
	} else if n < len(sampleLine) {
		return plainCall{}, short
	}
	var h plainHeaders
	rest := data[len(sampleLine):]
	for {
		line, after, found := bytes.Cut(rest, []byte("\n"))
		if !found {
			return plainCall{}, short
		}
		if rest = after; string(line) == "\r" {
			break
		}
		if !h.take(line) {
			return plainCall{}, unusual
		}
	}
	switch {
	case h.hosts != 1 || h.types != 1 || h.lengths != 1:
		return plainCall{}, unusual
	case len(rest) < h.length:
		return plainCall{}, short
	}
	return plainCall{json: h.json, body: rest[:h.length], size: len(data) - len(rest) + h.length}, plain
}

type plainHeaders struct {
	hosts, types, lengths int
	json                  bool
	length                int
}

// take notes a header line, and reports whether a plain call may have it.
func (h *plainHeaders) take(line []byte) bool {
	line, ended := bytes.CutSuffix(line, []byte("\r"))
	name, value, found := bytes.Cut(line, []byte(": "))
	if !ended || !found || bytes.ContainsFunc(line, func(r rune) bool { return r < ' ' || r > '~' }) {
		return false
	}
	is := func(want string) bool { return len(name) == len(want) && bytes.EqualFold(name, []byte(want)) }
	switch {
	case is("host"):
		h.hosts++
		return true
	case is("content-type"):
		h.types++
		h.json = string(value) == jsonType
		return h.json || string(value) == protoType
	case is("content-length"):
		length, err := strconv.ParseUint(string(value), 10, 16)
		h.lengths, h.length = h.lengths+1, int(length)
		return err == nil && length < maxPlainCall
	case is("connection"):
		return bytes.EqualFold(value, []byte("keep-alive"))
	case is("connect-protocol-version"):
		return string(value) == "1"
	}
	// The reply is never compressed, and comes at once.
	return is("user-agent") || is("accept") || is("accept-encoding") || is("connect-timeout-ms")
}
