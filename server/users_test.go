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

func TestEachClientHasItsOwnSampler(t *testing.T) {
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

func TestScriptThatNamesItselfKeepsItsSampler(t *testing.T) {
	r := newRig(t)
	for want := range 3 {
		c := newClient(t, "unix:"+r.path)
		c.Name = "Zoë's script\r\n"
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
			result, err := c.Poll(t.Context(), asking(1, ""))
			check(t, err)
			if got := int(result.Votes[0].Peer.Age.Milliseconds()); got != want {
				t.Fatalf("poll %d went to a user that had made %d", want, got)
			}
		}
	}
}

func TestNoCrowdOfNamesMakesASteadyCallerForgotten(t *testing.T) {
	all := newUsers(new(fakeNode).newClient, nil)
	all.of("voter")
	voter := all.of("voter")
	for n := range 5 {
		for i := range 3 * maxNames {
			all.of(fmt.Sprint(n, "/", i))
		}
		if all.of("voter") != voter || len(all.named) > maxNames {
			t.Fatalf("the voter has another user, or too many names are known: %d", len(all.named))
		}
	}
}

func TestNamesThatHaveLeftMakeRoomForANewcomer(t *testing.T) {
	all := newUsers(new(fakeNode).newClient, nil)
	for i := range 2 * maxNames {
		all.of(fmt.Sprint("gone", i/2))
	}
	voter := all.of("voter")
	for i := range 3 * maxNames {
		if all.of(fmt.Sprint(i)); i%1000 == 0 && all.of("voter") != voter {
			t.Fatalf("the voter has another user after %d names", i)
		}
	}
}
