//go:build linux

package main

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// The sizes of a vote are about those of Avalanche's.
var (
	benchSchedule = peersample.PollSchedule{PollRequest: peersample.PollRequest{Request: peersample.Request{Count: 20}, Query: make([]byte, 40)}}
	benchReply    = make([]byte, 200)
)

// BenchmarkVoter reports the whole cost of a real daemon that polls 20 peers four times a second,
// and is polled as often. Its peers reply after 20 to 300 ms. One iteration is a round, so use
// -benchtime=80x for 20 s. Under a flood it also reports how many of its votes its peers get.
func BenchmarkVoter(b *testing.B) {
	c := newCluster(b)
	c.grow(1)
	p := c.nodes[0]
	audience := startAudience(b, p)
	c.awaitServing()
	time.Sleep(30 * time.Second) // for all to know each other
	eachVote := benchSchedule
	eachVote.EachVote = true

	b.Run("set-reply", func(b *testing.B) { audience.measure(b, benchSchedule) })
	b.Run("each-vote", func(b *testing.B) { audience.measure(b, eachVote) })
	for _, rate := range []int{8000, 33_300} {
		for _, addresses := range []int{25, 1100, 5500} {
			b.Run(fmt.Sprintf("flood=%d/addresses=%d", rate, addresses), func(b *testing.B) {
				floodWithQueries(b, netip.MustParseAddrPort(p.address), rate, addresses)
				audience.measure(b, benchSchedule)
			})
		}
	}
	b.Run("take-queries", func(b *testing.B) {
		audience.taking = true
		during(b, func(ctx context.Context) {
			_ = peersample.AnswerQueries(ctx, p, func(peersample.Query) ([]byte, bool) { return benchReply, true }) // it ends with ctx
		})
		audience.measure(b, benchSchedule)
	})
}

// during runs work beside a benchmark, and waits for it at the end.
func during(b *testing.B, work func(context.Context)) {
	var running sync.WaitGroup
	running.Go(func() { work(b.Context()) })
	b.Cleanup(running.Wait)
}

// audience is the daemon's peers, which count how often they ask it and get its vote.
type audience struct {
	daemon       *process
	asked, votes atomic.Int64
	// taking says that the daemon's application takes queries, which a reply would end.
	taking bool
}

func startAudience(b *testing.B, daemon *process) *audience {
	a := &audience{daemon: daemon}
	check(b, daemon.SetReply(b.Context(), benchReply, time.Hour))
	for i := range 60 {
		node, err := peersample.Start(b.Context(), peersample.Config{
			Network: "e2e", Private: true, Listen: fmt.Sprintf("127.%d.0.1:0", i+2), Seeds: []string{daemon.address}, Logger: slog.New(slog.DiscardHandler),
		})
		check(b, err)
		b.Cleanup(func() { node.Close() })
		during(b, func(ctx context.Context) { answerLate(ctx, node, time.Duration(20+i*280/59)*time.Millisecond) })
		during(b, func(ctx context.Context) { a.poll(ctx, node) })
	}
	return a
}

func answerLate(ctx context.Context, node *peersample.Node, delay time.Duration) {
	ended, end := context.WithCancel(ctx)
	end()
	for ctx.Err() == nil {
		queries, _ := node.TakeQueries(ctx, nil) // it fails only once ctx has ended
		for _, query := range queries {
			// With a context that has ended, the call only sends its answers.
			time.AfterFunc(delay, func() { _, _ = node.TakeQueries(ended, []peersample.Answer{{ID: query.ID, Reply: benchReply}}) })
		}
	}
}

func (a *audience) poll(ctx context.Context, node *peersample.Node) {
	time.Sleep(rand.N(peersample.DefaultInterval))
	for event, err := range node.Polls(ctx, benchSchedule) {
		if err != nil {
			return
		}
		for _, vote := range event.Votes {
			if vote.Peer.Addr.String() != a.daemon.address {
				continue
			}
			a.asked.Add(1)
			if vote.Err == nil {
				a.votes.Add(1)
			}
		}
	}
}

func (a *audience) measure(b *testing.B, schedule peersample.PollSchedule) {
	p := a.daemon
	a.asked.Store(0)
	a.votes.Store(0)
	before, err := p.Status(b.Context())
	check(b, err)
	began, cpu := time.Now(), p.cpu(b)
	for event, err := range p.Polls(b.Context(), schedule) {
		check(b, err)
		check(b, event.Refusal)
		if event.Arrived != nil {
			continue
		}
		if !a.taking {
			check(b, p.SetReply(b.Context(), benchReply, time.Hour))
		}
		if !b.Loop() {
			break
		}
	}
	cpu, seconds := p.cpu(b)-cpu, time.Since(began).Seconds()
	after, err := p.Status(b.Context())
	check(b, err)
	rate := func(counters ...string) (sum float64) {
		for _, name := range counters {
			sum += float64(after.GetCounters()[name]-before.GetCounters()[name]) / seconds
		}
		return sum
	}
	var size, resident int
	scanFile(b, fmt.Sprintf("/proc/%d/statm", p.cmd.Process.Pid), &size, &resident)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(100*cpu.Seconds()/seconds, "%core")
	b.ReportMetric(100*rate("poll_votes")/rate("poll_votes", "poll_missing_votes"), "%votes-got")
	b.ReportMetric(100*float64(a.votes.Load())/float64(a.asked.Load()), "%votes-given")
	b.ReportMetric(rate("poll_replies"), "replies/s")
	b.ReportMetric(rate("poll_shed_queries"), "shed/s")
	b.ReportMetric(float64(resident*os.Getpagesize())/(1<<20), "RSS-MiB")
}

// floodWithQueries sends the daemon queries with valid cookies, from addresses in 25 prefixes of loopback.
func floodWithQueries(b *testing.B, daemon netip.AddrPort, rate, addresses int) {
	network := wire.NewNetwork("e2e")
	sockets, queries := make([]*net.UDPConn, addresses), make([][]byte, addresses)
	enlist := func(i int) {
		from := &net.UDPAddr{IP: net.IPv4(127, byte(100+i%25), byte(i/25), 1)}
		socket, err := net.DialUDP("udp", from, net.UDPAddrFromAddrPort(daemon))
		check(b, err)
		b.Cleanup(func() { socket.Close() })
		check(b, socket.SetReadBuffer(1))
		check(b, socket.SetReadDeadline(time.Now().Add(patience)))
		query, retry := wire.PollPacket{Kind: wire.TicketQuery, Data: benchSchedule.Query}, wire.PollPacket{}
		_, err = socket.Write(network.AppendPoll(nil, &query))
		check(b, err)
		packet := make([]byte, wire.MaxPacket)
		size, err := socket.Read(packet)
		check(b, err)
		check(b, network.ParsePoll(packet[:size], &retry))
		query.Cookie = retry.Cookie
		sockets[i], queries[i] = socket, network.AppendPoll(nil, &query)
	}
	// One at a time, each would wait for the daemon's next step.
	const together = 64
	for first := 0; first < addresses; first += together {
		var enlisting sync.WaitGroup
		for i := first; i < min(addresses, first+together); i++ {
			enlisting.Go(func() { enlist(i) })
		}
		enlisting.Wait()
	}
	during(b, func(ctx context.Context) {
		for began, sent := time.Now(), 0; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			for ; sent < int(time.Since(began).Seconds()*float64(rate)); sent++ {
				i := rand.N(addresses)
				_, _ = sockets[i].Write(queries[i]) // the report shows what arrived
			}
		}
	})
}
