package poller

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/host"

	"github.com/tessellate/peersample"
)

const (
	// leaseTerm is how long the node of an application that has died stays off standby.
	leaseTerm = 10 * time.Second
	// renewEvery also bounds how long a daemon that has restarted waits to be told.
	renewEvery = 2 * time.Second
)

// lease offers the node to others' samples only while its host listens. The node is on standby while
// the application syncs, and once that has died. Withdrawing it then could halt the network.
type lease struct {
	host    host.Host
	sampler sampler
	log     *slog.Logger
	serving atomic.Bool
	changed chan struct{}
	// offered is when the node that has been offered was last seen, or zero. Only one that has started
	// since is offered anew, or each renewal would undo a Leave.
	offered time.Time
	// begun says that it has offered a node. A Leave from before that is an earlier poller's.
	begun bool
	// node is the last that was seen.
	node peersample.ID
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
			l.log.Warn("peers may get no vote from this host", "error", err)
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
		return l.withdraw(ctx)
	}
	asked := time.Now() // a later time could hide a restart, if the process stood still before it
	node, err := l.sampler.describe(ctx)
	if errors.Is(err, errNotPublished) { // no peer could get its vote
		return errors.Join(err, l.withdraw(ctx))
	}
	if err != nil {
		return err
	}
	l.node = node.id
	holders.enter(l, l.node)
	seen, deaf := time.Now(), listenIn(l.host, node.families)
	if holders.allServe(l.node) {
		err = l.sampler.SetStandby(ctx, false, leaseTerm)
	} else {
		err = l.sampler.SetStandby(ctx, true, 0)
	}
	if err == nil && node.uptime < seen.Sub(l.offered) {
		err = l.sampler.SetServing(ctx, !l.begun || !node.left, 0)
	}
	if err == nil {
		l.offered, l.begun = asked, true
	}
	return errors.Join(err, deaf)
}

// withdraw takes the node out of samples, unless another poller holds it.
func (l *lease) withdraw(ctx context.Context) error {
	l.offered = time.Time{}
	if l.node == (peersample.ID{}) { // it is closed before its first renewal
		node, _ := l.sampler.describe(ctx) // a node that can't be described is withdrawn
		l.node = node.id
	}
	if holders.remove(l); holders.has(l.node) {
		return nil
	}
	err := l.sampler.SetServing(ctx, false, 0)
	if holders.has(l.node) { // one has attached meanwhile, and its offer may have come first
		return l.sampler.SetServing(ctx, true, 0)
	}
	return err
}
