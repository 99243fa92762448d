package poller

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/multiformats/go-multistream"

	"github.com/tessellate/peersample"
)

// A poll is one stream. The caller writes its query and closes its side. The reply
// is a byte of flags, and then the vote.
const (
	// hangUp says that the voter is short of connections.
	hangUp = 1 << iota
)

// queryTime is how long a caller may take over its query, and over reading the vote.
const queryTime = 5 * time.Second

// staleAfter is how long after its wait a poll may still be handed over, as the node's own polls may.
const staleAfter = time.Second

// Vote is what one peer of a round replied.
type Vote struct {
	Reply []byte
	// Took is the time from the start of the poll to the reply.
	Took time.Duration
	// Err says why the vote is missing, or is nil.
	Err error
}

// Poll sends query to each connected peer of a round, and returns a vote for each
// of round.Peers once all have replied or Options.Wait has passed. It never dials.
// Each reply comes from the holder of the key that the peer published, at its verified address.
//
// A peer that has expired is not asked, and its Err is peersample.ErrExpired. So is that of all
// if the process stands still until a second after the wait, since the votes would be old, and only the quickest.
func (p *Poller) Poll(ctx context.Context, round Round, query []byte) []Vote {
	began := p.now()
	ctx, cancel := context.WithTimeout(ctx, p.options.Wait)
	defer cancel()
	votes := make([]Vote, len(round.Peers))
	var all sync.WaitGroup
	for i, peer := range round.Peers {
		vote := &votes[i]
		vote.Err = peer.Err
		if peer.link == nil {
			vote.Err = errors.Join(ErrNotConnected, peer.Err)
			continue
		}
		if vote.Err == nil && peer.Sample.Expired(began) {
			vote.Err = peersample.ErrExpired
		}
		conn := p.pool.borrow(peer.link, round.DueAt)
		all.Go(func() {
			var flags byte
			if vote.Err == nil {
				flags, vote.Reply, vote.Err = p.ask(ctx, conn, query)
				vote.Took = p.now().Sub(began)
			}
			p.pool.giveBack(peer.link, flags&hangUp != 0)
		})
	}
	all.Wait()
	// Only the date counts a machine's sleep.
	if now := p.now(); max(now.Sub(began), now.Round(0).Sub(began.Round(0))) > p.options.Wait+staleAfter {
		return slices.Repeat([]Vote{{Err: peersample.ErrExpired}}, len(votes))
	}
	return votes
}

// ask takes one round trip. Host.NewStream would first wait for identify, and might
// choose another connection.
func (p *Poller) ask(ctx context.Context, conn network.Conn, query []byte) (flags byte, vote []byte, err error) {
	switch {
	case len(query) > MaxMessage:
		return 0, nil, fmt.Errorf("the query has %d bytes, and the limit is %d", len(query), MaxMessage)
	case conn == nil:
		return 0, nil, ErrNotConnected
	}
	stream, err := conn.NewStream(ctx)
	if err != nil {
		return 0, nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = stream.Reset() })()
	defer func() { finish(stream, err) }()
	if err := stream.SetProtocol(p.options.Protocol); err != nil {
		return 0, nil, err
	}
	selected := multistream.NewMSSelect(stream, p.options.Protocol)
	if _, err := selected.Write(query); err != nil {
		return 0, nil, err
	}
	if err := stream.CloseWrite(); err != nil {
		return 0, nil, err
	}
	reply, err := readAtMost(selected, 1+MaxMessage)
	switch {
	case ctx.Err() != nil:
		return 0, nil, ctx.Err()
	case err != nil:
		return 0, nil, err
	case len(reply) == 0:
		return 0, nil, io.ErrUnexpectedEOF
	}
	return reply[0], reply[1:], nil
}

func (p *Poller) answer(stream network.Stream) { finish(stream, p.reply(stream)) }

func (p *Poller) reply(stream network.Stream) error {
	if err := stream.SetDeadline(time.Now().Add(queryTime)); err != nil {
		return err
	}
	query, err := readAtMost(stream, MaxMessage)
	if err != nil {
		return err
	}
	p.pool.answered(stream.Conn())
	vote := p.options.Answer(stream.Conn().RemotePeer(), query)
	if vote == nil {
		return errors.New("no vote")
	}
	var flags byte
	if p.room.crowded() {
		flags = hangUp
	}
	_, err = stream.Write(append([]byte{flags}, vote...))
	return err
}

func readAtMost(r io.Reader, limit int64) ([]byte, error) {
	message, err := io.ReadAll(io.LimitReader(r, limit+1))
	if int64(len(message)) > limit {
		return nil, fmt.Errorf("a message has more than %d bytes", MaxMessage)
	}
	return message, err
}

// finish ends a stream. After a failure the other end sees no message, not a short one.
func finish(stream network.Stream, err error) {
	if err != nil {
		_ = stream.Reset()
		return
	}
	_ = stream.Close()
}
