package store

import (
	"log/slog"
	"testing"
	"time"
)

func TestRiseOfTheUsualSizeIsSavedAtOnce(t *testing.T) {
	d, err := NewSaver("", slog.Default(), nil)
	if err != nil {
		t.Fatal(err)
	}
	for i, step := range []struct {
		usual float64
		due   bool
	}{{0, true}, {0, false}, {19, true}, {20, false}, {35, true}, {35, false}} {
		d.Watch(time.Hour+time.Duration(i)*time.Millisecond, true, step.usual)
		select {
		case <-d.due:
			if !step.due {
				t.Errorf("step %d: a save is due at a size of %v", i, step.usual)
			}
		default:
			if step.due {
				t.Errorf("step %d: no save is due at a size of %v", i, step.usual)
			}
		}
	}
}
