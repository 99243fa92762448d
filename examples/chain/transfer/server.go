// Package transfer moves blocks over the service port, by HTTP over TLS 1.3:
//
//	GET /blocks/HEIGHT/ID
//
// The reply has that block and the next few, each after its length in four bytes.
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
	"encoding/binary"
	"encoding/hex"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"strconv"
	"time"

	"github.com/tessellate/peersample/examples/chain/block"
	"github.com/tessellate/peersample/examples/chain/finality"
)

const (
	// requestTime is for the handshake, and for each request.
	requestTime = 5 * time.Second
	// maxServed bounds the open connections, and so the blocks in memory for them.
	maxServed = 128
	// maxHeaderBytes is ample for the one request, and for its reply.
	maxHeaderBytes = 1024
)

// Source holds the blocks to serve.
type Source interface {
	Parcels(first block.Ref) iter.Seq[[]byte]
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
	mux.Handle("GET /blocks/{height}/{id}", handler{source, log})
	server := &http.Server{
		Handler:     mux,
		ReadTimeout: requestTime, WriteTimeout: finality.MaxFetchTime, MaxHeaderBytes: maxHeaderBytes,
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

type handler struct {
	source Source
	log    *slog.Logger
}

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// The server's own log is kept quiet, since any stranger's failed handshake goes there.
	defer func() {
		if how := recover(); how != nil {
			h.log.Error("cannot serve a block", "panic", how, "stack", string(debug.Stack()))
		}
	}()
	height, heightErr := strconv.ParseUint(r.PathValue("height"), 10, 64)
	id, idErr := hex.DecodeString(r.PathValue("id"))
	if heightErr != nil || idErr != nil || len(id) != len(block.ID{}) {
		http.Error(w, "ask for /blocks/HEIGHT/ID, with the ID in hex", http.StatusBadRequest)
		return
	}
	control := http.NewResponseController(w)
	for parcel := range h.source.Parcels(block.Ref{Height: height, ID: block.ID(id)}) {
		_, err := w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(parcel))), parcel...))
		if err != nil || control.SetWriteDeadline(time.Now().Add(finality.MaxFetchTime)) != nil {
			return // the caller asks another peer
		}
	}
}
