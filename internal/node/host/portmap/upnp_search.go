package portmap

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/httpu"
	"github.com/huin/goupnp/soap"
	"github.com/huin/goupnp/ssdp"
)

const (
	// maxReply is some twenty times a router's description of itself.
	maxReply = 128 << 10
	// maxDevices bounds the descriptions fetched in one search, and the connections tried.
	maxDevices = 4
	// A search is sent searchTries times. It gives devices 4 s to answer, and the answers time to arrive.
	searchTries = 3
	searchFor   = 4900 * time.Millisecond
	// upnpPatience is how long the UPnP Device Architecture lets a device take over a request.
	upnpPatience = 30 * time.Second
)

// wanServices all have the actions that are used here.
var wanServices = []string{
	"urn:schemas-upnp-org:service:WANIPConnection:2",
	"urn:schemas-upnp-org:service:WANIPConnection:1",
	"urn:schemas-upnp-org:service:WANPPPConnection:1",
}

func searchUPnP(ctx context.Context, at lan, label string) ([]router, error) {
	socket, err := httpu.NewHTTPUClientAddr(at.local.String())
	if err != nil {
		return nil, fmt.Errorf("UPnP: cannot search: %w", withoutSocket(err))
	}
	defer socket.Close()
	searching, cancel := context.WithTimeout(ctx, searchFor)
	defer cancel()
	replies, err := ssdp.RawSearch(searching, socket, ssdp.UPNPRootDevice, searchTries) //nolint:bodyclose // datagrams, already read
	if err != nil {
		return nil, fmt.Errorf("UPnP: cannot search: %w", withoutSocket(err))
	}
	var locations []*url.URL
	var ignored []string
	for _, reply := range replies {
		location, err := reply.Location()
		switch {
		case err != nil:
		case location.Hostname() == at.gateway.String():
			locations = append(locations, location)
		default:
			ignored = append(ignored, location.Hostname())
		}
	}
	if len(locations) > 0 {
		return connectUPnP(ctx, firstFew(locations), at, label)
	}
	if len(ignored) == 0 {
		return nil, errors.New("UPnP: no device answers")
	}
	slices.Sort(ignored)
	return nil, fmt.Errorf("UPnP: ignored the answer of %s, since only the default gateway is trusted: if that is the router, make it this host's gateway",
		strings.Join(firstFew(slices.Compact(ignored)), ", "))
}

func firstFew[T any](all []T) []T { return all[:min(len(all), maxDevices)] }

// connectUPnP returns the gateway's connections, first those that have an outside
// address. A modem often lists both an IP and a PPP one, of which one is idle.
func connectUPnP(ctx context.Context, locations []*url.URL, at lan, label string) ([]router, error) {
	web := http.Client{Timeout: upnpPatience, Transport: newGatewayOnly(at)}
	problem := errors.New("UPnP: the gateway offers no port mapping")
	var connections []router
	for _, location := range locations {
		root, err := describe(ctx, &web, location)
		if err != nil {
			problem = fmt.Errorf("cannot read the router's UPnP description: %w", withoutSocket(err))
			continue
		}
		for _, kind := range wanServices {
			for _, service := range root.Device.FindService(kind) {
				client := &soap.SOAPClient{EndpointURL: service.ControlURL.URL, HTTPClient: web}
				connections = append(connections, upnp{client, kind, at.local, label})
			}
		}
	}
	if len(connections) == 0 {
		return nil, problem
	}
	var live, idle []router
	for _, r := range firstFew(connections) {
		if len(connections) > 1 && outsideOf(ctx, r) == netip.IPv4Unspecified() {
			idle = append(idle, r)
		} else {
			live = append(live, r)
		}
	}
	return append(live, idle...), nil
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
	err = decoder.Decode(&root)
	if err != nil {
		return nil, err
	}
	base, err := location.Parse(root.URLBaseStr)
	if err != nil {
		return nil, err
	}
	root.SetURLBase(base)
	return &root, nil
}

// gatewayOnly is HTTP that reaches no other host, whatever a URL, a redirect or
// the environment's proxy says, and reads at most maxReply bytes.
type gatewayOnly struct {
	gateway   string
	transport *http.Transport
}

func newGatewayOnly(at lan) gatewayOnly {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: at.local.AsSlice()}}
	return gatewayOnly{at.gateway.String(), &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true, MaxResponseHeaderBytes: maxReply}}
}

func (g gatewayOnly) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Hostname() != g.gateway {
		return nil, errors.New("that is not the gateway")
	}
	reply, err := g.transport.RoundTrip(request)
	if err != nil {
		return nil, withoutSocket(err)
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(http.MaxBytesReader(nil, reply.Body, maxReply))
	if err != nil {
		return nil, withoutSocket(err)
	}
	mended := *reply
	mended.Body = io.NopCloser(bytes.NewReader(asUTF8(body)))
	return &mended, nil
}

var xmlDeclaration = regexp.MustCompile(`<\?xml\s[^>]*>`)

// asUTF8 lets Go read XML in Latin-1 and the like, whether or not it says so. Only
// names and messages for people hold other letters than ASCII's, and those are replaced.
func asUTF8(document []byte) []byte {
	return bytes.ToValidUTF8(xmlDeclaration.ReplaceAll(document, nil), []byte("?"))
}
