package portmap

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
)

// These are the routers that miniupnpd cannot play. They listen on loopback.

var loopback = net.IPv4(127, 0, 0, 1)

const (
	envelope = `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>%s</s:Body></s:Envelope>`
	modem    = `<root>%s<device><serviceList>
<service><serviceType>urn:schemas-upnp-org:service:WANIPConnection:1</serviceType><controlURL>/idle</controlURL></service>
<service><serviceType>urn:schemas-upnp-org:service:WANPPPConnection:1</serviceType><controlURL>/ppp</controlURL></service>
</serviceList></device></root>`
)

// oldModem has an idle connection before its live one, and grants no lease that ends.
func oldModem(preamble string, mappings *atomic.Int32) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		switch call := string(body); {
		case r.Method == http.MethodGet:
			fmt.Fprintf(w, modem, preamble)
		case r.URL.Path == "/idle":
			fmt.Fprintf(w, envelope, "<r><NewExternalIPAddress>0.0.0.0</NewExternalIPAddress></r>")
		case strings.Contains(call, "GetExternalIPAddress"):
			fmt.Fprintf(w, envelope, "<r><NewExternalIPAddress>192.0.2.1</NewExternalIPAddress></r>")
		case strings.Contains(call, "<NewLeaseDuration>0<"):
			mappings.Add(1)
			fmt.Fprintf(w, envelope, "<r/>")
		default:
			w.WriteHeader(http.StatusInternalServerError)
			fmt.Fprintf(w, envelope, "<s:Fault><detail><UPnPError><errorCode>725</errorCode></UPnPError></detail></s:Fault>")
		}
	}
}

func connectTo(t *testing.T, handler http.Handler) (router, error) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	location, err := url.Parse(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	return connectUPnP(t.Context(), []*url.URL{location}, loopback, loopback)
}

func TestOldModem(t *testing.T) {
	var mappings atomic.Int32
	r, err := connectTo(t, oldModem("", &mappings))
	if err != nil {
		t.Fatal(err)
	}
	if addr, err := r.outside(t.Context()); err != nil || addr.String() != "192.0.2.1" {
		t.Errorf("outside address %v, %v", addr, err)
	}
	if _, err := r.forward(t.Context(), nodePort); err != nil || mappings.Load() != 1 {
		t.Errorf("%d mappings, %v", mappings.Load(), err)
	}
}

func TestADescriptionCannotLeadElsewhereOrRunOn(t *testing.T) {
	other := httptest.NewServer(oldModem("", nil))
	defer other.Close()
	elsewhere := strings.Replace(other.URL, "127.0.0.1", "localhost", 1)
	for want, handler := range map[string]http.Handler{
		"description: Get":  http.RedirectHandler(elsewhere, http.StatusFound),
		"not the gateway":   oldModem("<URLBase>"+elsewhere+"</URLBase>", nil),
		"body too large":    oldModem(strings.Repeat(" ", maxReply), nil),
		"UPnP description:": http.NotFoundHandler(),
	} {
		if _, err := connectTo(t, handler); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
