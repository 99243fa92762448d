//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
	"github.com/tessellate/peersample/internal/node/protocol/freeze"
)

const pythonExample = "../../examples/python/sample.py"

// grpc speaks the gRPC protocol, over HTTP/2 without TLS.
func (p *process) grpc(t testing.TB) peersamplev1connect.SamplerServiceClient {
	transport := &http.Transport{DialContext: p.dial, Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return peersamplev1connect.NewSamplerServiceClient(&http.Client{Transport: transport}, "http://localhost", connect.WithGRPC())
}

// grpcurl is a client built on grpc-go, which shares no code with the server.
func (p *process) grpcurl(t testing.TB) result {
	return execute(t, "grpcurl", "-plaintext", "-import-path", "../../api", "-proto", "peersample/v1/sampler.proto",
		"-d", `{"count":20}`, "unix://"+p.socket, "peersample.v1.SamplerService/Sample")
}

func TestRefusesWithSevenPeersAndServesWithEight(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	const refusal = "too_few_peers: 7 verified prefixes, need 8"
	c.grow(8)
	for _, p := range c.nodes {
		// A node that is catching up gives the same message whatever Sample would do
		// with seven peers. With one peer more it would serve within 5 s.
		c.await(p, "it has long verified the others", func(s *pb.StatusResponse) bool {
			return s.GetLivePrefixes() == 7 && s.GetStateAge().AsDuration() > 20*time.Second && s.GetRefusal().GetMessage() == refusal
		})
	}
	p := c.nodes[3]
	c.command(p, "sample").expect(t, 1, refusal)
	c.command(p, "status").expect(t, 1, refusal, "Seed:      "+c.nodes[0].address, "start more nodes")
	c.command(p, "status", "--json", "--wait", "--timeout=200ms").expect(t, 1, `"serving": false`)
	if _, err := p.grpc(t).Sample(t.Context(), &pb.SampleRequest{Count: 20}); connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), refusal) {
		t.Errorf("gRPC got %v", err)
	}
	t.Run("curl refused", func(t *testing.T) { p.curl(t, `{"count":20}`).expect(t, 0, "HTTP 503", refusal) })
	t.Run("curl without a type", func(t *testing.T) {
		execute(t, "curl", "-s", "--unix-socket", p.socket, "-d", "{}", "http://localhost/peersample.v1.SamplerService/Sample").expect(t, 0, "content-type: application/json")
	})
	t.Run("grpcurl refused", func(t *testing.T) { p.grpcurl(t).expect(t, 64+14, refusal, "REFUSAL_REASON_TOO_FEW_PEERS") })
	t.Run("python refused", func(t *testing.T) { execute(t, "python3", pythonExample, p.socket).expect(t, 1, refusal) })

	c.grow(9)
	c.command(p, "status", "--wait").expect(t, 0, "serving for")
	c.awaitServing()
	var others []string
	for _, other := range c.nodes {
		if other != p {
			others = append(others, other.address)
		}
	}
	c.command(p, "sample", "-n", "8").expect(t, 0, others...)
	c.command(p, "sample", "--min-distinct", "9").expect(t, 1, "too_few_peers")
	c.checkJSON(t, c.command(p, "sample", "--json"))
	if reply, err := p.grpc(t).Sample(t.Context(), &pb.SampleRequest{Count: 20}); err != nil || len(reply.GetPeers()) != 20 || reply.GetDistinct() != 8 {
		t.Errorf("gRPC got %v, %v", reply, err)
	}
	t.Run("curl", func(t *testing.T) { c.checkJSON(t, p.curl(t, `{"count":20}`)) })
	t.Run("grpcurl", func(t *testing.T) { c.checkJSON(t, p.grpcurl(t)) })
	t.Run("python", func(t *testing.T) { execute(t, "python3", pythonExample, "unix:"+p.socket).expect(t, 0, others...) })
}

// checkJSON wants a round of 20 that describes eight of the nodes truly.
func (c *cluster) checkJSON(t *testing.T, r result) {
	t.Helper()
	var round struct {
		Distinct int
		Peers    []struct {
			ID, Address, Prefix, ServiceAddress, ServiceKey string
			AgeMs                                           int
			ExpiresAt                                       time.Time
		}
	}
	if err := json.Unmarshal([]byte(r.out), &round); err != nil || len(round.Peers) != 20 || round.Distinct != 8 {
		t.Fatalf("%v: %+v", err, r)
	}
	for _, peer := range round.Peers {
		i := slices.IndexFunc(c.nodes, func(p *process) bool { return p.address == peer.Address })
		if i < 0 || peer.ID != c.nodes[i].id || peer.Prefix != fmt.Sprintf("127.%d.0.0/16", i+1) || peer.ServiceAddress != c.nodes[i].ip+":9651" ||
			peer.ServiceKey != fmt.Sprintf("%04x", i+1) || peer.AgeMs > 30_000 || time.Until(peer.ExpiresAt) <= 0 || time.Until(peer.ExpiresAt) > 30*time.Second {
			t.Errorf("wrong peer %+v", peer)
		}
	}
}

func TestPausedDaemonReturnsNoStalePeer(t *testing.T) {
	if testing.Short() {
		t.Skip("pauses a daemon for over 30 s")
	}
	t.Parallel()
	c := newCluster(t)
	c.grow(12) // so that the rest stay over the floor
	c.awaitServing()
	p, gone := c.nodes[1], c.nodes[9]
	// These clients check no expiry, so they show what the daemon itself sends.
	waiting := p.grpc(t)
	_, err := waiting.Sample(t.Context(), &pb.SampleRequest{Count: 20})
	check(t, err)

	check(t, p.cmd.Process.Signal(syscall.SIGSTOP))
	check(t, gone.cmd.Process.Kill())
	resumed := make(chan time.Time, 1)
	time.AfterFunc(31*time.Second, func() {
		resumed <- time.Now()
		_ = p.cmd.Process.Signal(syscall.SIGCONT)
	})
	time.Sleep(time.Second) // a signal takes a moment to stop every thread

	// The first request waits in the socket through the pause.
	var at time.Time
	for served := 0; served < 50; time.Sleep(5 * time.Millisecond) {
		reply, err := waiting.Sample(t.Context(), &pb.SampleRequest{Count: 20})
		if at.IsZero() {
			at = <-resumed
		}
		if time.Since(at) > patience || err != nil && connect.CodeOf(err) != connect.CodeUnavailable {
			t.Fatalf("no recovery: %v", err)
		}
		if err == nil {
			served++
		}
		for _, peer := range reply.GetPeers() {
			if challenged := peer.GetExpiresAt().AsTime().Add(freeze.Unseen - 30*time.Second); challenged.Before(at.Add(-time.Second)) || peer.GetAddress() == gone.address {
				t.Fatalf("resumed at %v and returned %v", at, peer)
			}
		}
	}
}

func TestOperatorCommands(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.grow(1)
	p := c.nodes[0]

	c.command(p, "set-serving", "false").expect(t, 0)
	c.command(p, "status").expect(t, 1, "set to not serving", "Seeds:     none")
	c.command(p, "set-serving", "false", "--for", "100ms").expect(t, 0)
	c.await(p, "not serving expires", (*pb.StatusResponse).GetOffered)
	c.command(p, "set-min-prefixes", "77").expect(t, 0)
	c.command(p, "set-min-prefixes", "many").expect(t, 2, "want a whole number")
	c.command(p, "set-min-prefixes", "4294967305").expect(t, 2)
	c.command(p, "status").expect(t, 1, "Floor:     77;")
	c.command(p, "reset-reach").expect(t, 0)

	second := []string{"run", "--network=e2e", "--private", "--listen=127.2.0.1:0", "--state", c.dir + "/second"}
	c.command(p, second...).expect(t, 2, "another daemon is using this socket")
	c.command(p, "run", "--state", c.dir+"/second").expect(t, 2, "network: a name is required")
	c.command(p, "run", "--config", c.dir+"/none.toml").expect(t, 2, "none.toml: no such file")
	c.command(p, "sample", "-n", "0").expect(t, 2, "count is 0")
	c.command(p, "sample", "-n", "5000000").expect(t, 2, "count is 5000000")
	c.command(p, "sample", "--cuont").expect(t, 2, "unknown flag: --cuont")
	c.command(p, "set-serving", "maybe").expect(t, 2, "want true or false")
	execute(t, c.binary, "--version").expect(t, 0, "peersample version 0.")
	execute(t, c.binary, "completion", "bash").expect(t, 0, "__start_peersample")

	// A crash leaves the socket behind, and the next run keeps the key.
	id := p.id
	check(t, p.cmd.Process.Kill())
	_ = p.cmd.Wait()
	c.command(p, "status").expect(t, 2, "cannot reach a daemon")
	c.start(p, p.cmd.Args[1:])
	if p.id != id {
		t.Errorf("the ID changed from %s to %s", id, p.id)
	}

	for event, err := range p.Rounds(t.Context(), peersample.Request{Count: 1}, time.Hour) {
		if err == nil && event.Refusal != nil {
			check(t, p.cmd.Process.Signal(syscall.SIGTERM))
		} else if connect.CodeOf(err) != connect.CodeUnavailable {
			t.Fatalf("the stream gave %+v, %v", event, err)
		}
	}
	check(t, p.cmd.Wait())
	if _, err := os.Stat(p.socket); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the socket after SIGTERM: %v", err)
	}
}
