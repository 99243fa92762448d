package transfer

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/finality"
)

// Client gets one run of blocks from one peer.
type Client struct {
	addr netip.AddrPort
	http *http.Client
	// reply is set by the first Fetch, and hangUp ends it.
	reply  io.ReadCloser
	hangUp context.CancelFunc
}

// NewClient returns a client that dials from the local IP.
func NewClient(local netip.Addr, peer peersample.Peer) *Client {
	return &Client{addr: peer.ServiceAddr(), http: clientFor(local, peer.ServiceKey.Bytes())}
}

// Close hangs up, and ends a dial that has outlived its request.
func (c *Client) Close() {
	if c.reply != nil {
		c.hangUp()
		c.reply.Close()
	}
	c.http.CloseIdleConnections()
}

// Fetch returns that very block, or an error after which the client is of no more use. The first
// call asks for the block, and later ones read on. Each waits until its ctx ends.
func (c *Client) Fetch(ctx context.Context, want finality.Want) (finality.Arrival, error) {
	var parcel []byte
	err := c.ask(ctx, want)
	if err == nil {
		parcel, err = c.read(ctx)
	}
	if err != nil {
		return finality.Arrival{}, fmt.Errorf("%s: %w", c.addr, cmp.Or(ctx.Err(), err))
	}
	return want.Unpack(parcel)
}

func (c *Client) ask(ctx context.Context, want finality.Want) error {
	if c.reply != nil {
		return nil
	}
	var whole context.Context // outlasts the first block's
	whole, c.hangUp = context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, c.hangUp)()
	request, err := http.NewRequestWithContext(whole, http.MethodGet, fmt.Sprintf("https://%s/blocks/%d/%s", c.addr, want.Height, want.ID), nil)
	if err != nil {
		return err
	}
	response, err := c.http.Do(request) //nolint:bodyclose // Close does
	if err == nil {
		c.reply = response.Body
	}
	return err
}

func (c *Client) read(ctx context.Context) ([]byte, error) {
	defer context.AfterFunc(ctx, c.hangUp)()
	var size uint32
	if err := binary.Read(c.reply, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(c.reply, min(int64(size), finality.MaxParcel)))
}

// clientFor returns a client that talks only to the holder of a key.
func clientFor(local netip.Addr, key ed25519.PublicKey) *http.Client {
	dialer := net.Dialer{Timeout: finality.MaxFetchTime, LocalAddr: &net.TCPAddr{IP: local.AsSlice()}}
	return &http.Client{
		// A redirect would have the node dial an address that nobody has verified.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			DialContext:        dialer.DialContext,
			DisableCompression: true, MaxResponseHeaderBytes: maxHeaderBytes,
			// A transport lets a dial outlive its request, so the dial and the handshake have limits too.
			TLSHandshakeTimeout: finality.MaxFetchTime,
			TLSClientConfig: &tls.Config{
				MinVersion: tls.VersionTLS13,
				// The peer's signed service key takes the place of a certificate authority.
				InsecureSkipVerify: true,
				VerifyConnection: func(state tls.ConnectionState) error {
					if !key.Equal(state.PeerCertificates[0].PublicKey) {
						return errors.New("the server does not hold the peer's service key")
					}
					return nil
				},
			},
		},
	}
}
