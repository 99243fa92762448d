package transfer

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/block"
)

// Client gets blocks from one peer, over one connection.
type Client struct {
	addr netip.AddrPort
	http *http.Client
}

// NewClient returns a client that dials from the local IP.
func NewClient(local netip.Addr, peer peersample.Peer) *Client {
	return &Client{peer.ServiceAddr(), clientFor(local, peer.ServiceKey.Bytes())}
}

// Close hangs up, and ends a dial that has outlived its request.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Fetch returns that very block or an error. It waits until ctx ends, or for MaxTime.
func (c *Client) Fetch(ctx context.Context, height uint64, id block.ID) (*block.Block, error) {
	url := fmt.Sprintf("https://%s/blocks/%d/%s", c.addr, height, id)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: status %d", url, response.StatusCode)
	}
	data, err := io.ReadAll(io.LimitReader(response.Body, block.MaxSize+1))
	if err != nil {
		return nil, err
	}
	b, err := block.Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", url, err)
	}
	if b.ID != id || b.Height != height {
		return nil, fmt.Errorf("%s: the peer sent another block", url)
	}
	return b, nil
}

// clientFor returns a client that talks only to the holder of a key.
func clientFor(local netip.Addr, key ed25519.PublicKey) *http.Client {
	dialer := net.Dialer{Timeout: MaxTime, LocalAddr: &net.TCPAddr{IP: local.AsSlice()}}
	return &http.Client{
		Timeout: MaxTime,
		// A redirect would have the node dial an address that nobody has verified.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			DialContext:        dialer.DialContext,
			DisableCompression: true, MaxResponseHeaderBytes: maxHeaderBytes,
			// A transport lets a dial outlive its request, so the dial and the handshake have limits too.
			TLSHandshakeTimeout: MaxTime,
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
