package server

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/knownbug"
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
	if remembered := len(all.known); remembered > 2*recentCallers {
		t.Errorf("%d callers are remembered", remembered)
	}
}

func callFrom(name, process string, ancestors ...string) *call {
	return &call{name: name, guest: guest{conn: &conn{process: process, ancestors: func() []string { return ancestors }}}}
}

// usersOf returns how many users a caller gets after its first two calls. Between them others may call.
func usersOf(all *users, next func(n int) *call, between func(n int)) int {
	got := map[user]bool{}
	for n := range 10 {
		if found := all.of(next(n), "Sample", false); n >= 2 {
			got[found] = true
		}
		between(n)
	}
	return len(got)
}

var lastConn atomic.Uint64

// numbered gives a call a connection of its own, which is closed unless it stays.
func numbered(c *call, stays bool) *call {
	c.conn.number = lastConn.Add(1)
	if c.conn.closed.Store(!stays); stays {
		c.conn.waitingSince.Store(1)
	}
	return c
}

func TestAnIdleCallerCostsAScriptNothing(t *testing.T) {
	for _, ancestors := range [][]string{{"daemon", "init"}, {"other script", "session"}, {"script", "session"}} {
		all := users{create: new(fakeNode).newClient}
		idle := numbered(callFrom("", "program", ancestors...), true)
		its := all.of(idle, "Sample", false)
		script := func(n int) *call { return numbered(callFrom("", fmt.Sprint("curl", n), "script", "session"), false) }
		if got := usersOf(&all, script, func(int) {}); got != 1 {
			t.Errorf("beside a caller from %v the script had %d users", ancestors, got)
		}
		if all.of(idle, "Sample", false) != its || all.of(script(10), "Sample", false) == its {
			t.Errorf("the caller from %v has lost its user, or shares it", ancestors)
		}
	}
}

func TestNoCrowdOfNamesMakesASteadyCallerForgotten(t *testing.T) {
	one, steady := numbered(callFrom("", "crowd"), true), numbered(callFrom("", "program"), true)
	crowds := map[string]func(name string) *call{
		"on one connection":   func(name string) *call { return &call{name: name, guest: guest{conn: one.conn}} },
		"on many connections": func(name string) *call { return numbered(callFrom(name, "crowd"), false) },
		"of many processes":   func(name string) *call { return numbered(callFrom(name, name), false) },
	}
	for how, crowd := range crowds {
		callers := map[string]func(int) *call{
			"a connection": func(int) *call { return steady },
			"a name":       func(int) *call { return &call{name: "voter", guest: guest{conn: steady.conn}} },
		}
		if how != "of many processes" {
			callers["a script"] = func(n int) *call { return numbered(callFrom("", fmt.Sprint("curl", n), "script"), false) }
		}
		for who, caller := range callers {
			all := users{create: new(fakeNode).newClient}
			got := usersOf(&all, caller, func(n int) {
				for i := range 5 * recentCallers {
					all.of(crowd(fmt.Sprint(n, "/", i)), "Sample", false)
				}
			})
			if got != 1 || len(all.known) > 2*recentCallers {
				t.Errorf("beside names %s, %s had %d users, and %d names are known", how, who, got, len(all.known))
			}
		}
	}
}

// hidden is a call of a process outside the server's PID namespace, or over TCP.
func hidden(name, process, lineage string) *call {
	return numbered(&call{name: name, lineage: lineage, guest: guest{conn: &conn{process: process}}}, false)
}

func TestScriptsThatTheServerCannotSeeAreToldApartByWhatTheySay(t *testing.T) {
	for how, process := range map[string]func(pid string) string{
		"in another namespace": func(pid string) string { return "1000/#" + pid },
		"over TCP":             func(string) string { return "192.0.2.1" },
	} {
		all, owners := users{create: new(fakeNode).newClient}, map[user]string{}
		for n := range 10 {
			for _, script := range []string{"first", "second"} {
				pid := fmt.Sprint(script, n)
				got := all.of(hidden("name of "+pid, process(pid), pid+" "+script+" shell"), "Sample", false)
				if n == 2 {
					owners[got] = script
				} else if n > 2 && owners[got] != script {
					t.Fatalf("%s: call %d of the %s script went to the user of %q", how, n, script, owners[got])
				}
			}
		}
	}
}

func TestUnnamedCallersThatLookAlikeHaveUsersOfTheirOwn(t *testing.T) {
	for bug, next := range map[string]func() *call{
		// curl says nothing of itself, and each run is a new process.
		"container-callers-are-one": func() *call { return hidden("", fmt.Sprint("1000/#", lastConn.Load()), "") },
		"k9-unnamed-pollers":        func() *call { return numbered(callFrom("", "program", "shell"), true) },
	} {
		all := users{create: new(fakeNode).newClient}
		shared := 0
		for range 10 {
			if first, second := all.of(next(), "Poll", true), all.of(next(), "Poll", true); first == second {
				shared++
			}
		}
		knownbug.Shows(t, bug, shared > 5, "two callers took turns at one user in %d rounds of 10", shared)
	}
}
