//go:build linux

// Command steady runs builds of the daemon side by side, each as one node of a full-size
// network, and prints what each costs once it has settled.
//
//	steady [FLAG]... NAME=PROGRAM[,FLAG[=VALUE]]...
//
// A program is a daemon's executable, or a folder that bench/build has made. Only a folder has its own release's
// client and library, and can age. The flags after a program are for that build alone. Costs are compared with the first build's.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tessellate/peersample/bench/internal/world"
)

const (
	// stagger spreads the daemons' steps evenly.
	stagger  = 67 * time.Millisecond
	joinTime = 2 * time.Minute
	// library is the way in of a program that embeds the node.
	library = "library"
)

// options are those of one build. The first build's times and number of daemons count for all.
type options struct {
	world.Options
	name, use, via, application string
	// folder is empty unless the program is one.
	folder string
	// ages are those of the daemons in turn.
	ages                        []time.Duration
	mix                         bool
	daemons, count, quorum, nth int
	replyBytes                  uint
	rounds                      float64
	warmUp, duration            time.Duration
}

func main() {
	builds, err := parse(os.Args[1:])
	if err == nil && builds[0].Public {
		err = world.Isolate()
	}
	if err == nil {
		// The clients share this process with the flood, whose garbage would often pause them.
		debug.SetGCPercent(400)
		err = run(builds, os.Stdout)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "steady:", err)
		os.Exit(1)
	}
}

func (o *options) flags() *flag.FlagSet {
	flags := flag.NewFlagSet("steady", flag.ContinueOnError)
	o.AddFlags(flags)
	flags.BoolVar(&o.Public, "public", true, "use real /16s, in a network namespace; with false, /22s of loopback")
	flags.Func("age", "first let the daemons live for these `times`, such as 4m+16m, in virtual time and among far peers that call them as they call; "+
		"needs -life and a folder", o.setAges)
	flags.StringVar(&o.use, "use", "stream", "what the client does: stream (a second ahead), call (for each round), vote (by a schedule), poll (a call for each), idle, "+
		"or program, which leaves the voting to the application")
	flags.StringVar(&o.via, "via", "", "json, grpc or library, in place of the Go client")
	flags.IntVar(&o.count, "count", 20, "peers in a round")
	flags.Float64Var(&o.rounds, "rounds", 4, "rounds a second, for the daemon and its peers alike, who also draw as often as it does")
	flags.StringVar(&o.application, "app", "", "a voter's `program` that answers each query, such as cmd/answer; without one it sets a reply after each poll")
	flags.UintVar(&o.replyBytes, "reply", 200, "`bytes` of a vote; those of cmd/answer have 200")
	flags.IntVar(&o.quorum, "quorum", 0, "end each poll at so many votes, which times that vote")
	flags.IntVar(&o.nth, "nth", 0, "take each vote as it comes, and time the nth of a poll, as a release without quorums can")
	flags.BoolVar(&o.mix, "mix", false, "ask some daemons seldom and some often, as Ethereum's prefixes would have it; without, each is the mean node")
	flags.Func("env", "one more `NAME=VALUE` in the program's environment", func(v string) error { o.Environment = append(o.Environment, v); return nil })
	flags.Func("arg", "one more argument for the program", func(arg string) error { o.Args = append(o.Args, arg); return nil })
	flags.IntVar(&o.daemons, "daemons", 4, "daemons of each build, each in a network of its own")
	flags.DurationVar(&o.warmUp, "warmup", 25*time.Second, "how long all serve before they are measured")
	flags.DurationVar(&o.duration, "duration", 30*time.Second, "how long they are measured")
	return flags
}

func (o *options) setAges(list string) error {
	o.ages = nil
	for text := range strings.SplitSeq(list, "+") {
		age, err := time.ParseDuration(text)
		if err != nil || age <= 0 {
			return errors.New("want positive times")
		}
		o.ages = append(o.ages, age)
	}
	return nil
}

func (o *options) polls() bool { return o.use == "vote" || o.use == "poll" || o.use == "program" }

func (o *options) roundEvery() time.Duration { return time.Duration(float64(time.Second) / o.rounds) }

func parse(args []string) (builds []*build, err error) {
	common := new(options).flags()
	if err := common.Parse(args); err != nil {
		return nil, err
	}
	if common.NArg() == 0 {
		return nil, errors.New("name a build, as in new=../bin/peersample")
	}
	for _, arg := range common.Args() {
		b, parts := new(build), strings.Split(arg, ",")
		own := append([]string(nil), args[:len(args)-common.NArg()]...)
		for _, part := range parts[1:] {
			own = append(own, "-"+part)
		}
		if err := b.flags().Parse(own); err != nil {
			return nil, err
		}
		b.name, b.Program, _ = strings.Cut(parts[0], "=")
		known := b.use == "idle" || b.use == "program" || usesOverHTTP[b.use] != nil
		if b.Program == "" || !known || b.daemons < 1 || b.duration < time.Second || !(b.rounds >= 0.1 && b.rounds <= 100) {
			return nil, fmt.Errorf("%s: want NAME=PROGRAM, a known use, a daemon, 0.1 to 100 rounds, and a second to measure", arg)
		}
		if b.via != "" && (ways[b.via] == nil && b.via != library || usesOverHTTP[b.use] == nil) {
			return nil, fmt.Errorf("%s: want json, grpc or library, and a use that has a client", arg)
		}
		if err := b.findProgram(); err != nil {
			return nil, fmt.Errorf("%s: %w", arg, err)
		}
		if b.mix && b.Nodes < b.daemons {
			return nil, fmt.Errorf("%s: a mix needs a node for each daemon", arg)
		}
		builds = append(builds, b)
	}
	return builds, nil
}

// findProgram picks it from a folder, and sets the world for its age.
func (o *options) findProgram() error {
	if info, err := os.Stat(o.Program); err == nil && info.IsDir() {
		o.folder = o.Program
	}
	aged := o.ages != nil
	switch o.Far, o.Mirror = aged, aged; {
	case aged && (o.folder == "" || o.Life == 0):
		return errors.New("-age needs -life, and a folder that bench/build has made")
	case o.via == library && !aged:
		return errors.New("the library needs -age")
	case aged:
		o.Program = filepath.Join(o.folder, "ageing")
	}
	if o.via == library {
		o.Program = filepath.Join(o.Program, "user")
	} else if o.folder != "" {
		o.Program = filepath.Join(o.Program, "peersample")
	}
	return nil
}

func run(builds []*build, out io.Writer) error {
	dir, err := os.MkdirTemp("", "steady")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	ctx, fail := context.WithCancelCause(context.Background())
	var joining, running sync.WaitGroup
	defer running.Wait()
	defer fail(nil)
	for _, b := range builds {
		// Daemons that run one file keep its code warm for each other, so each build gets a copy.
		program, err := os.ReadFile(b.Program)
		b.Program = filepath.Join(dir, b.name)
		if err := cmp.Or(err, os.WriteFile(b.Program, program, 0o700)); err != nil {
			return err
		}
	}
	// The builds take turns, so that each has daemons of every age and none has only its own kind for neighbours.
	for i := range builds[0].daemons {
		for _, b := range builds {
			demand := 1.0
			if b.mix {
				demand = demands(builds[0].daemons, b.Nodes, b.Prefixes)[i]
			}
			n, err := b.start(ctx, i, demand, b.Program+"-"+strconv.Itoa(i))
			if err != nil {
				return fmt.Errorf("%s: %w", b.name, err)
			}
			joining.Add(1)
			running.Go(func() {
				defer n.Stop()
				fail(fmt.Errorf("%s: %w", b.name, n.live(ctx, joining.Done)))
			})
			time.Sleep(stagger)
		}
	}
	joining.Wait()
	sleep(ctx, builds[0].warmUp)
	log.Print("measuring")
	for _, b := range builds {
		b.beginMeasuring()
	}
	sleep(ctx, builds[0].duration)
	for _, b := range builds {
		b.endMeasuring()
	}
	sleep(ctx, time.Second) // for the last answers
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return report(builds, out)
}

func sleep(ctx context.Context, span time.Duration) {
	select {
	case <-time.After(span):
	case <-ctx.Done():
	}
}
