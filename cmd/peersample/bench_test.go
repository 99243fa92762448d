//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// pace leaves the daemon asleep between rounds, as an application does. That
// costs several times what a tight loop shows.
const pace = 25 * time.Millisecond

// BenchmarkDaemon asks a real daemon for rounds in each way. It reports the
// client's wait and the daemon's whole CPU time for a round; subtract "idle"
// to get the API's part. Use a fixed count, such as -benchtime=200x.
func BenchmarkDaemon(b *testing.B) {
	c := newCluster(b)
	c.grow(200) // for over 100 distinct peers, since repeats cost less
	c.awaitServing()
	p := c.nodes[1]
	b.Run("idle", func(b *testing.B) { p.measure(b, func() {}) })
	for _, way := range []string{"client", "stream", "grpc", "json", "curl", "cli"} {
		for _, count := range []int{1, 20, 100, peersample.MaxCount} {
			b.Run(fmt.Sprintf("%s/%d", way, count), func(b *testing.B) {
				if way == "stream" {
					p.measureStream(b, count)
				} else {
					p.measure(b, c.asker(b, p, way, count))
				}
			})
		}
	}
	// A large round's cost follows this number, which depends on the view's size.
	round, err := p.SampleRound(peersample.Request{Count: peersample.MaxCount})
	check(b, err)
	fmt.Println("distinct peers in the largest round:", round.Distinct)
}

func (c *cluster) asker(b *testing.B, p *process, way string, count int) func() {
	body := fmt.Sprintf(`{"count":%d}`, count)
	grpc, plain := p.grpc(b), &http.Client{Transport: &http.Transport{DialContext: p.dial}}
	return map[string]func(){
		"client": func() {
			_, err := p.Sample(count)
			check(b, err)
		},
		"grpc": func() {
			_, err := grpc.Sample(context.Background(), &pb.SampleRequest{Count: int32(count)})
			check(b, err)
		},
		"json": func() {
			response, err := plain.Post("http://localhost/peersample.v1.SamplerService/Sample", "application/json", strings.NewReader(body))
			check(b, err)
			defer response.Body.Close()
			if _, err := io.Copy(io.Discard, response.Body); err != nil || response.StatusCode != http.StatusOK {
				b.Fatal(response.Status, err)
			}
		},
		"curl": func() { p.curl(b, body).expect(b, 0, "HTTP 200") },
		"cli":  func() { c.command(p, "sample", "-n", fmt.Sprint(count)).expect(b, 0) },
	}[way]
}

func (p *process) measure(b *testing.B, round func()) {
	ticker := time.NewTicker(pace)
	defer ticker.Stop()
	p.report(b, func() time.Duration {
		<-ticker.C
		start := time.Now()
		round()
		return time.Since(start)
	})
}

// measureStream takes as the wait the time from the draw to the loop's body.
// Ages are cut to milliseconds, so it overstates that by up to one.
func (p *process) measureStream(b *testing.B, count int) {
	next, stop := iter.Pull2(p.Rounds(context.Background(), peersample.Request{Count: count}, pace))
	defer stop()
	p.report(b, func() time.Duration {
		event, err, _ := next()
		check(b, err)
		check(b, event.Refusal)
		now, wait := time.Now(), time.Hour
		for _, peer := range event.Peers {
			wait = min(wait, now.Sub(peer.ExpiresAt.Add(peer.Age-30*time.Second)))
		}
		return wait
	})
}

func (p *process) report(b *testing.B, round func() time.Duration) {
	var waits []time.Duration
	before := p.cpu(b)
	for b.Loop() {
		waits = append(waits, round())
	}
	b.ReportMetric(float64((p.cpu(b)-before).Microseconds())/float64(b.N), "daemon-µs/op")
	slices.Sort(waits)
	b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(0, "ns/op")
	var size, resident int
	scanFile(b, fmt.Sprintf("/proc/%d/statm", p.cmd.Process.Pid), &size, &resident)
	b.ReportMetric(float64(resident*os.Getpagesize())/(1<<20), "RSS-MiB")
}

// cpu sums the scheduler's record of each thread, which is in nanoseconds.
func (p *process) cpu(b *testing.B) (total time.Duration) {
	threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", p.cmd.Process.Pid))
	if err != nil || len(threads) == 0 {
		b.Skip("this kernel keeps no schedstat")
	}
	for _, path := range threads {
		var ran time.Duration
		scanFile(b, path, &ran)
		total += ran
	}
	return total
}

func scanFile(b *testing.B, path string, values ...any) {
	text, err := os.ReadFile(path)
	check(b, err)
	_, err = fmt.Sscan(string(text), values...)
	check(b, err)
}
