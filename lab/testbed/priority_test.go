package testbed

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tessellate/peersample/internal/knownbug"
)

// At nice 19 a daemon weighs 15 against 1,024, so it waits for seconds behind work that the host's heartbeat does not feel.
func TestNodesThatGatherRunAtTheLowestPriority(t *testing.T) {
	const inChild, lowest = "TEST_STAND_BACK", "nothing ranks lower"
	if os.Getenv(inChild) != "" {
		var spec childSpec
		spec.Nodes = 50
		if err := spec.standBack(gatherNice); err != nil {
			t.Fatal(err)
		}
		got, err := unix.SchedGetAttr(0, 0)
		if err != nil {
			t.Fatal(err)
		}
		if got.Nice == 19 || got.Policy == unix.SCHED_IDLE {
			t.Log(lowest)
		}
		return
	}
	out, err := exec.CommandContext(t.Context(), "env", inChild+"=1", os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$").CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	knownbug.Shows(t, "k17-slow-callers", strings.Contains(string(out), lowest), "50 nodes of a host stand back by %d", gatherNice)
}
