package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
)

func Example() {
	c, err := client.New("unix:/run/peersample/api.sock")
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	if err := c.WaitReady(context.Background()); err != nil {
		log.Fatal(err)
	}
	peers, err := c.Sample(20)
	if errors.Is(err, peersample.ErrCutOff) {
		fmt.Println("no vote this round:", err)
	} else if err != nil {
		log.Fatal(err)
	}
	for _, peer := range peers {
		fmt.Println(peer.ServiceAddr(), peer.ServiceKey)
	}
}

func ExampleClient_Rounds() {
	c, err := client.New("unix:/run/peersample/api.sock")
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	for event, err := range c.Rounds(context.Background(), peersample.Request{Count: 20}, 250*time.Millisecond) {
		switch {
		case err != nil:
			log.Print("the stream ended: ", err)
		case event.Refusal != nil:
			fmt.Println("round", event.Number, "refused:", event.Refusal)
		default:
			fmt.Println("round", event.Number, "has", event.Distinct, "prefixes")
		}
	}
}

func ExampleNew() {
	_, err := client.New("/run/peersample/api.sock")
	fmt.Println(err)
	// Output: api address "/run/peersample/api.sock": want unix:PATH or tcp:HOST:PORT
}
