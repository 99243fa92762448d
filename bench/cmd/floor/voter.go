//go:build linux

package main

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

const pollSize = 20

// repeatsAt says when in a poll its silent peers are asked again. It ends at the last.
var repeatsAt = [...]time.Duration{300 * time.Millisecond, 600 * time.Millisecond, 700 * time.Millisecond}

type voter struct {
	polls    []poll
	begun    int
	nextPoll time.Duration
	query    [40]byte
	reply    [200]byte
}

type poll struct {
	open    bool
	began   time.Duration
	repeats int
	peers   [pollSize]peer
	replied [pollSize]bool
	votes   claims
	result  []byte
}

func (n *node) advancePolls(now time.Duration) {
	for number := range n.polls {
		switch p := &n.polls[number]; {
		case !p.open:
		case len(p.votes.list) == pollSize || now >= p.began+repeatsAt[len(repeatsAt)-1]:
			p.open = false
			p.votes.verify()
			transfer(unix.SYS_WRITE, unix.Stdout, p.result)
		case now >= p.began+repeatsAt[p.repeats]:
			p.repeats++
			n.askSilent(number)
		}
	}
	for now >= n.nextPoll && n.seated >= pollSize {
		n.nextPoll = max(n.nextPoll, now-n.gather) + n.every
		n.beginPoll(now)
	}
}

func (n *node) beginPoll(now time.Duration) {
	transfer(unix.SYS_READ, unix.Stdin, n.reply[:])
	number := n.begun % len(n.polls)
	n.begun++
	p := &n.polls[number]
	*p = poll{open: true, began: now, votes: p.votes, result: p.result[:0]}
	for i := range p.peers {
		p.peers[i] = *n.deal()
	}
	n.askSilent(number)
}

// askSilent names the poll and the place in each nonce.
func (n *node) askSilent(number int) {
	p := &n.polls[number]
	for place, replied := range p.replied {
		if to := p.peers[place].host; !replied {
			query := wire.PollPacket{Kind: wire.Query, Nonce: wire.Nonce{byte(number), byte(place)}, Target: to, Data: n.query[:]}
			n.post(to, n.network.AppendPoll(n.outData, &query))
		}
	}
}

func (n *node) receivePoll(from prefix.Host, packet *wire.PollPacket) {
	switch {
	case packet.Kind == wire.Query && packet.Cookie == n.cookieFor(from):
		reply := wire.PollPacket{Kind: wire.Reply, Nonce: packet.Nonce, Data: n.reply[:]}
		n.scratch = n.network.AppendReplyTranscript(n.scratch[:0], packet, &reply)
		reply.Signature = n.signer.Sign(n.scratch)
		n.post(from, n.network.AppendPoll(n.outData, &reply))
	case packet.Kind == wire.Reply:
		p, place := &n.polls[int(packet.Nonce[0])%len(n.polls)], packet.Nonce[1]%pollSize
		if !p.open || p.replied[place] || p.peers[place].host != from {
			return
		}
		query := wire.PollPacket{Nonce: packet.Nonce, Target: from, Data: n.query[:]}
		p.votes.add(p.peers[place].key, packet.Signature, n.network.AppendReplyTranscript(p.votes.messages, &query, packet))
		p.replied[place], p.result = true, append(p.peers[place].appendTo(p.result), packet.Data...)
	}
}
