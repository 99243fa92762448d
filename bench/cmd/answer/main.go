// Command answer is the application of cmd/steady that answers each query, in Go:
//
//	answer SOCKET
//
// It uses only the public packages, so it also builds against an earlier release.
package main

import (
	"context"
	"log"
	"os"
	"runtime"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: answer SOCKET")
	}
	runtime.GOMAXPROCS(1)
	daemon, err := client.New("unix:" + os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	reply := make([]byte, 200)
	log.Fatal(peersample.AnswerQueries(context.Background(), daemon, func(peersample.Query) ([]byte, bool) { return reply, true }))
}
