package machine

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestQueueGivesTheLongestWaitOfOneThreadSinceTheLastReading(t *testing.T) {
	q := &Queue{tasks: t.TempDir() + "/"}
	for _, step := range []struct {
		stats map[string]string
		want  time.Duration
	}{
		{nil, 0},
		{map[string]string{"7": "900 50 3\n", "8": "5 70 1\n"}, 70},
		{nil, 0},
		{map[string]string{"7": "950 90 4\n", "8": "6 100 2\n"}, 40},
		{map[string]string{"8": "", "9": "1 25 1\n"}, 25},
	} {
		for thread, stat := range step.stats {
			if err := os.MkdirAll(q.tasks+thread, 0o700); err != nil {
				t.Fatal(err)
			}
			if err := os.WriteFile(filepath.Join(q.tasks, thread, "schedstat"), []byte(stat), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if got := q.Waited(); got != step.want {
			t.Errorf("after %q: %v, want %v", step.stats, got, step.want)
		}
	}
}
