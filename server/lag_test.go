package server

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestReaderIsStuckOnlyWhileItTakesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l lag
		for queued := 1; queued <= 3; queued++ {
			l.add(sentMessage{cost: 1}, queued)
		}
		for queued := 2; queued >= 0; queued-- {
			if time.Sleep(readerSlack); l.stuck(readerSlack) {
				t.Fatalf("stuck too soon before %d were left", queued)
			}
			if time.Sleep(time.Millisecond); !l.stuck(readerSlack) {
				t.Fatalf("not stuck before %d were left", queued)
			}
			l.forgetRead(queued)
		}
		time.Sleep(time.Hour)
		if l.add(sentMessage{cost: 1}, 1); l.stuck(readerSlack) {
			t.Error("the time with nothing to take has counted")
		}
	})
}
