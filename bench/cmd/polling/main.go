//go:build linux

// Command polling measures a voter beside the shipped daemon, as one node of a full-size
// network. All traffic is real, on loopback. Honest peers are 20 to 300 ms away, and
// attackers 20 ms.
//
// Four clients run in turn. Three use go-libp2p over QUIC: the adapter; one that replays the
// adapter's rounds over connections that are already open; and one that calls Sample and dials
// at the poll. The last uses the daemon's own polls.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/bench/internal/world"
	"github.com/tessellate/peersample/libp2p/poller"
)

type options struct {
	world.Options
	memoryGiB, draws              int
	polled, loss, gone            float64
	ahead, wait, warmUp, duration time.Duration
	compare                       bool
}

func main() {
	var err error
	if os.Getenv(applicationMark) != "" {
		err = runApplication(context.Background(), os.Stdin, os.Stdout)
	} else {
		var o options
		o.addFlags(flag.CommandLine)
		flag.Parse()
		err = run(&o, os.Stdout)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "polling:", err)
		os.Exit(1)
	}
}

func (o *options) addFlags(flags *flag.FlagSet) {
	o.AddFlags(flags)
	// A flood's bytes are the attackers' choice, and the same for every client.
	o.FloodRatio, flags.Lookup("flood").DefValue = 0, "0"
	flags.IntVar(&o.memoryGiB, "memory", 0, "give the adapter's host libp2p's default limits for so many `GiB`; 0 gives poller.Limits")
	flags.IntVar(&o.draws, "draws-per-second", peersample.DefaultDrawsPerSecond, "the setting of every node")
	flags.Float64Var(&o.polled, "polled", float64(meanPolled), "queries that the voter gets each second, which sets -challenges; 333 if it is alone in its prefix")
	flags.Float64Var(&o.loss, "loss", 0.01, "share of packets lost each way to honest peers")
	flags.Float64Var(&o.gone, "gone", 0.007, "share of honest samples whose node has left")
	flags.DurationVar(&o.ahead, "ahead", poller.DefaultAhead, "the adapter's look-ahead")
	flags.DurationVar(&o.wait, "wait", poller.DefaultWait, "how long a poll waits for votes")
	flags.DurationVar(&o.warmUp, "warmup", 30*time.Second, "time whose votes count, but not its cost")
	flags.DurationVar(&o.duration, "duration", 90*time.Second, "time after that")
	flags.BoolVar(&o.compare, "compare", true, "run the other two libp2p clients too, and exit with 1 if the adapter or polls fall short")
}

func run(o *options, out io.Writer) error {
	if o.duration < time.Second || o.warmUp < 0 || o.ahead <= 0 || o.wait <= 0 || o.draws <= 0 || o.memoryGiB < 0 {
		return errors.New("want a second to measure, a positive -ahead, -wait and -draws-per-second, and nothing negative")
	}
	ctx, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	dir, err := os.MkdirTemp("", "polling")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	listen, err := freePort()
	if err != nil {
		return err
	}
	f, err := newFar(o, listen, fail)
	if err != nil {
		return err
	}
	go f.run(ctx)
	_, key := f.service(listen.Addr())
	others := &datagrams{options: o}
	o.Service, o.Seated, o.Challenges = f.service, others.seated, o.polled/float64(o.pollsPerSeat())
	o.Args = []string{"--service-port", strconv.Itoa(int(listen.Port())), "--service-key", fmt.Sprintf("%x", key), "--draws-per-second", strconv.Itoa(o.draws)}
	d, err := world.Start(ctx, &o.Options, 0, dir)
	if err != nil {
		return err
	}
	defer d.Stop()
	defer d.PollsEnd().Queue.Close()
	joining, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	if err := d.WaitReady(joining); err != nil {
		return err
	}

	j := &job{Client: adapter, API: d.API, Listen: listen, MemoryGiB: o.memoryGiB, Ahead: o.ahead, Wait: o.wait, Rounds: int((o.warmUp + o.duration) / roundEvery)}
	rounds := map[string][][]ballot{}
	var adapterBill, pollsBill bill
	if rounds[adapter], adapterBill, err = measureAdapter(ctx, f, d, *j, out); err != nil {
		return err
	}
	if o.compare {
		j.MemoryGiB, j.Replay = 0, rounds[adapter]
		for _, j.Client = range []string{allOpen, plain} {
			other, err := inApplication(ctx, j)
			if err != nil {
				return err
			}
			rounds[j.Client] = other.Rounds
		}
	}
	j.Replay = nil
	if rounds[polls], pollsBill, err = others.measure(ctx, d, *j, out); err != nil {
		return err
	}
	fmt.Fprintf(out, "adapter: %v\npolls: %v\n", adapterBill, pollsBill)
	fmt.Fprintf(out, "polls take %.1f times less CPU, and %.1f times fewer bytes\n", adapterBill.cpu()/pollsBill.cpu(), adapterBill.bytes()/pollsBill.bytes())
	err = o.report(rounds, out)
	if o.compare {
		err = errors.Join(err, checkSaving(adapterBill, pollsBill))
	}
	return err
}

// freePort is on the address that the system dials loopback from, so that libp2p uses
// one socket both ways, as it does on a real network.
func freePort() (netip.AddrPort, error) {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return netip.AddrPort{}, err
	}
	return conn.LocalAddr().(*net.UDPAddr).AddrPort(), conn.Close()
}

// measureAdapter runs the adapter while other nodes poll it.
func measureAdapter(ctx context.Context, f *far, d *world.Daemon, j job, out io.Writer) ([][]ballot, bill, error) {
	j.From = time.Now().Add(f.warmUp)
	j.Until = j.From.Add(f.duration)
	others := &callers{far: f}
	var calling sync.WaitGroup
	listens, listening, err := os.Pipe()
	if err != nil {
		return nil, bill{}, err
	}
	defer listens.Close()
	j.listening = listening
	calling.Go(func() {
		// On a busy machine the application may take seconds to start.
		_, _ = io.Copy(io.Discard, listens)
		from := time.Now().Add(f.warmUp)
		others.run(ctx, from, from.Add(f.duration))
	})
	o, b, err := runBilled(ctx, d, &j, f.bytes.Load)
	if err != nil {
		return nil, b, err
	}
	calling.Wait()
	rate := func(count int64) float64 { return float64(count) / f.duration.Seconds() }
	c := o.Connections
	fmt.Fprintf(out, "adapter: dials a second %.0f out, %.0f in; open at most %d out, %d in; peak %d MiB; answered %d of %d polls in time\n",
		rate(c.Dials[network.DirOutbound]), rate(c.Dials[network.DirInbound]), c.MostOpen[network.DirOutbound], c.MostOpen[network.DirInbound],
		o.Cost.PeakKiB>>10, others.answered.Load(), others.polls.Load())
	return o.Rounds, b, nil
}

func (o *options) report(rounds map[string][][]ballot, out io.Writer) error {
	fmt.Fprintln(out, "| Client | Deadline | Live peers connected when due | Votes in time | Of live peers | Hostile, of samples | Hostile, of votes counted | Finality | With attackers against |")
	fmt.Fprintln(out, "|---|---|---|---|---|---|---|---|---|")
	var faults []error
	for _, deadline := range []time.Duration{o.wait, o.wait / 2} {
		scores := map[string]score{}
		for _, name := range []string{polls, adapter, allOpen, plain} {
			// Polls do not say when each vote came, only that it was in time.
			if rounds[name] == nil || name == polls && deadline != o.wait {
				continue
			}
			s := o.score(rounds[name], deadline)
			scores[name] = s
			connected := fmt.Sprintf("%.2f%%", s.connected)
			if name == polls {
				connected = "-"
			}
			fmt.Fprintf(out, "| %s | %v | %s | %.2f%% | %.2f%% | %.2f%% | %.2f%% | %v | %v |\n",
				name, deadline, connected, s.inTime, s.ofLive, s.hostileSampled, s.hostileCounted, s.finality, s.opposed)
		}
		if o.compare {
			faults = append(faults, check(scores[adapter], scores[allOpen]))
		}
		if o.compare && deadline == o.wait {
			faults = append(faults, checkPolls(scores[polls], scores[allOpen]))
		}
	}
	return errors.Join(faults...)
}
