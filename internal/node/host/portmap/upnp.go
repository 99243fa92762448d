package portmap

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"github.com/huin/goupnp/soap"
)

// Error codes of AddPortMapping.
const (
	conflictInMappingEntry       = 718
	onlyPermanentLeasesSupported = 725
)

// upnp is one WAN connection of an Internet Gateway Device.
type upnp struct {
	client  *soap.SOAPClient
	service string
	local   netip.Addr
	// label is the description of this node's mappings.
	label string
}

// entryKey names a mapping in a request.
type entryKey struct{ NewRemoteHost, NewExternalPort, NewProtocol string }

func keyOf(p port) *entryKey {
	return &entryKey{NewExternalPort: strconv.Itoa(int(p.number)), NewProtocol: p.protocol}
}

// entry is what a router tells of a mapping.
type entry struct{ NewInternalPort, NewInternalClient, NewPortMappingDescription string }

func (upnp) method() string { return "UPnP" }

func (r upnp) outside(ctx context.Context) (netip.Addr, error) {
	var reply struct{ NewExternalIPAddress string }
	err := r.client.PerformActionCtx(ctx, r.service, "GetExternalIPAddress", nil, &reply)
	if err != nil {
		return netip.Addr{}, err
	}
	addr, err := netip.ParseAddr(strings.TrimSpace(reply.NewExternalIPAddress))
	if err != nil || !addr.Is4() {
		return netip.Addr{}, errors.New("it names no IPv4 address")
	}
	return addr, nil
}

func (r upnp) forward(ctx context.Context, p port, held bool) (time.Duration, error) {
	err := r.add(ctx, p)
	if faultCode(err) == conflictInMappingEntry {
		err = r.resolveConflict(ctx, p, held)
	}
	return lease, plainFault(err)
}

// resolveConflict replaces the mapping that is in the way, if the node made it: some
// routers call a renewal a conflict, and the host's address may have changed.
func (r upnp) resolveConflict(ctx context.Context, p port, held bool) error {
	found, err := r.lookUp(ctx, p)
	holder, _ := netip.ParseAddr(found.NewInternalClient)
	// Not every router can tell whose it is.
	ours := found.NewPortMappingDescription == r.label || err != nil && held
	if ours {
		_ = r.remove(ctx, p) // if that fails, so does the next request
		err = r.add(ctx, p)
		if faultCode(err) != conflictInMappingEntry {
			return err
		}
	}
	if holder != r.local || found.NewInternalPort != keyOf(p).NewExternalPort {
		return takenError{holder: holder, former: ours && holder.IsValid()}
	}
	if !ours {
		return errByHand
	}
	return nil
}

func (r upnp) add(ctx context.Context, p port) error {
	err := r.addFor(ctx, p, lease)
	if faultCode(err) == onlyPermanentLeasesSupported {
		err = r.addFor(ctx, p, 0)
	}
	return err
}

func (r upnp) addFor(ctx context.Context, p port, lasts time.Duration) error {
	number := strconv.Itoa(int(p.number))
	return r.client.PerformActionCtx(ctx, r.service, "AddPortMapping", &struct {
		NewRemoteHost, NewExternalPort, NewProtocol, NewInternalPort, NewInternalClient string
		NewEnabled, NewPortMappingDescription, NewLeaseDuration                         string
	}{"", number, p.protocol, number, r.local.String(), "1", r.label, strconv.Itoa(int(lasts.Seconds()))}, nil)
}

func (r upnp) lookUp(ctx context.Context, p port) (found entry, err error) {
	err = r.client.PerformActionCtx(ctx, r.service, "GetSpecificPortMappingEntry", keyOf(p), &found)
	return found, err
}

func (r upnp) owns(ctx context.Context, p port) bool {
	found, err := r.lookUp(ctx, p)
	return err == nil && found.NewPortMappingDescription == r.label
}

func (r upnp) remove(ctx context.Context, p port) error {
	return r.client.PerformActionCtx(ctx, r.service, "DeletePortMapping", keyOf(p), nil)
}

func faultCode(err error) int {
	if fault, ok := errors.AsType[*soap.SOAPFaultError](err); ok {
		return fault.Detail.UPnPError.Errorcode
	}
	return 0
}

// plainFault keeps a fault's XML out of the node's log and status.
func plainFault(err error) error {
	fault, ok := errors.AsType[*soap.SOAPFaultError](err)
	if !ok {
		return err
	}
	return fmt.Errorf("error %d %.80q", faultCode(err), fault.Detail.UPnPError.ErrorDescription)
}
