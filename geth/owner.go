package geth

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/p2p/enode"
	"github.com/ethereum/go-ethereum/p2p/enr"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

const (
	// protocolName is also the key under which a dialled record has the ID of the neighbour's node.
	protocolName = "peersample"
	// sayTime is as long as a server waits for a handshake. A relay can hold a key's one connection for so long.
	sayTime = 5 * time.Second
	// A daemon is asked for its ID at most once in askEvery, however many call, and for no longer.
	askEvery = time.Second
)

var errRelayed = errors.New("the neighbour that was dialled has published another server's key")

// Protocol is to be among a server's Protocols before it starts. The source is the node or the daemon's client that publishes the server.
//
// Any node can publish a server's key and relay to it, and so carry the one connection that two servers can have.
// It can't change what they say. So two servers that have this protocol name their nodes, and hang up if another was dialled.
func Protocol(source peersample.NeighbourSource) p2p.Protocol {
	own := &ownNode{source: source}
	return p2p.Protocol{Name: protocolName, Version: 1, Length: 1, Run: func(p *p2p.Peer, rw p2p.MsgReadWriter) error {
		limit := time.AfterFunc(sayTime, func() { p.Disconnect(p2p.DiscReadTimeout) })
		ours := names{Own: own.id()}
		_ = p.Node().Load(enr.WithEntry(protocolName, &ours.Dialled)) // only a neighbour's record has it
		theirs, err := exchange(rw, ours)
		if limit.Stop(); err != nil {
			return err
		}
		if differ(ours.Dialled, theirs.Own) || differ(theirs.Dialled, ours.Own) {
			return errRelayed
		}
		if _, err = rw.ReadMsg(); err == nil { // the connection lasts only as long as each of its protocols
			err = p2p.DiscProtocolError
		}
		return err
	}}
}

// names is the protocol's one message each way. It has the ID of the sender's node, and of the neighbour
// that the sender has dialled. Each is zero if there is none, or the sender does not know it.
type names struct{ Own, Dialled peersample.ID }

func differ(a, b peersample.ID) bool { return a != b && a != peersample.ID{} && b != peersample.ID{} }

func exchange(rw p2p.MsgReadWriter, ours names) (theirs names, err error) {
	if err := p2p.Send(rw, 0, ours); err != nil {
		return theirs, err
	}
	message, err := rw.ReadMsg()
	if err != nil {
		return theirs, err
	}
	const size = 2 + 2*(1+len(peersample.ID{}))
	err = rlp.NewStream(message.Payload, uint64(size)).Decode(&theirs)
	return theirs, err
}

// naming returns a server's record with the ID of the node that has published it.
func naming(server *enode.Node, node peersample.ID) *enode.Node {
	record := server.Record() // which is a copy
	record.Set(enr.WithEntry(protocolName, node))
	record.SetSeq(0) // or the server would list it as the peer's own
	return enode.SignNull(record, server.ID())
}

// ownNode is the node that publishes the server.
type ownNode struct {
	source peersample.NeighbourSource

	mu    sync.Mutex
	last  peersample.ID
	asked time.Time
}

// id returns the last that a daemon gave, if that is away. One that restarts with an empty disk has another.
func (n *ownNode) id() peersample.ID {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch source := n.source.(type) {
	case interface{ ID() peersample.ID }:
		return source.ID()
	case interface {
		Status(context.Context) (*pb.StatusResponse, error)
	}:
		if time.Since(n.asked) >= askEvery {
			ctx, cancel := context.WithTimeout(context.Background(), askEvery)
			defer cancel()
			status, _ := source.Status(ctx) // a failure has no ID
			if id, err := peersample.ParseID(status.GetId()); err == nil {
				n.last = id
			}
			n.asked = time.Now()
		}
	}
	return n.last
}
