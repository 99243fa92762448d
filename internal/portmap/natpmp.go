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

var errTaken = errors.New("another host has it, or the router forbids it: choose a different port")

// natPMP speaks RFC 6886. Its library takes a timeout, not a context.
type natPMP struct{ client *natpmp.Client }

func newNATPMP(gateway, local net.IP) natPMP {
	return natPMP{natpmp.NewClientWithLocalAndTimeout(gateway, local, patience)}
}

func (natPMP) method() string { return "NAT-PMP" }

func (r natPMP) outside(context.Context) (netip.Addr, error) {
	reply, err := r.client.GetExternalAddress()
	if err != nil {
		return netip.Addr{}, withoutSocket(err)
	}
	return netip.AddrFrom4(reply.ExternalIPAddress), nil
}

func (r natPMP) forward(ctx context.Context, p port) (time.Duration, error) {
	reply, err := r.client.AddPortMappingWithDuration(strings.ToLower(p.protocol), int(p.number), int(p.number), lease)
	if err != nil {
		return 0, withoutSocket(err)
	}
	if reply.MappedExternalPort != p.number {
		_ = r.remove(ctx, p) // what stays ends with its lease
		return 0, errTaken
	}
	return time.Duration(reply.PortMappingLifetimeInSeconds) * time.Second, nil
}

func (r natPMP) remove(_ context.Context, p port) error {
	_, err := r.client.AddPortMapping(strings.ToLower(p.protocol), int(p.number), 0, 0)
	return err
}

// withoutSocket drops the source port from a network error. It differs each time,
// so a lasting problem would be reported as new at every attempt.
func withoutSocket(err error) error {
	if op, ok := errors.AsType[*net.OpError](err); ok {
		return op.Err
	}
	return err
}
