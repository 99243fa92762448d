//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tessellate/peersample/bench/internal/world"
	"github.com/tessellate/peersample/internal/node/host/udp"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/network"
)

// datagrams plays every other node's end of the daemon's own polls, over the same paths
// as far does. Each packet leaves on a timer of its own, so each can wake the daemon.
type datagrams struct {
	*options

	// mu guards what follows, and writes to the queue. That is nil until run begins.
	mu sync.Mutex
	world.Polls
	// bytes counts both directions. queries were sent to the daemon, which gave so many replies.
	bytes, queries, replies int64
	// asked has those that have had none.
	asked map[wire.Nonce]*world.Question
	// router counts the addresses with which polls have passed.
	router *network.NAT
	began  time.Time
}

// run returns when the queue is closed.
func (d *datagrams) run(polls world.Polls) {
	d.mu.Lock()
	d.Polls, d.router, d.began = polls, network.NewNAT(network.Open, polls.Daemon, network.LongFlow), time.Now()
	d.asked = map[wire.Nonce]*world.Question{}
	d.mu.Unlock()
	var packets [32]udp.Packet
	for {
		count, err := polls.Queue.WaitBatch(packets[:])
		if err != nil {
			return
		}
		for _, p := range packets[:count] {
			d.receive(prefix.From(p.Local), p.Data)
		}
	}
}

func (d *datagrams) receive(at prefix.Host, packet []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.carry(at, packet)
	var p wire.PollPacket
	if d.Network.ParsePoll(packet, &p) != nil {
		return
	}
	if q := d.asked[p.Nonce]; q != nil && p.Kind.IsVote() && d.Gives(q, &p, vote) {
		delete(d.asked, p.Nonce)
		d.replies++
	}
	roundTrip, gone := d.fate(at.AddrPort().Addr())
	if !p.Kind.IsQuery() || gone || d.loses(at) || d.loses(at) { // the query, or the reply
		return
	}
	reply := d.Vote(at, &p, vote)
	d.sendAfter(roundTrip, at, func() []byte { return reply })
}

func (d *datagrams) loses(at prefix.Host) bool {
	return !world.Hostile(at.AddrPort().Addr()) && rand.Float64() < d.loss
}

// seated has a node that has just verified the daemon poll it a few times, spread evenly over its seat, as callers do.
func (d *datagrams) seated(caller prefix.Host, cookie uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.Queue == nil {
		return
	}
	count := d.pollsPerSeat()
	for i := range count {
		d.sendAfter(seatTime*time.Duration(i)/time.Duration(count), caller, func() []byte {
			q := d.Ask(caller, cookie, query)
			d.asked[q.Nonce] = q
			d.queries++
			return d.Network.AppendPoll(nil, &q.PollPacket)
		})
	}
}

// sendAfter makes the packet when it is due, and holds mu meanwhile.
func (d *datagrams) sendAfter(wait time.Duration, from prefix.Host, compose func() []byte) {
	time.AfterFunc(wait, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		packet := compose()
		d.carry(from, packet)
		// A failure shows as a lost packet.
		_, _ = d.Queue.WriteBatch([]udp.Packet{{Remote: d.Daemon.AddrPort(), Local: from.AddrPort(), Data: packet}})
	})
}

func (d *datagrams) carry(peer prefix.Host, packet []byte) {
	d.bytes += int64(headerBytes + len(packet))
	d.router.Send(time.Since(d.began), peer)
}

func (d *datagrams) carried() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.bytes
}

// measure runs the application that uses the daemon's polls, while other nodes poll it too.
func (d *datagrams) measure(ctx context.Context, daemon *world.Daemon, j job, out io.Writer) ([][]ballot, bill, error) {
	go d.run(daemon.PollsEnd())
	j.Client, j.From = polls, time.Now().Add(d.warmUp)
	j.Until = j.From.Add(d.duration)
	o, b, err := runBilled(ctx, daemon, &j, d.carried)
	if err != nil {
		return nil, b, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	short, long := d.router.Flows(time.Since(d.began))
	fmt.Fprintf(out, "polls: answered %d of %d queries; a router holds %d flows of theirs if it keeps each for %v, and %d for %v\n",
		d.replies, d.queries, short, network.ShortFlow, long, network.LongFlow)
	return o.Rounds, b, nil
}
