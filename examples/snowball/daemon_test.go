package main

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/daemon"
)

func TestVoterBesideADaemonPollsAndIsPolled(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	host := func(i int) netip.Addr { return netip.AddrFrom4([4]byte{127, byte(1 + i), 0, 1}) }

	// With so few nodes, every round holds all the others.
	config := peersample.Config{Network: "snowball", Private: true, Logger: slog.New(slog.DiscardHandler)}
	var first *peersample.Node
	for i := range pollSize {
		v, node, err := join(ctx, netip.AddrPortFrom(host(i), 0), red, config)
		if err != nil {
			t.Fatal(err)
		}
		defer v.conn.Close()
		defer node.Close()
		if i == 0 {
			first, config.Seeds = node, []string{node.Status().Listen.String()}
		}
	}

	var printed bytes.Buffer
	api := "unix:" + filepath.Join(t.TempDir(), "s")
	v, c, err := attach(host(pollSize), blue, api, &printed)
	if err != nil {
		t.Fatal(err)
	}
	defer v.conn.Close()
	defer c.Close()
	if _, err := fmt.Fscanf(&printed, "start the daemon with --service-port %d --service-key %x", &config.ServicePort, &config.ServiceKey); err != nil {
		t.Fatal(err)
	}
	config.Listen = netip.AddrPortFrom(host(pollSize), 0).String()
	stopped := make(chan error)
	go func() { stopped <- daemon.Run(ctx, daemon.Options{Node: config, API: api}) }()
	defer func() {
		cancel()
		if err := <-stopped; err != nil {
			t.Error(err)
		}
	}()

	if err := c.WaitReady(ctx); err != nil {
		t.Fatal(err)
	}
	if got, err := v.decide(ctx, c); err != nil || got != red {
		t.Fatalf("decided %v (error %v), want red", got, err)
	}
	for tick := time.Tick(roundTime); ctx.Err() == nil; <-tick {
		round, _ := first.SampleRound(peersample.Request{Count: pollSize, MinDistinct: pollSize})
		if votes, _ := v.poll(round.Peers, roundTime); votes[red] == pollSize {
			return
		}
	}
	t.Error("another node's rounds never led to the vote of the daemon's voter")
}
