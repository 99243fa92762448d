package poller

import (
	"context"
	"errors"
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

// lease offers the node to others' samples only while its host listens, and keeps it on
// standby while the application syncs. Withdrawing it then could halt the network that it syncs from.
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
	var last error
	for ctx.Err() == nil {
		_, _, closed := Service(l.host)
		err := l.tell(closed == nil)
		// A daemon that comes back with the wrong flags has been failing already.
		wrong := errors.Is(err, errNotPublished)
		if err != nil && (last == nil || wrong != errors.Is(last, errNotPublished)) {
			l.log.Warn("cannot renew the serving lease", "error", err)
		}
		last = err
		select {
		case <-l.changed:
		case <-time.After(renewEvery):
		case <-ctx.Done():
		}
	}
	_ = l.tell(false) // or else the lease runs out
}

func (l *lease) tell(listening bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), renewEvery)
	defer cancel()
	if !listening {
		return l.sampler.SetServing(ctx, false, 0)
	}
	syncing := !l.serving.Load()
	err := l.sampler.SetStandby(ctx, syncing, 0)
	if err != nil && syncing {
		return err
	}
	return errors.Join(err, l.sampler.SetServing(ctx, true, leaseTerm))
}
