package peersample_test

import (
	"context"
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
