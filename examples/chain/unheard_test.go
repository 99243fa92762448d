package main

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

// Of three hosts in each prefix two leave, and are not polled meanwhile. So no farewell comes.
func TestALeaverThatNobodyPollsIsMissed(t *testing.T) {
	v := openValidator(t, t.TempDir())
	extend(t, v)
	pollHosts(t, v, 20, 3)
	extend(t, v)
	pollHosts(t, v, 20, 1)
	knownbug.Shows(t, "leavers-unheard", v.ledger.final() == 1, "height %d is final", v.ledger.final())
}
