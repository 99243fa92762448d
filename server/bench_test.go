package server

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// BenchmarkRound times a round over the socket, client and server together,
// with a node that costs next to nothing. The commands are timed against real
// daemons in cmd/peersample.
func BenchmarkRound(b *testing.B) {
	r := newRig(b)
	plain := r.httpClient(b, false)
	grpc := r.grpc(b)
	for _, way := range []struct {
		name  string
		round func(b *testing.B, count int)
	}{
		{"client", func(b *testing.B, count int) {
			_, err := r.client.Sample(count)
			check(b, err)
		}},
		{"grpc", func(b *testing.B, count int) {
			_, err := grpc.Sample(b.Context(), &pb.SampleRequest{Count: int32(count)})
			check(b, err)
		}},
		{"json", func(b *testing.B, count int) {
			if code, body := postJSON(b, plain, "Sample", fmt.Sprintf(`{"count":%d}`, count)); code != http.StatusOK {
				b.Fatal(body)
			}
		}},
	} {
		for _, count := range []int{1, 20, 100, peersample.MaxCount} {
			b.Run(fmt.Sprintf("%s/%d", way.name, count), func(b *testing.B) {
				b.ReportAllocs()
				var took []time.Duration
				for b.Loop() {
					start := time.Now()
					way.round(b, count)
					took = append(took, time.Since(start))
				}
				slices.Sort(took)
				b.ReportMetric(float64(took[len(took)*99/100].Microseconds()), "p99-µs")
			})
		}
	}
}
