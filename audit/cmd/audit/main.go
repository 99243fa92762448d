// Command audit records a black-box run of peersample daemons, and judges traces.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"

	"github.com/tessellate/peersample/audit/blackbox"
	"github.com/tessellate/peersample/audit/judge"
	"github.com/tessellate/peersample/audit/record"
)

const usage = `usage: audit record PEERSAMPLE_BINARY NEW_DIR
       audit trial NAME PEERSAMPLE_BINARY NEW_DIR
       audit check TRACE_DIR LAYOUT_FILE`

var errNotHeld = errors.New("not every promise was shown to hold")

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		if errors.Is(err, errNotHeld) {
			os.Exit(1)
		}
		os.Exit(2)
	}
}

func run(args []string) error {
	if len(args) == 3 && args[0] == "check" {
		return check(args[1], args[2])
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// Idle threads would cost a recorder more than its daemons. Junk and crowds need them.
	if !slices.Contains(args, record.OverloadTrial) && !slices.Contains(args, record.BusyTrial) {
		runtime.GOMAXPROCS(2)
	}
	switch {
	case len(args) == 3 && args[0] == "record":
		return blackbox.Run(ctx, args[1], args[2])
	case len(args) == 2 && args[0] == blackbox.HogCommand:
		return blackbox.Hog(ctx, args[1])
	case len(args) == 2 && args[0] == blackbox.DeafCommand:
		return blackbox.Deaf(ctx, args[1])
	case len(args) == 3 && args[0] == blackbox.CrowdCommand:
		return blackbox.Crowd(ctx, args[1], args[2])
	case len(args) == 4 && args[0] == "trial":
		return blackbox.RunTrial(ctx, args[1], args[2], args[3])
	}
	return errors.New(usage)
}

func check(dir, layoutPath string) error {
	layout, err := os.ReadFile(layoutPath)
	if err != nil {
		return err
	}
	attackers, err := record.Attackers(string(layout))
	if err != nil {
		return err
	}
	events, err := record.Load(dir)
	if err != nil {
		return err
	}
	verdicts, err := judge.Run(events, attackers)
	if err != nil {
		return err
	}
	for _, v := range verdicts {
		fmt.Println(v)
		if !v.Held() {
			err = errNotHeld
		}
	}
	return err
}
