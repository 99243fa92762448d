//go:build linux

package rig

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// Status holds the fields that the tests read.
type Status struct {
	Serving, Unconfirmed                            bool
	ID, Address, Advice                             string
	LivePrefixes, RequiredPrefixes, SeatingPrefixes int
	LastStrangerAge                                 string
}

// Sighting is the latest sample of an address.
type Sighting struct {
	ID, Address, ServiceAddress string
	AgeMs                       int64
	// Challenged is no later than the handshake that it rests on.
	Challenged time.Time `json:"-"`
}

// client speaks the documented JSON, and shares no code with either release.
type client struct {
	web        http.Client
	stopAsking func()

	mu      sync.Mutex
	rounds  int
	refused []error
	seen    map[string]Sighting
}

func newClient(socket string) *client {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", socket)
	}
	return &client{web: http.Client{Transport: &http.Transport{DialContext: dial}, Timeout: Recovery}, stopAsking: func() {}}
}

// Call makes one call of the local API.
func (c *client) Call(method, request string, reply any) error {
	response, err := c.web.Post("http://localhost/peersample.v1.SamplerService/"+method, "application/json", strings.NewReader(request))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %.200s", response.Status, body)
	}
	return json.Unmarshal(body, reply)
}

var staleRevision = regexp.MustCompile(`^40[09] .*(?:send|ifRevision) (\d+)`)

// Change makes a call again with the revision that the daemon asks for. Early releases know of none.
func (c *client) Change(method, request string) error {
	fields := map[string]any{}
	if err := json.Unmarshal([]byte(request), &fields); err != nil {
		return err
	}
	for {
		revised, err := json.Marshal(fields)
		if err == nil {
			err = c.Call(method, string(revised), new(any))
		}
		present := staleRevision.FindStringSubmatch(fmt.Sprint(err))
		if present == nil {
			return err
		}
		fields["ifRevision"] = present[1]
	}
}

// Status asks for the daemon's status.
func (c *client) Status() (s Status, err error) {
	err = c.Call("Status", "{}", &s)
	return s, err
}

// startAsking forgets an earlier run's samples, but not its refusals.
func (c *client) startAsking() {
	c.mu.Lock()
	c.rounds, c.seen = 0, map[string]Sighting{}
	c.mu.Unlock()
	ctx, cancel := context.WithCancel(context.Background())
	var asking sync.WaitGroup
	asking.Go(func() {
		for tick := time.Tick(250 * time.Millisecond); ctx.Err() == nil; <-tick {
			c.ask()
		}
	})
	c.stopAsking = func() {
		cancel()
		asking.Wait()
		c.web.CloseIdleConnections()
	}
}

func (c *client) ask() {
	var round struct{ Peers []Sighting }
	asked := time.Now()
	err := c.Call("Sample", `{"count":20}`, &round)
	if err == nil && len(round.Peers) != 20 {
		err = fmt.Errorf("a round of %d", len(round.Peers))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case err == nil:
		c.rounds++
	case c.rounds > 0:
		c.refused = append(c.refused, fmt.Errorf("%s: %w", asked.Format(time.StampMilli), err))
	}
	for _, p := range round.Peers {
		if p.Challenged = asked.Add(-time.Duration(p.AgeMs+1) * time.Millisecond); p.Challenged.After(c.seen[p.Address].Challenged) {
			c.seen[p.Address] = p
		}
	}
}

func (c *client) served() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.rounds > 0
}

// Refusals returns the calls that failed after a run's first round.
func (c *client) Refusals() []error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.refused)
}

// Saw returns this run's latest sample of an address, or zero.
func (c *client) Saw(address string) Sighting {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.seen[address]
}
