package server

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tessellate/peersample/client"
)

// roundsBefore returns how many rounds the caller's sampler had dealt.
func roundsBefore(t *testing.T, c *client.Client) int {
	peers, err := c.Sample(1)
	check(t, err)
	return int(peers[0].Age.Milliseconds())
}

func TestEachConnectionHasItsOwnSampler(t *testing.T) {
	r := newRig(t)
	other := newClient(t, "unix:"+r.path)
	for want := range 5 {
		_, err := r.client.Status(t.Context())
		check(t, err)
		if got := []int{roundsBefore(t, r.client), roundsBefore(t, other), roundsBefore(t, other)}; !slices.Equal(got, []int{want, 2 * want, 2*want + 1}) {
			t.Fatalf("pass %d: the samplers had dealt %v", want, got)
		}
	}
}

func TestScriptThatReconnectsKeepsItsSampler(t *testing.T) {
	r := newRig(t)
	for want := range 3 {
		c := newClient(t, "unix:"+r.path)
		if got := roundsBefore(t, c); got != want {
			t.Fatalf("call %d got a sampler that had dealt %d", want, got)
		}
		await(t, "the connection is forgotten", func() bool {
			c.Close()
			open, _ := r.rooms.connections.usage()
			return open == 0
		})
	}
}

func TestEachClientPollsAsAUserOfItsOwn(t *testing.T) {
	r := newRig(t)
	clients := []*client.Client{r.client, newClient(t, "unix:"+r.path)}
	for want := range 4 {
		for _, c := range clients {
			roundsBefore(t, c)
			result, err := c.Poll(t.Context(), asking(1, ""))
			check(t, err)
			if got := int(result.Votes[0].Peer.Age.Milliseconds()); got != want {
				t.Fatalf("poll %d went to a user that had made %d", want, got)
			}
		}
	}
}

// Each caller here makes its calls in turn with all the others, on a new connection each time.
// After its first calls it must have one user, which nobody else has.
func TestCallersWithoutALastingConnectionKeepTheirUsers(t *testing.T) {
	callers := map[string]func(n int) *call{
		"a program with a pool": func(int) *call { return callFrom("", "program", "shell", "group") },
		"its sibling":           func(int) *call { return callFrom("", "sibling", "shell", "group") },
		"a script with curl":    func(n int) *call { return callFrom("", fmt.Sprint("curl", n), "script", "group") },
		"a script with the CLI": func(n int) *call {
			return callFrom(fmt.Sprint("name", n), fmt.Sprint("cli", n), "other script", "group")
		},
		"one with subshells":    func(n int) *call { return callFrom("", fmt.Sprint("piped", n), fmt.Sprint("subshell", n), "own group") },
		"one that gives a name": func(n int) *call { return callFrom("mine", fmt.Sprint("named", n), "script", "group") },
	}
	all := users{create: new(fakeNode).newClient}
	owners, kept := map[user]string{}, map[string]user{}
	for n := range 3 * recentCallers {
		for name, next := range callers {
			c := next(n)
			got := all.of(c, "Poll", true)
			c.conn.closed.Store(true)
			if n == 2 {
				owners[got], kept[name] = name, got
			}
			if n > 2 && (kept[name] != got || owners[got] != name) {
				t.Fatalf("call %d of %s went to the user of %q", n, name, owners[got])
			}
		}
	}
	if remembered := len(all.recent) + len(all.older); remembered > 2*recentCallers {
		t.Errorf("%d callers are remembered", remembered)
	}
}

func callFrom(name, process string, ancestors ...string) *call {
	return &call{name: name, guest: guest{conn: &conn{process: process, ancestors: func() []string { return ancestors }}}}
}
