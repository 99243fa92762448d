package server

import (
	"compress/gzip"
	"errors"
	"io"

	"connectrpc.com/connect"
)

// withShortGzip unpacks no more than a request may hold. Connect's own would unpack the rest, to report its size.
func withShortGzip() connect.HandlerOption {
	return connect.WithCompression("gzip",
		func() connect.Decompressor { return new(shortGzip) },
		func() connect.Compressor { return gzip.NewWriter(io.Discard) })
}

type shortGzip struct {
	gzip.Reader
	unpacked int
}

func (g *shortGzip) Reset(from io.Reader) error {
	g.unpacked = 0
	return g.Reader.Reset(from)
}

func (g *shortGzip) Read(p []byte) (int, error) {
	if g.unpacked > maxRequestBytes {
		return 0, errors.New("the rest is not unpacked")
	}
	n, err := g.Reader.Read(p)
	g.unpacked += n
	return n, err
}
