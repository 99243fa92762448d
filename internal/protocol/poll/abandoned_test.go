package poll

import (
	"testing"
	"time"
)

func TestPatientClientsThatTurnHastyAreBoundedToo(t *testing.T) {
	w := newInternet(t, 300*time.Millisecond, 0)
	request := Request{Peers: w.caller.sampled(w.peers[:20]...), Places: 20, Timeout: time.Millisecond, Changed: func() {}}
	sent := w.capture()
	for range 1000 {
		request.Reserve = &Reserve{patient: true}
		if p, err := w.caller.Start(w.now, request); err == nil {
			w.caller.Cancel(p)
		}
	}
	if want := mostAbandoned + 2*mostReserves*reserveBurst; len(*sent) < want || len(*sent) > want+3*request.Places {
		t.Errorf("%d queries were sent at once, want about %d", len(*sent), want)
	}
}

func TestEverNewProcessesAreBoundedToo(t *testing.T) {
	w := newInternet(t, 300*time.Millisecond, 0)
	request := Request{Peers: w.caller.sampled(w.peers[:20]...), Places: 20, Timeout: time.Millisecond, Changed: func() {}}
	sent := w.capture()
	for range 1000 {
		request.Reserve, request.Process = new(Reserve), new(Reserve)
		if p, err := w.caller.Start(w.now, request); err == nil {
			w.caller.Cancel(p)
		}
	}
	if want := mostAbandoned + 2*mostReserves*reserveBurst; len(*sent) < want || len(*sent) > want+3*request.Places {
		t.Errorf("%d queries were sent at once, want about %d", len(*sent), want)
	}
}
