package portmap

// No test here may search for a gateway: that would ask the router of whoever
// runs it. The tests in test/ do so, in namespaces, against miniupnpd.

import (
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
)

var (
	nodePort   = port{"UDP", 7946}
	serviceUDP = port{"UDP", 9651}
	serviceTCP = port{"TCP", 9651}
)

// home is a router in memory, with a keeper behind it.
type home struct {
	mu      sync.Mutex
	down    bool
	addr    netip.Addr
	grants  time.Duration
	taken   port
	expires map[port]time.Time
	removed []port
	states  []State
	stop    func()
}

func (h *home) start(t *testing.T) *home {
	h.addr, h.expires = netip.MustParseAddr("192.0.2.1"), map[port]time.Time{}
	k := keeper{
		config: Config{
			Listen:      netip.MustParseAddrPort("0.0.0.0:7946"),
			ServicePort: 9651,
			Changed:     func(s State) { h.with(func() { h.states = append(h.states, s) }) },
		},
		discover: func(ctx context.Context, _ netip.Addr) (router, error) {
			_, err := h.outside(ctx)
			return h, err
		},
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { k.run(ctx) })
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

func (h *home) outside(context.Context) (addr netip.Addr, err error) {
	h.with(func() {
		if addr = h.addr; h.down {
			err = errors.New("silent")
		}
	})
	return addr, err
}

func (h *home) forward(_ context.Context, p port) (time.Duration, error) {
	if p == h.taken {
		return 0, errTaken
	}
	h.with(func() { h.expires[p] = time.Now().Add(h.grants) })
	return h.grants, nil
}

func (h *home) remove(_ context.Context, p port) error {
	h.with(func() { h.removed = append(h.removed, p) })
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
		if want := []port{nodePort, serviceUDP, serviceTCP}; !slices.Equal(h.removed, want) {
			t.Errorf("removed %v, want %v", h.removed, want)
		}
		if want := []State{{"test", netip.MustParseAddrPort("192.0.2.1:7946"), ""}}; !slices.Equal(h.states, want) {
			t.Errorf("reported %v, want %v", h.states, want)
		}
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
			{Problem: "silent"},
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
