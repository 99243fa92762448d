package portmap

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
)

// pmpPatience lets a request be sent five times, and the last be answered after 4 s.
// A router that drops NAT-PMP in silence holds up UPnP for so long.
const pmpPatience = 8 * time.Second

// natPMP speaks RFC 6886.
type natPMP struct{ client *natpmp.Client }

func dialNATPMP(_ context.Context, at lan, _ string) ([]router, error) {
	client := natpmp.NewClientWithLocalAndTimeout(at.gateway.AsSlice(), at.local.AsSlice(), pmpPatience)
	return []router{natPMP{client}}, nil
}

func (natPMP) method() string { return "NAT-PMP" }

func (r natPMP) outside(ctx context.Context) (netip.Addr, error) {
	reply, err := await(ctx, r.client.GetExternalAddress)
	if err != nil {
		return netip.Addr{}, err
	}
	return netip.AddrFrom4(reply.ExternalIPAddress), nil
}

func (r natPMP) forward(ctx context.Context, p port, _ bool) (time.Duration, error) {
	reply, err := r.request(ctx, p, p.number, lease)
	if err != nil {
		return 0, err
	}
	if reply.MappedExternalPort != p.number {
		_ = r.remove(ctx, p) // what stays ends with its lease
		return 0, takenError{}
	}
	return time.Duration(reply.PortMappingLifetimeInSeconds) * time.Second, nil
}

// owns says no, since NAT-PMP has no way to ask. Its mappings all end with their lease.
func (natPMP) owns(context.Context, port) bool { return false }

func (r natPMP) remove(ctx context.Context, p port) error {
	_, err := r.request(ctx, p, 0, 0)
	return err
}

func (r natPMP) request(ctx context.Context, p port, outside uint16, lasts time.Duration) (*natpmp.AddPortMappingResult, error) {
	return await(ctx, func() (*natpmp.AddPortMappingResult, error) {
		return r.client.AddPortMappingWithDuration(strings.ToLower(p.protocol), int(p.number), int(outside), lasts)
	})
}

// await stops waiting when ctx ends, since the library takes only a timeout.
func await[Reply any](ctx context.Context, call func() (*Reply, error)) (*Reply, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	var reply *Reply
	done := make(chan error, 1)
	go func() {
		var err error
		reply, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return reply, withoutSocket(err)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// withoutSocket drops the source port from a network error. It differs each time,
// so a lasting problem would be reported as new at every attempt.
func withoutSocket(err error) error {
	if op, ok := errors.AsType[*net.OpError](err); ok {
		return op.Err
	}
	return err
}
