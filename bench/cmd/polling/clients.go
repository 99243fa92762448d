//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/netip"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/multiformats/go-multistream"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/lab/snowball"
	"github.com/tessellate/peersample/libp2p/poller"
)

const (
	voteProtocol = "/polling/1"
	roundSize    = snowball.PollSize
	roundEvery   = 250 * time.Millisecond
	// meanPolled is how many queries the mean node gets each second: as many as it sends.
	meanPolled = roundSize * int(time.Second/roundEvery)
	// openLead is how early the client whose connections are all open dials.
	openLead = 6 * time.Second
)

// A query is the size of a block's ID and a height, and a vote that of an ID.
var query, vote = make([]byte, 40), bytes.Repeat([]byte{1}, 32)

// ballot is what became of one peer of a round.
type ballot struct {
	Addr      netip.AddrPort
	Connected bool
	// Took is zero if no vote came.
	Took time.Duration
}

// A clientFunc polls job.Rounds rounds. One that was refused or lost has no ballots.
type clientFunc func(context.Context, host.Host, *client.Client, *job) ([][]ballot, error)

const adapter, polls, allOpen, plain = "adapter", "polls", "all open", "plain Sample"

// clients are those that need a libp2p host.
var clients = map[string]clientFunc{adapter: pollThroughAdapter, allOpen: replayAllOpen, plain: pollPlainSamples}

// pollThroughDaemon sets its reply after each poll, as a voter does. It sees a round's votes
// together, when the last has come or the daemon has stopped taking them.
func pollThroughDaemon(ctx context.Context, c *client.Client, j *job) ([][]ballot, error) {
	if err := c.SetReply(ctx, vote, 0); err != nil {
		return nil, err
	}
	rounds := make([][]ballot, j.Rounds)
	began := time.Now()
	for event, err := range c.Polls(ctx, peersample.PollSchedule{PollRequest: peersample.PollRequest{Request: peersample.Request{Count: roundSize}, Query: query, Timeout: j.Wait}}) {
		if err != nil || event.Number > uint64(j.Rounds) {
			return rounds, err
		}
		took := min(j.Wait, time.Since(began)-time.Duration(event.Number-1)*roundEvery)
		for _, v := range event.Votes {
			b := ballot{Addr: v.Peer.Addr}
			if v.Err == nil && bytes.Equal(v.Reply, vote) {
				b.Took = took
			}
			rounds[event.Number-1] = append(rounds[event.Number-1], b)
		}
		if err := c.SetReply(ctx, vote, 0); err != nil {
			return nil, err
		}
	}
	return rounds, nil
}

func pollThroughAdapter(ctx context.Context, h host.Host, c *client.Client, j *job) ([][]ballot, error) {
	p, err := poller.Attach(ctx, h, c, poller.Options{
		Protocol: voteProtocol, Answer: func(peer.ID, []byte) []byte { return vote },
		Stream: peersample.StreamRequest{Ahead: j.Ahead}, Wait: j.Wait,
	})
	if err != nil {
		return nil, err
	}
	defer p.Close()
	rounds := make([][]ballot, j.Rounds)
	var running sync.WaitGroup
	defer running.Wait()
	for round, err := range p.Rounds(ctx) {
		if err != nil || round.Number == 0 {
			return nil, errors.Join(err, round.Refusal)
		}
		if round.Number > uint64(j.Rounds) {
			break
		}
		running.Go(func() {
			for i, v := range p.Poll(ctx, round, query) {
				b := ballot{Addr: round.Peers[i].Sample.ServiceAddr(), Connected: round.Peers[i].Err == nil}
				if v.Err == nil && bytes.Equal(v.Reply, vote) {
					b.Took = v.Took
				}
				rounds[round.Number-1] = append(rounds[round.Number-1], b)
			}
		})
	}
	return rounds, nil
}

// replayAllOpen polls the adapter's rounds again, over connections opened long before.
func replayAllOpen(ctx context.Context, h host.Host, _ *client.Client, j *job) ([][]ballot, error) {
	lastRound := map[netip.AddrPort]int{}
	for i, round := range j.Replay {
		for _, b := range round {
			lastRound[b.Addr] = i
		}
	}
	var running sync.WaitGroup
	defer running.Wait()
	began := time.Now()
	for i, round := range j.Replay {
		if !sleepUntil(ctx, began.Add(time.Duration(i)*roundEvery)) {
			return nil, ctx.Err()
		}
		due := time.Now().Add(openLead)
		for k := range round {
			running.Go(func() {
				_, id := identity(round[k].Addr.Addr())
				if round[k] = pollOne(ctx, h, id, round[k].Addr, due, j.Wait); lastRound[round[k].Addr] == i {
					time.Sleep(j.Wait) // for the poll of the round before
					_ = h.Network().ClosePeer(id)
				}
			})
		}
	}
	return j.Replay, nil
}

// pollPlainSamples dials when the poll begins. It does as well as such a client can: it
// waits for no identify, lets late dials finish, and leaves connections open.
func pollPlainSamples(ctx context.Context, h host.Host, c *client.Client, j *job) ([][]ballot, error) {
	rounds := make([][]ballot, j.Rounds)
	var running sync.WaitGroup
	defer running.Wait()
	began := time.Now()
	for i := range rounds {
		if !sleepUntil(ctx, began.Add(time.Duration(i)*roundEvery)) {
			return nil, ctx.Err()
		}
		peers, _ := c.Sample(roundSize) // a refusal is a round without ballots
		rounds[i] = make([]ballot, len(peers))
		due := time.Now()
		for k, p := range peers {
			running.Go(func() { rounds[i][k] = pollOne(ctx, h, peer.ID(p.ServiceKey.Bytes()), p.ServiceAddr(), due, j.Wait) })
		}
	}
	return rounds, nil
}

// pollOne dials now, and asks once the round is due and the dial has ended.
func pollOne(ctx context.Context, h host.Host, id peer.ID, addr netip.AddrPort, due time.Time, wait time.Duration) ballot {
	b := ballot{Addr: addr, Connected: h.Network().Connectedness(id) == network.Connected}
	h.Peerstore().AddAddr(id, quicAddr(addr), peerstore.TempAddrTTL)
	conn, err := h.Network().DialPeer(network.WithForceDirectDial(ctx, "poll"), id)
	if err != nil {
		return b
	}
	b.Connected = b.Connected || time.Now().Before(due)
	sleepUntil(ctx, due)
	if _, err := ask(conn, due.Add(wait)); err == nil {
		b.Took = time.Since(due)
	}
	return b
}

// ask polls as docs/integrating.md describes it, without the adapter.
func ask(conn network.Conn, deadline time.Time) (hangUp bool, err error) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	stream, err := conn.NewStream(ctx)
	if err != nil {
		return false, err
	}
	defer stream.Close()
	if err := errors.Join(stream.SetProtocol(voteProtocol), stream.SetDeadline(deadline)); err != nil {
		return false, err
	}
	selected := multistream.NewMSSelect(stream, voteProtocol)
	if _, err := selected.Write(query); err != nil {
		return false, err
	}
	if err := stream.CloseWrite(); err != nil {
		return false, err
	}
	reply, err := io.ReadAll(selected)
	if err != nil || len(reply) == 0 || !bytes.Equal(reply[1:], vote) {
		return false, errors.Join(err, errors.New("no vote"))
	}
	return reply[0]&1 != 0, nil
}
