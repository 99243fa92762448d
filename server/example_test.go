package server_test

import (
	"context"
	"log"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/server"
)

func ExampleStart() {
	node, err := peersample.Start(context.Background(), peersample.Config{Network: "tessellate", MinPrefixes: 8000, ASMap: "ip_asn.map", StateDir: "/var/lib/chain"})
	if err != nil {
		log.Print(err)
		return
	}
	defer node.Close()

	// Now `peersample status --api unix:/run/chain/api.sock` reaches this node.
	operators, err := server.Start(node, server.Config{API: "unix:/run/chain/api.sock", Metrics: "127.0.0.1:9946"})
	if err != nil {
		log.Print(err)
		return
	}
	defer operators.Close()
}
