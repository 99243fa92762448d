package portmap

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"time"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/httpu"
	"github.com/huin/goupnp/soap"
	"github.com/huin/goupnp/ssdp"
)

const (
	// maxReply is some twenty times a router's description of itself.
	maxReply = 128 << 10
	// maxDevices bounds the descriptions fetched in one search.
	maxDevices = 4
	// searchFor gives devices a second to answer, and the answers time to arrive.
	searchFor = 1900 * time.Millisecond

	// Error codes of AddPortMapping.
	conflictInMappingEntry       = 718
	onlyPermanentLeasesSupported = 725
)

// wanServices all have the three actions that are used here.
var wanServices = []string{
	"urn:schemas-upnp-org:service:WANIPConnection:2",
	"urn:schemas-upnp-org:service:WANIPConnection:1",
	"urn:schemas-upnp-org:service:WANPPPConnection:1",
}

var errNoUPnP = errors.New("no UPnP gateway")

// upnp is one WAN connection of an Internet Gateway Device.
type upnp struct {
	client  *soap.SOAPClient
	service string
	local   net.IP
}

func searchUPnP(ctx context.Context, gateway, local net.IP) (router, error) {
	socket, err := httpu.NewHTTPUClientAddr(local.String())
	if err != nil {
		return nil, fmt.Errorf("cannot search for a UPnP router: %w", withoutSocket(err))
	}
	defer socket.Close()
	searching, cancel := context.WithTimeout(ctx, searchFor)
	defer cancel()
	replies, err := ssdp.RawSearch(searching, socket, ssdp.UPNPRootDevice, 3) //nolint:bodyclose // datagrams, already read
	if err != nil {
		return nil, fmt.Errorf("cannot search for a UPnP router: %w", withoutSocket(err))
	}
	var locations []*url.URL
	for _, reply := range replies {
		if location, err := reply.Location(); err == nil && location.Hostname() == gateway.String() {
			locations = append(locations, location)
		}
	}
	return connectUPnP(ctx, locations[:min(len(locations), maxDevices)], gateway, local)
}

// connectUPnP returns the first connection that has an outside address. A modem
// often lists both an IP and a PPP one, of which one is idle.
func connectUPnP(ctx context.Context, locations []*url.URL, gateway, local net.IP) (router, error) {
	web := http.Client{Timeout: patience, Transport: newGatewayOnly(gateway, local)}
	problem := errNoUPnP
	for _, location := range locations {
		root, err := describe(ctx, &web, location)
		if err != nil {
			problem = fmt.Errorf("cannot read the router's UPnP description: %w", withoutSocket(err))
			continue
		}
		for _, kind := range wanServices {
			for _, service := range root.Device.FindService(kind) {
				r := upnp{&soap.SOAPClient{EndpointURL: service.ControlURL.URL, HTTPClient: web}, kind, local}
				if _, err = r.outside(ctx); err == nil {
					return r, nil
				}
				problem = fmt.Errorf("the router gives no outside address: %w", err)
			}
		}
	}
	return nil, problem
}

// describe replaces goupnp's own fetch, which can only use a global HTTP client.
func describe(ctx context.Context, web *http.Client, location *url.URL) (*goupnp.RootDevice, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location.String(), nil)
	if err != nil {
		return nil, err
	}
	reply, err := web.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	var root goupnp.RootDevice
	decoder := xml.NewDecoder(reply.Body)
	decoder.DefaultSpace = goupnp.DeviceXMLNamespace
	if err := decoder.Decode(&root); err != nil {
		return nil, err
	}
	base, err := location.Parse(root.URLBaseStr)
	if err != nil {
		return nil, err
	}
	root.SetURLBase(base)
	return &root, nil
}

func (upnp) method() string { return "UPnP" }

func (r upnp) outside(ctx context.Context) (netip.Addr, error) {
	var reply struct{ NewExternalIPAddress string }
	if err := r.client.PerformActionCtx(ctx, r.service, "GetExternalIPAddress", nil, &reply); err != nil {
		return netip.Addr{}, plainFault(err)
	}
	addr, err := netip.ParseAddr(reply.NewExternalIPAddress)
	if err != nil || !addr.Is4() || addr.IsUnspecified() {
		return netip.Addr{}, errors.New("it is not connected, or is behind another NAT")
	}
	return addr, nil
}

func (r upnp) forward(ctx context.Context, p port) (time.Duration, error) {
	err := r.add(ctx, p, lease)
	if faultCode(err) == onlyPermanentLeasesSupported {
		err = r.add(ctx, p, 0)
	}
	return lease, plainFault(err)
}

func (r upnp) add(ctx context.Context, p port, lasts time.Duration) error {
	number := strconv.Itoa(int(p.number))
	return r.client.PerformActionCtx(ctx, r.service, "AddPortMapping", &struct {
		NewRemoteHost, NewExternalPort, NewProtocol, NewInternalPort, NewInternalClient string
		NewEnabled, NewPortMappingDescription, NewLeaseDuration                         string
	}{"", number, p.protocol, number, r.local.String(), "1", "peersample", strconv.Itoa(int(lasts.Seconds()))}, nil)
}

func (r upnp) remove(ctx context.Context, p port) error {
	return r.client.PerformActionCtx(ctx, r.service, "DeletePortMapping", &struct {
		NewRemoteHost, NewExternalPort, NewProtocol string
	}{"", strconv.Itoa(int(p.number)), p.protocol}, nil)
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
	switch {
	case !ok:
		return err
	case faultCode(err) == conflictInMappingEntry:
		return errTaken
	}
	return fmt.Errorf("UPnP error %d %.80q", faultCode(err), fault.Detail.UPnPError.ErrorDescription)
}

// gatewayOnly is HTTP that reaches no other host, whatever a URL, a redirect or
// the environment's proxy says, and reads at most maxReply bytes.
type gatewayOnly struct {
	gateway   string
	transport *http.Transport
}

func newGatewayOnly(gateway, local net.IP) gatewayOnly {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: local}}
	return gatewayOnly{gateway.String(), &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true, MaxResponseHeaderBytes: maxReply}}
}

func (g gatewayOnly) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Hostname() != g.gateway {
		return nil, errors.New("that is not the gateway")
	}
	reply, err := g.transport.RoundTrip(request)
	if err != nil {
		return nil, withoutSocket(err)
	}
	reply.Body = http.MaxBytesReader(nil, reply.Body, maxReply)
	return reply, nil
}
