package poller

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
)

const (
	// leaseTerm is how long the node of an application that has died is still offered.
	leaseTerm = 10 * time.Second
	// renewEvery also bounds how long a daemon that has restarted waits to be told.
	renewEvery = 2 * time.Second
)

// lease offers the node to others' samples only while its host can vote.
type lease struct {
	host    host.Host
	sampler sampler
	log     *slog.Logger
	serving atomic.Bool
	changed chan struct{}
}

func newLease(h host.Host, s sampler, serving bool, log *slog.Logger) *lease {
	l := &lease{host: h, sampler: s, log: log, changed: make(chan struct{}, 1)}
	l.serving.Store(serving)
	return l
}

func (l *lease) set(serving bool) {
	l.serving.Store(serving)
	select {
	case l.changed <- struct{}{}:
	default:
	}
}

func (l *lease) hold(ctx context.Context) {
	for failing := false; ctx.Err() == nil; {
		_, _, closed := Service(l.host)
		err := l.tell(l.serving.Load() && closed == nil)
		if err != nil && !failing {
			l.log.Warn("cannot renew the serving lease", "error", err)
		}
		failing = err != nil
		select {
		case <-l.changed:
		case <-time.After(renewEvery):
		case <-ctx.Done():
		}
	}
	_ = l.tell(false) // or else the lease runs out
}

func (l *lease) tell(serving bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), renewEvery)
	defer cancel()
	if serving {
		return l.sampler.SetServing(ctx, true, leaseTerm)
	}
	return l.sampler.SetServing(ctx, false, 0)
}
