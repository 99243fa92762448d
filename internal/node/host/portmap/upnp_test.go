package portmap

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// These are the routers that miniupnpd cannot play. They listen on loopback.

var loopback = lan{netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.1")}

const ownLabel = "peersample 0badcafe"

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
	routers, err := connectUPnP(t.Context(), []*url.URL{location}, loopback, ownLabel)
	if err != nil {
		return nil, err
	}
	return routers[0], nil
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
	if _, err := r.forward(t.Context(), nodePort, false); err != nil || mappings.Load() != 1 {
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
		r, err := connectTo(t, handler)
		if err == nil {
			_, err = r.forward(t.Context(), nodePort, false)
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// quirky is a router that speaks Latin-1, grants only permanent leases, and calls
// every request for a mapped port a conflict. It is the finder of itself, too.
type quirky struct {
	// blind has no look-up, guarded lets a host delete only its own mappings, and delay is how long it takes to map.
	blind, guarded bool
	delay          time.Duration

	router
	mu      sync.Mutex
	entries map[string]entry
}

func (q *quirky) lan(netip.Addr) (lan, error) { return loopback, nil }

func (q *quirky) protocols() []protocol {
	return []protocol{func(context.Context, lan, string) ([]router, error) { return []router{q.router}, nil }}
}

func argument(call, name string) string {
	match := regexp.MustCompile("<" + name + ">([^<]*)<").FindStringSubmatch(call)
	if match == nil {
		return ""
	}
	return match[1]
}

func (q *quirky) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	const declaration = `<?xml version="1.0" encoding="ISO-8859-1"?>`
	if r.Method == http.MethodGet {
		fmt.Fprintf(w, declaration+modem, "<name>T\xe9l\xe9com</name>")
		return
	}
	body, _ := io.ReadAll(r.Body)
	reply, fault := q.perform(string(body))
	if fault != 0 {
		w.WriteHeader(http.StatusInternalServerError)
		reply = fmt.Sprintf("<s:Fault><detail><UPnPError><errorCode>%d</errorCode><errorDescription>Ung\xfcltig</errorDescription></UPnPError></detail></s:Fault>", fault)
	}
	fmt.Fprintf(w, envelope, reply)
}

func (q *quirky) perform(call string) (reply string, fault int) {
	const invalidAction, notAuthorized, noSuchEntry = 401, 606, 714
	q.mu.Lock()
	defer q.mu.Unlock()
	key := argument(call, "NewProtocol") + argument(call, "NewExternalPort")
	held, exists := q.entries[key]
	adds, deletes := strings.Contains(call, "AddPortMapping"), strings.Contains(call, "DeletePortMapping")
	switch {
	case strings.Contains(call, "GetExternalIPAddress"):
		return "<r><NewExternalIPAddress></NewExternalIPAddress></r>", 0
	case adds && argument(call, "NewLeaseDuration") != "0":
		return "", onlyPermanentLeasesSupported
	case adds && exists:
		return "", conflictInMappingEntry
	case adds:
		time.Sleep(q.delay)
		q.entries[key] = entry{argument(call, "NewInternalPort"), argument(call, "NewInternalClient"), argument(call, "NewPortMappingDescription")}
	case !exists:
		return "", noSuchEntry
	case deletes && q.guarded && held.NewInternalClient != loopback.local.String():
		return "", notAuthorized
	case deletes:
		delete(q.entries, key)
	case q.blind:
		return "", invalidAction
	default:
		return fmt.Sprintf("<r><NewInternalPort>%s</NewInternalPort><NewInternalClient>%s</NewInternalClient><NewPortMappingDescription>%s</NewPortMappingDescription></r>",
			held.NewInternalPort, held.NewInternalClient, held.NewPortMappingDescription), 0
	}
	return "<r/>", 0
}

// mapper starts the router with any entry for the node's port.
func (q *quirky) mapper(t *testing.T, before entry) *mapper {
	q.entries = map[string]entry{}
	if before != (entry{}) {
		q.entries["UDP7946"] = before
	}
	var err error
	q.router, err = connectTo(t, q)
	if err != nil {
		t.Fatal(err)
	}
	return newMapper(Config{Listen: netip.MustParseAddrPort("127.0.0.1:7946"), ServicePort: func() uint16 { return 0 }}, q)
}

func (q *quirky) expect(t *testing.T, when string, want entry) {
	t.Helper()
	q.mu.Lock()
	defer q.mu.Unlock()
	if got := q.entries["UDP7946"]; got != want {
		t.Errorf("%s the router has %v, want %v", when, got, want)
	}
}

func TestConflicts(t *testing.T) {
	t.Parallel()
	var (
		own, stale       = entry{"7946", "127.0.0.1", ownLabel}, entry{"7946", "127.0.0.9", ownLabel}
		byHand, anothers = entry{"7946", "127.0.0.1", "mine"}, entry{"7946", "127.0.0.9", "peersample 12345678"}
	)
	for name, c := range map[string]struct {
		router               *quirky
		before, while, after entry
		problem              string
	}{
		"a renewal":                     {router: &quirky{}, while: own},
		"a renewal, with no look-up":    {router: &quirky{blind: true}, while: own},
		"a slow router":                 {router: &quirky{delay: 3 * time.Second}, while: own},
		"a former address":              {router: &quirky{}, before: stale, while: own},
		"a former address that is kept": {&quirky{guarded: true}, stale, stale, stale, "127.0.0.9, this host's former address"},
		"a mapping by hand":             {&quirky{}, byHand, byHand, byHand, ""},
		"another node":                  {&quirky{}, anothers, anothers, anothers, "another host, 127.0.0.9,"},
		"another node, with no look-up": {&quirky{blind: true}, anothers, anothers, anothers, "choose a different port"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := c.router.mapper(t, c.before)
			for range 2 {
				state, _ := m.attempt(t.Context())
				if state.Outside.IsValid() != (c.problem == "") || !strings.Contains(state.Problem, c.problem) {
					t.Errorf("reported %+v", state)
				}
				c.router.expect(t, "while it runs", c.while)
			}
			m.release(t.Context())
			c.router.expect(t, "afterwards", c.after)
		})
	}
}

func TestARequestThatIsCutShortLeavesNoLease(t *testing.T) {
	t.Parallel()
	q := &quirky{delay: time.Second}
	m := q.mapper(t, entry{})
	ctx, cancel := context.WithTimeout(t.Context(), q.delay/2)
	defer cancel()
	m.run(ctx)
	q.expect(t, "afterwards", entry{})
}
