// Command user is a benchmark's application. Given the path of a daemon's socket, it uses the Go client.
// Given the arguments of "peersample run", it embeds the library in the daemon's place.
//
// bench/build compiles it within each release that is measured, so it uses only public packages.
package main

import (
	"context"
	"flag"
	"log"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/bench/internal/user"
	"github.com/tessellate/peersample/client"
)

func main() {
	// As the daemon does.
	runtime.GOMAXPROCS(1)
	debug.SetGCPercent(75)
	ctx := context.Background()
	node, dir, err := open(ctx, os.Args[1:])
	if err == nil {
		err = user.Obey(ctx, filepath.Join(dir, user.LinkName), node)
	}
	log.Fatal(err)
}

func open(ctx context.Context, args []string) (_ user.Node, dir string, err error) {
	if len(args) == 1 {
		daemon, err := client.New("unix:" + args[0])
		return daemon, filepath.Dir(args[0]), err
	}
	config := peersample.Config{ASMapSHA256: "none", Votes: os.Getenv("PEERSAMPLE_VOTES") == "true", Logger: slog.New(slog.DiscardHandler)}
	flag.StringVar(&config.Network, "network", "", "")
	flag.IntVar(&config.MinPrefixes, "min-prefixes", 0, "")
	flag.StringVar(&config.Listen, "listen", "", "")
	flag.StringVar(&config.StateDir, "state", "", "")
	flag.BoolVar(&config.Private, "private", false, "")
	flag.IntVar(&config.IPv4PrefixBits, "ipv4-prefix", 0, "")
	flag.String("api", "", "")
	flag.String("log-level", "", "")
	flag.Func("seed", "", func(seed string) error { config.Seeds = append(config.Seeds, seed); return nil })
	if len(args) == 0 || flag.CommandLine.Parse(args[1:]) != nil {
		log.Fatal("usage: user SOCKET, or user run [FLAG]...")
	}
	node, err := peersample.Start(ctx, config)
	return node, config.StateDir, err
}
