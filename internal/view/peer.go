package view

import (
	"time"

	"github.com/tessellate/peersample/internal/prefix"
	"github.com/tessellate/peersample/internal/sign"
	"github.com/tessellate/peersample/internal/wire"
)

// MaxAge is how long after its challenge was sent a peer may be returned. It
// leaves the caller 5 of the promised 30 seconds.
const MaxAge = 25 * time.Second

// Peer is a host that has answered a challenge.
type Peer struct {
	Host   prefix.Host
	Prefix prefix.Key
	// Challenged is when the challenge was first sent.
	Challenged time.Duration
	// Until is when its seat ends. It is not dealt later, unless it is drawn again.
	Until time.Duration
	Key   sign.Key
	// ServicePort is zero if the peer names none.
	ServicePort uint16
	// ServiceKey holds ServiceKeyLen bytes.
	ServiceKeyLen uint8
	ServiceKey    [wire.MaxServiceKey]byte
}

func (p *Peer) keyString() string { return string(p.ServiceKey[:p.ServiceKeyLen]) }

// fresh reports whether p is a peer that may still be returned.
func (p *Peer) fresh(now time.Duration) bool {
	return p.Prefix != 0 && now-p.Challenged <= MaxAge
}
