package term

import (
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

// No taker ever names the term that the clear gives out.
func TestAfterAPlainClearAFullDiskRefusesEveryReply(t *testing.T) {
	n := startOn(None)
	n.clear(Remote(t.Context()))
	n.broken = true
	refused := n.reply()
	if n.broken = false; n.reply() != nil {
		t.Error("a reply fails once the disk has room")
	}
	knownbug.Shows(t, "clear-then-full-disk-stops-a-voter", refused != nil, "a reply gets %v", refused)
}
