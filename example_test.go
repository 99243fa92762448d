//go:build linux

package peersample_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"time"

	"github.com/tessellate/peersample"
)

// Linux routes all of 127.0.0.0/8, so one process can hold a network of real
// nodes, each in a prefix of its own.
func Example() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	var node *peersample.Node
	var seeds []string
	for i := 1; i <= 12; i++ {
		var err error
		node, err = peersample.Start(ctx, peersample.Config{
			Network:     "example",
			Listen:      fmt.Sprintf("127.%d.0.1:0", i),
			Seeds:       seeds,
			Private:     true,
			ServicePort: 9651,
			Logger:      slog.New(slog.DiscardHandler),
		})
		if err != nil {
			log.Panic(err)
		}
		defer node.Close()
		if seeds == nil {
			seeds = []string{node.Status().Listen.String()}
		}
	}

	if err := node.WaitReady(ctx); err != nil {
		log.Panic(err)
	}
	round, err := node.SampleRound(peersample.Request{Count: 5, MinDistinct: 5})
	if err != nil {
		log.Panic(err)
	}
	fmt.Println(round.Distinct, "distinct peers, taking votes on port", round.Peers[0].ServiceAddr().Port())
	// Output: 5 distinct peers, taking votes on port 9651
}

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
