// Package peersample gives each node of an open network random peers that an
// attacker cannot bias by flooding it or by minting identities.
//
// Samples are fair between address prefixes (IPv4 /16, IPv6 /28): attackers in
// a tenth of the live prefixes get about a tenth of the samples. Every peer
// returned has signed a challenge from this node in the last 30 seconds. A node
// serves only while it has shown that enough prefixes answer (see
// Config.MinPrefixes), and otherwise refuses.
//
// [Start] a node, [Node.WaitReady], and call [Node.Sample] for each round. An
// application that must dial its peers first uses [WhenDue] instead.
// [Node.Status] explains a refusal.
package peersample

import (
	"cmp"
	"context"
	"errors"

	"github.com/tessellate/peersample/internal/node"
)

// Node is a running member of a network. Its methods are safe for concurrent use.
type Node struct {
	node *node.Node
	// config is as it was given to Start.
	config node.Config
}

var (
	_ Sampler  = (*Node)(nil)
	_ Streamer = (*Node)(nil)
	_ Sampler  = (*Client)(nil)
)

// Start opens the state directory, binds the socket and starts to join the
// network. It does not wait for any peer or name. The node runs until Close;
// ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Node, error) {
	parsed, err := config.parse()
	err = cmp.Or(ctx.Err(), err)
	if err != nil {
		if config.Transport != nil {
			err = errors.Join(err, config.Transport.Close())
		}
		return nil, err
	}
	running, err := node.Start(parsed)
	if err != nil {
		return nil, err
	}
	return &Node{running, parsed}, nil
}

// Close stops the node, saves its memory and unlocks the state directory. A
// failure to save is logged, not returned. Later calls return the same result.
func (n *Node) Close() error { return n.node.Close() }

// WaitReady returns nil once the node serves. If ctx ends first, the error wraps
// both ctx's error and the refusal. A ready node refuses again if it is cut off.
func (n *Node) WaitReady(ctx context.Context) error { return n.node.WaitReady(ctx) }

// ID returns the node's public key.
func (n *Node) ID() ID { return ID(n.node.ID()) }
