package poll

import (
	"errors"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestAHastyClientLeavesAPatientOneItsPlaces(t *testing.T) {
	w := newInternet(t, 300*time.Millisecond, 0)
	hasty := Request{Peers: w.caller.sampled(w.peers[:20]...), Places: 20, Timeout: time.Second, Owner: Owner{Client: "hasty"}, Changed: func() {}}
	w.capture()
	for range maxPlaces {
		if p, err := w.caller.Start(w.now, hasty); err == nil {
			w.caller.Cancel(w.now, p)
		}
	}
	err := w.caller.HasRoom(w.now, Request{Places: 20, Timeout: time.Second, Owner: Owner{Client: "patient"}})
	knownbug.Shows(t, "hasty-clients-take-places", errors.Is(err, ErrBusy), "the patient one gets %v", err)
}
