package spread

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/policy/netfile"
	"github.com/tessellate/peersample/internal/protocol/exchange"
)

// publishAs gives a node a file that names the nth key and some more settings. The first three keys sign it.
func (n *node) publishAs(t *testing.T, serial int, named byte, more string) {
	t.Helper()
	_, publisher, err := netfile.NewKey(rand.NewChaCha8([32]byte{named}))
	text := fmt.Appendf(nil, "network = \"test\"\nserial = %d\npublishers = [%q]\nmin-prefixes = 8\n%s", serial, publisher, more)
	for i := byte(0); i < 3 && err == nil; i++ {
		signer, _, _ := netfile.NewKey(rand.NewChaCha8([32]byte{i}))
		text, err = netfile.Sign(text, signer)
	}
	if err == nil {
		err = n.publish(text)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func change(rotation int) string {
	return fmt.Sprintf("rotation = %d\nproposal = %q\n", rotation, public)
}

// meet has one node draw another once. It must go from its file to the other's, with none in force between them.
func (w *world) meet(t *testing.T, behind, ahead *node) {
	t.Helper()
	began := behind.rank
	behind.compare(exchange.Contact{Host: ahead.host})
	w.run(10*time.Second, func() {
		if rank := behind.Chain.Rank(); rank != began && rank != ahead.rank {
			t.Fatalf("on its way it has %v in force", rank)
		}
	})
	if behind.rank != ahead.rank {
		t.Errorf("it holds %v, not %v", behind.rank, ahead.rank)
	}
}

func TestOnlyTheNewestSettingsComeIntoForce(t *testing.T) {
	w := newWorld()
	behind, ahead := w.add(t, hostIn(1, 0), 1), w.add(t, hostIn(2, 0), 1)
	ahead.publishAs(t, 2, 1, "")
	ahead.publishAs(t, 3, 2, change(1))
	ahead.publishAs(t, 4, 1, change(2))
	ahead.publishAs(t, 5, 1, "rotation = 2\n")
	w.meet(t, behind, ahead)
}

func TestAChangeOfKeysReachesANodeWithTheLastSerial(t *testing.T) {
	w := newWorld()
	behind, ahead := w.add(t, hostIn(1, 0), netfile.MaxSerial), w.add(t, hostIn(2, 0), 1)
	ahead.publishAs(t, 1, 1, change(1))
	w.meet(t, behind, ahead)
}

func TestTheFirstNumberedChangeReachesANodeThatRefusesAnEarlierOne(t *testing.T) {
	w := newWorld()
	behind, ahead := w.add(t, hostIn(1, 0), 1), w.add(t, hostIn(2, 0), 1)
	behind.publishAs(t, 2, 1, "publishers-at = 2\n")
	ahead.publishAs(t, 3, 2, "")
	ahead.publishAs(t, 4, 2, change(1))
	w.meet(t, behind, ahead)
}
