package daemon

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestShorterTurnsLeaveThePriorityAsItWas(t *testing.T) {
	before, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		t.Skip(err)
	}
	shortenTurns()
	want := *before
	if before.Runtime != 0 { // a kernel before 6.12 has no such setting
		want.Runtime = uint64(shortestTurn)
	}
	if after, err := unix.SchedGetAttr(0, 0); err != nil || *after != want {
		t.Errorf("%+v, want %+v: %v", after, want, err)
	}
}
