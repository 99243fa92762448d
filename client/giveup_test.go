package client

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"

	"github.com/tessellate/peersample"
)

// After an orderly close the kernel would go on sending a request that the network has lost.
func TestACallThatIsGivenUpOverTCPIsReset(t *testing.T) {
	for name, call := range map[string]func(context.Context, *Client) error{
		"SetReply":       func(ctx context.Context, c *Client) error { return c.SetReply(ctx, []byte("red"), 0) },
		"SetServing":     func(ctx context.Context, c *Client) error { return c.SetServing(ctx, true, 0) },
		"SetMinPrefixes": func(ctx context.Context, c *Client) error { return c.SetMinPrefixes(ctx, peersample.Floors{}) },
	} {
		daemon, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer daemon.Close()
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		c, ended := newClient(t, "tcp:"+daemon.Addr().String()), make(chan error, 1)
		go func() { ended <- call(ctx, c) }()
		conn, err := daemon.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		in := bufio.NewReader(conn)
		request, err := http.ReadRequest(in)
		if err != nil {
			t.Fatal(err)
		}
		if request.Header.Get("Upgrade") != "" {
			_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
			_, _ = in.ReadByte()
		} else {
			_, _ = io.Copy(io.Discard, request.Body)
		}
		giveUp()
		if err := <-ended; err == nil {
			t.Errorf("%s has succeeded", name)
		}
		if _, err := io.Copy(io.Discard, in); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("%s: the connection ended with %v", name, err)
		}
	}
}
