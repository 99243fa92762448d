package sighting

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"time"
)

const (
	// Sightings pass along a row, then a column, then a row again. The last leg
	// is for those whose first found no host, so they take the square's other corner.
	legs = 3
	// A host waits sendTime for a receipt. Each leg adds legTime to the time that it waits for others' sightings.
	sendTime = 20 * time.Second
	legTime  = 2 * sendTime
)

// Layout is what the hosts of a run agree on, and which of them this is.
type Layout struct {
	// Run tells this run from others.
	Run   string
	Hosts []netip.AddrPort
	Self  int
	// Width is how many hosts make a row. Those left over join the last, so that every pair has two corners.
	Width int
	// HostOf has each node's host, and Seconds is the length of a Set.
	HostOf  []int
	Seconds int
}

// next returns who takes this host's sightings for another in a leg. That may be itself.
func (l Layout) next(leg, to int) int {
	row := func(host int) int { return min(host/l.Width, len(l.Hosts)/l.Width-1) }
	at := func(rowOf, columnOf int) int { return row(rowOf)*l.Width + columnOf%l.Width }
	corner := at(l.Self, to)
	if leg%2 == 1 {
		corner = at(to, l.Self)
	}
	if corner == at(to, to) {
		return to
	}
	return corner
}

// Handover makes the hosts' results small, and loses nothing. Each of 1,000 hosts sees
// nearly every node, which takes megabytes to say. What all of them saw of one host's nodes takes a few
// kilobytes, since they saw much the same. So at the end each sighting goes to the host of its node.
// It goes by rows and columns, as relayed packets do, so 1,000 hosts use 62 paths each and not 999.
// One that can't be delivered stays where it is.
type Handover struct {
	layout Layout
	server http.Server
	// heard has a value for each host whose sightings have come, by leg.
	heard [legs][]chan struct{}

	mu   sync.Mutex
	held Set
}

// Receive takes the other hosts' sightings from now until Swap or Close.
func Receive(listener net.Listener, layout Layout) *Handover {
	h := &Handover{layout: layout, held: make(Set, layout.Seconds)}
	routes := http.NewServeMux()
	for leg := range legs {
		routes.HandleFunc(fmt.Sprintf("POST /%s/%d/{host}", layout.Run, leg), func(w http.ResponseWriter, r *http.Request) { h.receive(leg, w, r) })
		for range layout.Hosts {
			h.heard[leg] = append(h.heard[leg], make(chan struct{}, 1))
		}
	}
	h.server.Handler, h.server.ReadTimeout = http.MaxBytesHandler(routes, int64(layout.Seconds*len(layout.HostOf))), sendTime
	go func() { _ = h.server.Serve(listener) }() // if it fails, the others keep their sightings
	return h
}

func (h *Handover) receive(leg int, w http.ResponseWriter, r *http.Request) {
	from, notNumber := strconv.Atoi(r.PathValue("host"))
	share, err := io.ReadAll(r.Body)
	if notNumber != nil || from < 0 || from >= len(h.layout.Hosts) || err != nil || h.hold(share) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	// The receipt leaves first, since this may be the last host that Swap waits for.
	w.WriteHeader(http.StatusNoContent)
	_ = http.NewResponseController(w).Flush() // without a receipt both hosts hold the sightings
	select {
	case h.heard[leg][from] <- struct{}{}:
	default:
	}
}

func (h *Handover) hold(share []byte) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.held.Decode(share, len(h.layout.HostOf))
}

// Swap hands over what [Set.Encode] wrote of this host's sightings, and returns those that it must report.
func (h *Handover) Swap(ctx context.Context, own []byte) []byte {
	if err := h.hold(own); err != nil {
		panic(err)
	}
	deadline := time.Now()
	for leg := range legs {
		deadline = deadline.Add(legTime)
		ctx, cancel := context.WithDeadline(ctx, deadline)
		h.pass(ctx, leg)
		cancel()
	}
	h.Close() // no receipt leaves after this
	return h.take().Encode(len(h.layout.HostOf))
}

func (h *Handover) take() (held Set) {
	h.mu.Lock()
	defer h.mu.Unlock()
	held, h.held = h.held, make(Set, h.layout.Seconds)
	return held
}

// pass swaps sightings with the other hosts of a leg's row or column.
func (h *Handover) pass(ctx context.Context, leg int) {
	takers := make([]int, len(h.layout.HostOf))
	for node, host := range h.layout.HostOf {
		takers[node] = h.layout.next(leg, host)
	}
	var swaps sync.WaitGroup
	for to, share := range h.take().split(takers, len(h.layout.Hosts)) {
		if h.layout.next(leg, to) != to {
			continue
		}
		swaps.Go(func() {
			if to == h.layout.Self || !h.send(ctx, leg, to, share) {
				_ = h.hold(share) // split encoded it
				return
			}
			// That host is alive, so its own are on the way.
			select {
			case <-h.heard[leg][to]:
			case <-ctx.Done():
			}
		})
	}
	swaps.Wait()
}

// send reports whether a host has given its receipt.
func (h *Handover) send(ctx context.Context, leg, to int, share []byte) bool {
	url := fmt.Sprintf("http://%s/%s/%d/%d", h.layout.Hosts[to], h.layout.Run, leg, h.layout.Self)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(share))
	if err != nil {
		return false
	}
	client := http.Client{Timeout: sendTime, Transport: &http.Transport{DisableKeepAlives: true}}
	reply, err := client.Do(request)
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	return reply.StatusCode == http.StatusNoContent
}

// Close stops receiving.
func (h *Handover) Close() { _ = h.server.Close() } // the port is free whatever it says
