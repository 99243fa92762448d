package portmap

// No test here may search for a gateway: that would ask the router of whoever
// runs it. The tests in test/ do so, in namespaces, against miniupnpd.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"
)

var (
	nodePort   = port{"UDP", 7946}
	serviceUDP = port{"UDP", 9651}
	serviceTCP = port{"TCP", 9651}
)

// home is a router in memory, with a mapper behind it.
type home struct {
	mu   sync.Mutex
	down bool
	// stuck mappings are renewed but not forwarded, until they are removed.
	stuck   bool
	local   netip.Addr
	refusal error
	addr    netip.Addr
	grants  time.Duration
	taken   port
	expires map[port]time.Time
	removed []port
	states  []State
	stop    func()
	service uint16
	remap   chan struct{}
}

func (h *home) start(t *testing.T) *home {
	h.addr, h.expires = netip.MustParseAddr("192.0.2.1"), map[port]time.Time{}
	h.local = netip.MustParseAddr("192.168.1.2")
	h.remap = make(chan struct{})
	m := newMapper(Config{
		Listen:      netip.MustParseAddrPort("0.0.0.0:7946"),
		ServicePort: func() (number uint16) { h.with(func() { number = cmp.Or(h.service, 9651) }); return number },
		Remap:       h.remap,
		Unreached:   func() (stuck bool) { h.with(func() { stuck = h.stuck }); return stuck },
		Changed:     func(s State) { h.with(func() { h.states = append(h.states, s) }) },
	}, h)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { m.run(ctx) })
	h.stop = func() { cancel(); running.Wait() }
	return h
}

// after lets time pass, and then looks at or changes the router.
func (h *home) after(d time.Duration, do func()) {
	time.Sleep(d)
	synctest.Wait()
	h.with(do)
}

func (h *home) with(do func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	do()
}

func (*home) method() string { return "test" }

func (h *home) lan(netip.Addr) (at lan, _ error) {
	h.with(func() { at = lan{netip.MustParseAddr("192.168.1.1"), h.local} })
	return at, nil
}

// protocols gives one that is never found, one that refuses, and the home's own.
func (h *home) protocols() []protocol {
	return []protocol{
		func(context.Context, lan, string) ([]router, error) { return nil, errors.New("absent") },
		func(context.Context, lan, string) ([]router, error) { return []router{refuser{h}, h}, nil },
	}
}

type refuser struct{ *home }

func (refuser) method() string { return "off" }

func (r refuser) forward(context.Context, port, bool) (time.Duration, error) {
	return 0, cmp.Or(r.refusal, errors.New("refused"))
}

func (h *home) outside(context.Context) (addr netip.Addr, err error) {
	h.with(func() { addr = h.addr })
	if !addr.IsValid() {
		return addr, errors.New("it has none")
	}
	return addr, nil
}

func (h *home) forward(_ context.Context, p port, _ bool) (time.Duration, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case h.down:
		return 0, errors.New("silent")
	case p == h.taken:
		return 0, takenError{}
	}
	h.expires[p] = time.Now().Add(h.grants)
	return h.grants, nil
}

func (*home) owns(context.Context, port) bool { return false }

func (h *home) remove(_ context.Context, p port) error {
	h.with(func() { h.removed, h.stuck = append(h.removed, p), h.stuck && p != nodePort })
	return nil
}

func (h *home) expectOpen(t *testing.T, ports ...port) {
	t.Helper()
	for _, p := range ports {
		if !h.expires[p].After(time.Now()) {
			t.Errorf("%v is not forwarded", p)
		}
	}
}

func TestShortLeasesNeverLapseAndEndWithRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := (&home{grants: 20 * time.Second}).start(t)
		for range 300 {
			h.after(time.Second, func() { h.expectOpen(t, nodePort, serviceUDP, serviceTCP) })
		}
		h.stop()
		slices.SortFunc(h.removed, func(a, b port) int { return cmp.Compare(a.String(), b.String()) })
		if want := []port{serviceTCP, nodePort, serviceUDP}; !slices.Equal(h.removed, want) {
			t.Errorf("removed %v, want %v", h.removed, want)
		}
		if want := []State{{"test", netip.MustParseAddrPort("192.0.2.1:7946"), ""}}; !slices.Equal(h.states, want) {
			t.Errorf("reported %v, want %v", h.states, want)
		}
	})
}

func TestANewServicePortIsForwardedAtOnceAndTheOldOneForAMinuteMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := (&home{grants: lease}).start(t)
		defer h.stop()
		h.after(renewEvery-time.Second, func() { h.service = 9652 })
		h.remap <- struct{}{}
		h.after(0, func() { h.expectOpen(t, port{"UDP", 9652}, port{"TCP", 9652}) })
		h.after(renewEvery-time.Second, func() {
			if h.removed != nil {
				t.Errorf("removed %v", h.removed)
			}
		})
		h.after(time.Hour, func() {
			if h.expectOpen(t, nodePort, port{"UDP", 9652}, port{"TCP", 9652}); len(h.removed) != 2 || h.removed[0].number != 9651 || h.removed[1].number != 9651 {
				t.Errorf("removed %v", h.removed)
			}
		})
	})
}

func TestARouterThatComesLateRebootsAndMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := (&home{grants: lease, down: true}).start(t)
		h.after(time.Hour, func() { h.down = false })
		h.after(time.Minute, func() {
			h.expectOpen(t, nodePort, serviceUDP, serviceTCP)
			clear(h.expires)
			h.addr = netip.MustParseAddr("192.0.2.2")
		})
		h.after(time.Minute, func() { h.expectOpen(t, nodePort, serviceUDP, serviceTCP) })
		h.stop()
		want := []State{
			{Problem: "the router at 192.168.1.1 forwards ports by neither NAT-PMP nor UPnP: turn one on there; absent; off: refused; test: silent"},
			{"test", netip.MustParseAddrPort("192.0.2.1:7946"), ""},
			{"test", netip.MustParseAddrPort("192.0.2.2:7946"), ""},
		}
		if !slices.Equal(h.states, want) {
			t.Errorf("reported %v, want %v", h.states, want)
		}
	})
}

func TestAPortOfAnotherHostIsNamedAndLeftAlone(t *testing.T) {
	for _, taken := range []port{nodePort, serviceUDP} {
		synctest.Test(t, func(t *testing.T) {
			h := (&home{grants: lease, taken: taken}).start(t)
			time.Sleep(time.Hour)
			h.stop()
			if len(h.states) != 1 || !strings.Contains(h.states[0].Problem, taken.String()) || h.states[0].Outside.IsValid() == (taken == nodePort) {
				t.Errorf("with %v taken, reported %v", taken, h.states)
			}
			if len(h.expires) != 2 || len(h.removed) != 2 || slices.Contains(h.removed, taken) {
				t.Errorf("with %v taken, forwarded %v and removed %v", taken, slices.Collect(maps.Keys(h.expires)), h.removed)
			}
		})
	}
}

func TestARouterWithoutAnAddressStillMaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := (&home{grants: lease}).start(t)
		h.after(time.Second, func() { h.addr = netip.Addr{} })
		h.after(time.Hour, func() { h.expectOpen(t, nodePort, serviceUDP, serviceTCP) })
		h.stop()
		if got, want := h.states[len(h.states)-1], (State{"test", netip.MustParseAddrPort("0.0.0.0:7946"), ""}); got != want {
			t.Errorf("reported %v, want %v", got, want)
		}
	})
}

func TestTheHostsFormerAddressIsNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := (&home{grants: lease}).start(t)
		h.after(time.Second, func() { h.local, h.taken = netip.MustParseAddr("192.168.1.9"), nodePort })
		h.after(lease, func() { h.taken = port{} })
		time.Sleep(renewEvery)
		h.stop()
		if len(h.states) != 3 || !strings.Contains(h.states[1].Problem, "192.168.1.2, this host's former address") || h.states[2] != h.states[0] {
			t.Errorf("reported %v", h.states)
		}
	})
}

func TestARoutersTextIsMadePrintable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := (&home{down: true, refusal: errors.New("Ung\xfcltig\x1b[2J\n" + strings.Repeat("\u00fc", maxReply))}).start(t)
		time.Sleep(time.Second)
		h.stop()
		got := h.states[0].Problem
		if !utf8.ValidString(got) || strings.ContainsAny(got, "\x1b\n") || utf8.RuneCountInString(got) > longestProblem || !strings.Contains(got, "ltig") {
			t.Errorf("reported %q", got)
		}
	})
}

func TestMappingThatPeersCannotReachIsMadeAfresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := (&home{grants: lease}).start(t)
		defer h.stop()
		h.after(10*time.Minute, func() { h.stuck = len(h.removed) == 0 })
		h.after(10*time.Minute, func() {
			h.expectOpen(t, nodePort, serviceUDP, serviceTCP)
			if h.stuck || len(h.removed) != 3 {
				t.Errorf("still stuck: %v; removed: %v", h.stuck, h.removed)
			}
		})
	})
}
