package server

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/test/bubble"
)

func TestAFarChangeEndsBesideANearCallerThatNeverPauses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		address, _ := r.farAway(t, "tcp", 300*time.Millisecond)
		go func() {
			for r.client.SetReply(t.Context(), []byte("near"), 0) == nil {
				time.Sleep(250 * time.Millisecond)
			}
		}()
		began := time.Now()
		err := newClient(t, address).SetReply(t.Context(), []byte("far"), 0)
		if took := time.Since(began); took > 15*time.Second || err != nil && connect.CodeOf(err) != connect.CodeAborted {
			t.Errorf("after %v: %v", took, err)
		}
		knownbug.Shows(t, "far-change-is-overtaken", err != nil, "it gives %v", err)
	})
}
