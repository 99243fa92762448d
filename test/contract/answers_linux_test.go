package contract

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/freeze"
	"github.com/tessellate/peersample/server"
	"github.com/tessellate/peersample/test/harness"
)

// Of the daemon's peers, one declines, one takes queries and never answers, and the rest vote blue.
const peers, declines, silent = 10, 1, 2

type daemon struct {
	node   *peersample.Node
	socket string
	// nodes are all of the network, by the last digits of their service ports.
	nodes []*peersample.Node
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t *testing.T) (d daemon) {
	quiet := slog.New(slog.DiscardHandler)
	var seeds []string
	for i := range 1 + peers {
		node, err := peersample.Start(t.Context(), peersample.Config{
			Network: "test", Private: true, Listen: fmt.Sprintf("127.%d.0.1:0", 1+i), Seeds: seeds, Logger: quiet, ServicePort: uint16(9000 + i), ServiceKey: []byte{byte(i)},
		})
		check(t, err)
		t.Cleanup(func() { node.Close() })
		if d.nodes = append(d.nodes, node); i == 0 {
			d.node, seeds = node, []string{node.Status().Listen.String()}
		}
		switch i {
		case silent:
			go func() {
				for err := error(nil); err == nil; {
					_, err = node.TakeQueries(t.Context(), nil)
				}
			}()
		case declines:
			check(t, node.SetReply(t.Context(), nil, time.Nanosecond))
		default:
			check(t, node.SetReply(t.Context(), []byte("blue"), time.Hour))
		}
	}
	dir, err := os.MkdirTemp("", "api") // a test's own can be too long for a socket
	check(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	d.socket = filepath.Join(dir, "api.sock")
	api, err := server.Start(d.node, server.Config{API: "unix:" + d.socket, Logger: quiet})
	check(t, err)
	t.Cleanup(api.Close)
	harness.Await(t, 2*time.Minute, "it has verified all", func() bool {
		_, err := d.node.SampleRound(peersample.Request{Count: peers, MinDistinct: peers})
		return err == nil
	})
	return d
}

func TestEveryWayToANodeKeepsItsContract(t *testing.T) {
	d := start(t)
	t.Run("answers", func(t *testing.T) {
		for name, w := range d.ways(t) {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				d.checkRound(t, w)
				d.checkVotes(t, w)
				checkErrors(t, w)
			})
		}
	})
	t.Run("leftovers", d.checkLeftovers)
}

// identify returns a peer's place among the nodes, and checks all its fields.
func (d daemon) identify(t *testing.T, p peersample.Peer, asked time.Time, oldest time.Duration) int {
	t.Helper()
	i := int(p.ServicePort) - 9000
	key, _ := peersample.NewServiceKey([]byte{byte(i)})
	dealt := p.ExpiresAt.Add(p.Age - 30*time.Second)
	if node := d.nodes[i]; i == 0 || p.ID != node.ID() || p.Addr != node.Status().Listen || p.ServiceKey != key ||
		p.Prefix.Range.String() != fmt.Sprintf("127.%d.0.0/16", 1+i) || p.Age > oldest ||
		dealt.Before(asked.Add(-5*time.Millisecond)) || time.Until(dealt) > 5*time.Millisecond {
		t.Errorf("node %d is given as %+v, for a call of %v", i, p, asked)
	}
	return i
}

func (d daemon) checkRound(t *testing.T, w way) {
	asked := time.Now()
	round, err := w.SampleRound(peersample.Request{Count: 25, MinDistinct: peers, AllowPartial: true, Missed: 1})
	if check(t, err); len(round.Peers) != 25 || round.Distinct != peers || round.Partial || round.Reach <= 0 {
		t.Fatalf("got %+v", round)
	}
	seen := map[int]bool{}
	for k, p := range round.Peers {
		if seen[d.identify(t, p, asked, 27*time.Second)] = true; p.ID != round.Peers[k%peers].ID || len(seen) != min(k+1, peers) {
			t.Errorf("peer %d is out of order", k)
		}
	}
}

func (d daemon) checkVotes(t *testing.T, w way) {
	for quorum, unanswered := range map[int]error{0: peersample.ErrNoReply, peers - 2: peersample.ErrNotAwaited} {
		asked, query := time.Now(), []byte("colour?")
		result, err := w.Poll(t.Context(), peersample.PollRequest{Request: peersample.Request{Count: peers}, Query: query, Quorum: quorum, Timeout: peersample.MaxPollTimeout})
		check(t, err)
		clear(query)
		if agreed, ok := result.Agreed(); string(result.Query) != "colour?" || len(result.Votes) != peers || result.Distinct != peers || ok != (quorum > 0) || ok && string(agreed) != "blue" {
			t.Errorf("with a quorum of %d: %+v", quorum, result)
		}
		for _, vote := range result.Votes {
			want := map[int]error{declines: peersample.ErrDeclined, silent: unanswered}[d.identify(t, vote.Peer, asked, 26500*time.Millisecond+freeze.Unseen)]
			outrun := want != nil && quorum > 0 && errors.Is(vote.Err, peersample.ErrNotAwaited)
			if !errors.Is(vote.Err, want) && !outrun || (string(vote.Reply) == "blue") != (want == nil) {
				t.Errorf("with a quorum of %d: %+v, want %v", quorum, vote, want)
			}
		}
	}
}

func checkErrors(t *testing.T, w way) {
	one := peersample.Request{Count: 1}
	for _, c := range []struct {
		request peersample.PollRequest
		want    error
		code    string
	}{
		{peersample.PollRequest{Request: peersample.Request{Count: 20, MinDistinct: 20}}, peersample.ErrTooFewPeers, "too_few_peers"},
		{peersample.PollRequest{Request: peersample.Request{Count: 20, MinDistinct: 20}}, peersample.ErrTooFewPeers, "unavailable"},
		{peersample.PollRequest{}, peersample.ErrInvalidRequest, "invalid_argument"},
		{peersample.PollRequest{Request: peersample.Request{Count: peersample.MaxCount + 1}}, peersample.ErrInvalidRequest, "invalid_argument"},
		{peersample.PollRequest{Request: peersample.Request{Count: 1, Missed: -1}}, peersample.ErrInvalidRequest, "invalid_argument"},
		{peersample.PollRequest{Request: one, Query: make([]byte, peersample.MaxPollBytes+1)}, peersample.ErrInvalidRequest, "invalid_argument"},
		{peersample.PollRequest{Request: one, Timeout: time.Hour}, peersample.ErrInvalidRequest, "invalid_argument"},
		{peersample.PollRequest{Request: one, Quorum: 2}, peersample.ErrInvalidRequest, "invalid_argument"},
	} {
		_, pollErr := w.Poll(t.Context(), c.request)
		failures := []error{pollErr}
		if c.request.Request != one {
			_, err := w.SampleRound(c.request.Request)
			failures = append(failures, err)
		}
		for _, err := range failures {
			if _, isRaw := w.(raw); isRaw && !strings.Contains(fmt.Sprint(err), c.code) || !isRaw && !errors.Is(err, c.want) {
				t.Errorf("%+v gets %v, want %v", c.request.Request, err, c.want)
			}
		}
	}
}
