package gossip

import (
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
)

const (
	// callersAtOnce get a block at a time, so that any number of them leave the neighbours their part of the link.
	callersAtOnce = 8
	// longestTurn keeps a caller who does not read from holding up the others for long.
	longestTurn = time.Second
	// smallWrite is at most a packet, and needs no turn.
	smallWrite = 1200
)

// turns has a token for each caller that is being written to.
type turns chan struct{}

// inTurn makes callers queue for their blocks. None is refused.
type inTurn struct {
	network.Stream
	sessions *sessions
}

func (w inTurn) Write(p []byte) (int, error) {
	if s := w.sessions; len(p) > smallWrite && !s.isNeighbour(w.Conn().RemotePeer()) {
		s.turns <- struct{}{}
		release := sync.OnceFunc(func() { <-s.turns })
		defer release()
		defer time.AfterFunc(longestTurn, release).Stop()
	}
	return w.Stream.Write(p)
}
