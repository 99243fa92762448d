// Command embedded is a voter that uses the library. It stands in for the daemon in cmd/steady, with
// -use program, and takes the arguments that are given to that.
//
// It uses only the public packages, so it also builds against an earlier release.
package main

import (
	"cmp"
	"context"
	"flag"
	"log"
	"log/slog"
	"os"
	"runtime"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/server"
)

func main() {
	runtime.GOMAXPROCS(1)
	node := peersample.Config{ASMapSHA256: "none", Logger: slog.New(slog.DiscardHandler)}
	api := server.Config{Logger: node.Logger}
	flag.StringVar(&node.Network, "network", "", "")
	flag.IntVar(&node.MinPrefixes, "min-prefixes", 0, "")
	flag.StringVar(&node.Listen, "listen", "", "")
	flag.StringVar(&node.StateDir, "state", "", "")
	flag.StringVar(&api.API, "api", "", "")
	flag.String("log-level", "", "")
	flag.Func("seed", "", func(seed string) error { node.Seeds = append(node.Seeds, seed); return nil })
	if len(os.Args) < 2 || flag.CommandLine.Parse(os.Args[2:]) != nil {
		log.Fatal("usage: embedded run [FLAG]...")
	}
	log.Fatal(vote(context.Background(), node, api))
}

func vote(ctx context.Context, config peersample.Config, api server.Config) error {
	node, err := peersample.Start(ctx, config)
	if err != nil {
		return err
	}
	if _, err := server.Start(node, api); err != nil {
		return err
	}
	var schedule peersample.PollSchedule
	schedule.Count, schedule.Query = 20, make([]byte, 40)
	reply := make([]byte, 200)
	for _, err := range node.Polls(ctx, schedule) {
		if err := cmp.Or(err, node.SetReply(ctx, reply, 0)); err != nil {
			return err
		}
	}
	return nil
}
