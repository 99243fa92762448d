//go:build linux

package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/bench/internal/world"
	"github.com/tessellate/peersample/client"
	"github.com/tessellate/peersample/internal/node/protocol/core"
)

// One honest daemon in takerEvery has an application that takes its queries. The others have a standing reply.
const takerEvery = 5

// Honest addresses and hostile ones differ in their first byte.
const honestBlock, hostileBlock = 11, 12

var vote = make([]byte, 64)

// network is the daemons of one build.
type network struct {
	// honest has a client of each honest daemon.
	honest []*client.Client
	stop   func()
}

// addresses returns the honest daemons', and then the attackers'.
func (o *options) addresses() (all []netip.Addr) {
	for i := range o.honest {
		group := i
		if i >= o.prefixes {
			group = i % (o.prefixes / 3)
		}
		all = append(all, netip.AddrFrom4([4]byte{honestBlock, byte(group), byte(i), byte(1 + i>>8)}))
	}
	for i := range o.prefixes / 9 {
		all = append(all, netip.AddrFrom4([4]byte{hostileBlock, byte(i), 0, 1}))
	}
	return all
}

// startNetwork returns once every daemon serves and votes.
func startNetwork(ctx context.Context, o *options, program string) (_ *network, err error) {
	if err := world.CheckIsolated(); err != nil {
		return nil, err
	}
	socket, err := openLink()
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "overload")
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	n := &network{stop: func() {
		cancel()
		running.Wait()
		_, _ = socket.Close(), os.RemoveAll(dir)
	}}
	defer func() {
		if err != nil {
			n.stop()
		}
	}()
	if err != nil {
		return nil, err
	}

	addresses, distances, random := o.addresses(), map[netip.Addr]int{}, rand.New(rand.NewPCG(o.seed, 0))
	for _, ip := range addresses[:o.honest] {
		distances[ip] = nearest + random.IntN(farthest-nearest+1)
	}
	running.Go(func() { carry(ctx, socket, distances, random) })
	var clients []*client.Client
	for i, ip := range addresses {
		state := filepath.Join(dir, strconv.Itoa(i))
		line := []string{
			program, "run", "--network", "overload", "--asmap-sha256", "none", "--min-prefixes", strconv.Itoa(core.RightFloor(o.prefixes + o.prefixes/9)), "--log-level", "error",
			"--listen", netip.AddrPortFrom(ip, innerPort).String(), "--advertise", netip.AddrPortFrom(ip, outerPort).String(), "--state", state, "--api", "unix:" + state + ".sock",
		}
		for _, seed := range addresses[:4] {
			line = append(line, "--seed", netip.AddrPortFrom(seed, outerPort).String())
		}
		if i < o.honest {
			line = append([]string{"taskset", "-c", o.cores}, line...)
		}
		cmd := exec.CommandContext(ctx, line[0], line[1:]...)
		cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		c, err := client.New("unix:" + state + ".sock")
		if err = errors.Join(err, cmd.Start()); err != nil {
			return nil, err
		}
		running.Go(func() { _, _ = cmd.Wait(), c.Close() }) // it was killed
		clients = append(clients, c)
	}

	joining, joined := context.WithTimeout(ctx, 3*time.Minute)
	defer joined()
	for i, c := range clients {
		if err := c.WaitReady(joining); err != nil {
			return nil, err
		}
		if i < o.honest && i%takerEvery == 3 {
			running.Go(func() { takeQueries(ctx, c) })
		} else if err := c.SetReply(ctx, vote, time.Hour); err != nil {
			return nil, err
		}
	}
	n.honest = clients[:o.honest]
	time.Sleep(5 * time.Second) // the last of the join
	return n, nil
}

func takeQueries(ctx context.Context, c *client.Client) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		// A failure shows in the votes.
		_ = peersample.AnswerQueries(ctx, c, func(peersample.Query) ([]byte, bool) { return vote, true })
	}
}
