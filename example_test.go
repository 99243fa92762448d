package peersample_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/tessellate/peersample"
)

// A node of a public network joins, and draws the peers of one voting round.
func ExampleStart() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	node, err := peersample.Start(ctx, peersample.Config{
		Network:     "tessellate",
		Seeds:       []string{"seed1.example:7946", "seed2.example:7946"},
		MinPrefixes: 8000,
		ASMap:       "ip_asn.map",
		StateDir:    "state",
	})
	if err != nil {
		log.Fatal(err)
	}
	defer node.Close()
	if err := node.WaitReady(ctx); err != nil {
		log.Print(err, ". ", node.Status().Advice)
		return
	}
	peers, err := node.Sample(20)
	if err != nil {
		log.Print("skipping this round: ", err)
	}
	for _, peer := range peers {
		fmt.Println(peer.ServiceAddr(), peer.ServiceKey)
	}
}

// A node that cannot be fair refuses, and says why.
func ExampleNode_Sample_refusal() {
	node, err := peersample.Start(context.Background(), peersample.Config{Network: "example", MinPrefixes: 8000, ASMapSHA256: "none", Listen: "127.0.0.1:0"})
	if err != nil {
		log.Fatal(err)
	}
	defer node.Close()

	_, err = node.Sample(20)
	fmt.Println(errors.Is(err, peersample.ErrTooFewPeers), err)
	fmt.Println(node.Status().Advice)
	// Output:
	// true too_few_peers: 0 verified prefixes, need 8
	// The node has no seed to ask: give it one (--seed), or, if it founds the network, start other nodes with it as their seed.
}
