// Package transfer moves blocks over the service port, by HTTP over TLS 1.3:
//
//	GET /blocks/HEIGHT/ID
//
// Blocks are only ever pulled, from peers that the sampler has verified. So a stranger can't
// hand a node a block, or make it dial an address. The server's TLS key is its validator key.
package transfer

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/tessellate/peersample/examples/chain/block"
)

const (
	// MaxTime is the longest that a block may take. That is 35 kbit/s for the largest.
	MaxTime = 48 * time.Second
	// requestTime is for the handshake, and for each request.
	requestTime = 5 * time.Second
	// maxServed bounds the open connections, and so the blocks in memory for them.
	maxServed = 128
	// maxHeaderBytes is ample for the one request, and for its reply.
	maxHeaderBytes = 1024
)

// Source holds the blocks to serve.
type Source interface {
	Block(height uint64, id block.ID) ([]byte, error)
}

// Serve serves blocks until ctx ends or the listener fails. It closes the listener.
func Serve(ctx context.Context, listener net.Listener, key ed25519.PrivateKey, source Source, log *slog.Logger) error {
	defer listener.Close()
	// Callers check only the key, so the certificate needs no name or dates.
	template := &x509.Certificate{}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("GET /blocks/{height}/{id}", handler{source})
	server := &http.Server{
		Handler:     mux,
		ReadTimeout: requestTime, WriteTimeout: MaxTime, MaxHeaderBytes: maxHeaderBytes,
		ConnState: new(quota).track,
		ErrorLog:  slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	return server.Serve(tls.NewListener(listener, &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		SessionTicketsDisabled: true,
	}))
}

type handler struct{ source Source }

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	height, heightErr := strconv.ParseUint(r.PathValue("height"), 10, 64)
	id, idErr := hex.DecodeString(r.PathValue("id"))
	if heightErr != nil || idErr != nil || len(id) != len(block.ID{}) {
		http.Error(w, "ask for /blocks/HEIGHT/ID, with the ID in hex", http.StatusBadRequest)
		return
	}
	data, err := h.source.Block(height, block.ID(id))
	if err != nil {
		http.Error(w, err.Error(), http.StatusNotFound)
		return
	}
	_, _ = w.Write(data) // if this fails, the caller asks another peer
}
