//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/tessellate/peersample/bench/internal/world"
)

const (
	secondsInMonth = 30 * 24 * 3600
	// Polls must take so many times less than the adapter, the sampler included.
	lessCPU, lessBytes = 10, 6
)

// bill is a voter's whole cost: shares of a core, and bytes a second in and out with their headers.
type bill struct {
	applicationCPU, daemonCPU float64
	voteBytes, samplerBytes   float64
}

func (b bill) cpu() float64   { return b.applicationCPU + b.daemonCPU }
func (b bill) bytes() float64 { return b.voteBytes + b.samplerBytes }

func (b bill) String() string {
	return fmt.Sprintf("%.2f%% of a core (application %.2f%%, daemon %.2f%%); %.0f KB a second (votes %.0f, sampler %.0f), %.0f GB a month",
		100*b.cpu(), 100*b.applicationCPU, 100*b.daemonCPU, b.bytes()/1e3, b.voteBytes/1e3, b.samplerBytes/1e3, b.bytes()*secondsInMonth/1e9)
}

// runBilled runs an application, and bills it and its daemon for the job's measured time.
// voteBytes reads a counter of the application's traffic.
func runBilled(ctx context.Context, d *world.Daemon, j *job, voteBytes func() int64) (outcome, bill, error) {
	read := func() (bill, error) {
		usage, err := d.Usage()
		t := d.Traffic()
		sampler := t.BytesIn + t.BytesOut + headerBytes*(t.PacketsIn+t.PacketsOut)
		return bill{daemonCPU: usage.CPU.Seconds(), voteBytes: float64(voteBytes()), samplerBytes: float64(sampler)}, err
	}
	var before, after bill
	var errBefore, errAfter error
	var reading sync.WaitGroup
	reading.Go(func() {
		sleepUntil(ctx, j.From)
		before, errBefore = read()
		sleepUntil(ctx, j.Until)
		after, errAfter = read()
	})
	o, err := inApplication(ctx, j)
	if err != nil {
		return o, bill{}, err
	}
	reading.Wait()
	seconds := j.Until.Sub(j.From).Seconds()
	return o, bill{
		applicationCPU: o.Cost.CPU.Seconds() / seconds,
		daemonCPU:      (after.daemonCPU - before.daemonCPU) / seconds,
		voteBytes:      (after.voteBytes - before.voteBytes) / seconds,
		samplerBytes:   (after.samplerBytes - before.samplerBytes) / seconds,
	}, errors.Join(errBefore, errAfter)
}

func checkSaving(adapter, polls bill) error {
	if polls.cpu()*lessCPU > adapter.cpu() || polls.bytes()*lessBytes > adapter.bytes() {
		return fmt.Errorf("polls must take %d times less CPU than the adapter, and %d times fewer bytes", lessCPU, lessBytes)
	}
	return nil
}
