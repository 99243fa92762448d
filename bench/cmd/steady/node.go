//go:build linux

package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/tessellate/peersample/bench/internal/user"
	"github.com/tessellate/peersample/bench/internal/world"
)

// node is one daemon and its client.
type node struct {
	*world.Daemon
	*options
	voters *voters
	job    user.Job
	// link is for a client in another process.
	link  net.Listener
	began time.Time
	// demand is how often it is asked, as a multiple of the mean node. cpu is what it has taken in the measured time.
	demand float64
	cpu    time.Duration

	// mu guards what follows.
	mu sync.Mutex
	// applicationID is zero if there is none.
	applicationID world.Process
	joined        time.Duration
	// waits says how long each round or poll took. A voter has had so many votes from so many peers.
	waits        []time.Duration
	votes, peers int
}

func (b *build) start(ctx context.Context, index int, demand float64, dir string) (n *node, err error) {
	n = &node{options: &b.options, voters: &voters{others: &b.holds, roundEvery: b.roundEvery(), reply: make([]byte, b.replyBytes)}, began: time.Now(), demand: demand}
	n.job = user.Job{Use: b.use, Count: b.count, Quorum: b.quorum, Nth: b.nth, Every: b.roundEvery()}
	if b.application == "" {
		n.job.Reply = n.voters.reply
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, err
	}
	if n.link, err = net.Listen("unix", filepath.Join(dir, user.LinkName)); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = n.link.Close() })
	n.voters.queriesPerSecond = demand * b.Challenges / world.UsualDraws * b.rounds * float64(b.count)
	o := b.Options
	if b.ages != nil {
		o.Age = b.ages[index%len(b.ages)]
	}
	o.Challenges, o.Pulls = demand*o.Challenges, demand*o.Pulls
	if b.polls() {
		o.Seated, o.Votes = n.voters.seated, true
	}
	n.Daemon, err = world.Start(ctx, &o, index, dir)
	b.nodes = append(b.nodes, n)
	return n, err
}

// live calls joined once the daemon serves, or has failed to.
func (n *node) live(ctx context.Context, joined func()) error {
	if n.polls() {
		defer n.PollsEnd().Queue.Close()
		go n.voters.run(n.PollsEnd())
	}
	<-n.Aged
	var err error
	if n.via != library { // which has aged, and so serves
		joining, cancel := context.WithTimeout(ctx, joinTime)
		err = n.WaitReady(joining)
		cancel()
	}
	n.joined = time.Since(n.began)
	if joined(); err != nil {
		return err
	}
	if !n.Daemon.Mirror {
		go n.followDraws(ctx)
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if err := n.startApplication(ctx, fail); err != nil {
		return err
	}
	return n.work(ctx)
}

// followDraws has the peers draw as often as the daemon does. It ends when the measuring
// begins, so that its calls cost nothing. An older daemon states no rate.
func (n *node) followDraws(ctx context.Context) {
	for ; ctx.Err() == nil && !n.Counting.Load(); sleep(ctx, time.Second) {
		if status, err := n.Status(ctx); err == nil { // the client reports a failure
			n.ScaleChallenges(cmp.Or(float64(status.GetDrawsPerSecond()), world.UsualDraws) / world.UsualDraws)
		}
	}
}

// startApplication does nothing if there is none.
func (n *node) startApplication(ctx context.Context, fail context.CancelCauseFunc) error {
	if n.application == "" {
		return nil
	}
	cmd := n.Application(ctx, n.application)
	if err := cmd.Start(); err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.applicationID = world.Process(cmd.Process.Pid)
	go func() { fail(fmt.Errorf("the application has ended: %w", cmd.Wait())) }()
	return nil
}

func (n *node) note(r user.Report) {
	if !n.Counting.Load() {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.waits, n.votes, n.peers = append(n.waits, r.Wait), n.votes+int(r.Votes), n.peers+int(r.Peers)
}

// work runs until ctx ends or the client fails.
func (n *node) work(ctx context.Context) error {
	switch {
	case user.Uses[n.use] == nil:
		<-ctx.Done()
		return context.Cause(ctx)
	case ways[n.via] != nil:
		return n.overHTTP(ctx)
	case n.folder == "":
		return user.Uses[n.use](&n.job, ctx, n.Client, n.note)
	case n.via != library:
		// The client is no cost of the daemon's, and keeps off its cores.
		cmd := exec.CommandContext(ctx, filepath.Join(n.folder, "user"), strings.TrimPrefix(n.API, "unix:"))
		cmd.Stderr = os.Stderr
		if err := cmd.Start(); err != nil {
			return err
		}
		go func() { _ = cmd.Wait() }() // Command fails if it ends
	}
	return user.Command(ctx, n.link, &n.job, n.note)
}
