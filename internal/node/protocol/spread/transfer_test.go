package spread

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/exchange"
)

// publishAs gives a node a file that names the nth key and some more settings. The first three keys sign it.
func (n *node) publishAs(t *testing.T, serial int, named byte, more string) {
	t.Helper()
	n.publishBy(t, serial, named, more, 0, 1, 2)
}

func (n *node) publishBy(t *testing.T, serial int, named byte, more string, signers ...byte) {
	t.Helper()
	_, publisher, err := netfile.NewKey(rand.NewChaCha8([32]byte{named}))
	text := fmt.Appendf(nil, "network = \"test\"\nserial = %d\npublishers = [%q]\nmin-prefixes = 8\n%s", serial, publisher, more)
	for i := 0; i < len(signers) && err == nil; i++ {
		signer, _, _ := netfile.NewKey(rand.NewChaCha8([32]byte{signers[i]}))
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

func (n *node) drawOften(peer *node) {
	for range 5 {
		n.draw(peer.host)
	}
}

// meet has one node draw another once, or 20 times a second. It must go from its file to the other's, with none in force between them.
// A node that has refused a file tries one random way at each meeting, so it needs several.
func (w *world) meet(t *testing.T, behind, ahead *node, often bool) {
	t.Helper()
	began := behind.rank
	behind.compare(exchange.Contact{Host: ahead.host}, behind.Read)
	w.run(10*time.Second, func() {
		if often {
			behind.drawOften(ahead)
		}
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
	ahead.publishAs(t, 2, 0, "")
	ahead.publishAs(t, 3, 2, change(1))
	ahead.publishAs(t, 4, 1, change(2))
	ahead.publishAs(t, 5, 1, "rotation = 2\n")
	w.meet(t, behind, ahead, false)
}

func TestAChangeOfKeysReachesANodeWithTheLastSerial(t *testing.T) {
	w := newWorld()
	behind, ahead := w.add(t, hostIn(1, 0), netfile.MaxSerial), w.add(t, hostIn(2, 0), 1)
	ahead.publishAs(t, 1, 1, change(1))
	w.meet(t, behind, ahead, false)
}

func TestAChangeReachesANodeThatRefusesAnEarlierOne(t *testing.T) {
	w := newWorld()
	behind, ahead := w.add(t, hostIn(1, 0), 1), w.add(t, hostIn(2, 0), 1)
	behind.publishAs(t, 2, 1, change(1))
	ahead.publishBy(t, 3, 2, change(2), 0, 2)
	w.run(time.Minute, func() { behind.drawOften(ahead) }) // which uses up its budget
	ahead.publishAs(t, 4, 2, change(3))
	w.meet(t, behind, ahead, true)
}

func TestALongChainCrossesALossyLink(t *testing.T) {
	const rotations, lossPercent = 100, 10
	w, random := newWorld(), rand.New(rand.NewPCG(1, 0))
	behind, ahead := w.add(t, hostIn(1, 0), 1), w.add(t, hostIn(2, 0), 1)
	for i := range rotations {
		ahead.publishBy(t, 2+i, 0, change(1+i), 0)
	}
	for behind.rank != ahead.rank && w.now < 3*time.Minute {
		w.run(step, func() {
			behind.draw(ahead.host)
			w.flying = slices.DeleteFunc(w.flying, func(letter) bool { return random.IntN(100) < lossPercent })
		})
	}
	if t.Logf("after %v it has rotation %d", w.now, behind.rank.Rotation); behind.rank != ahead.rank {
		t.Fail()
	}
}

// A halted node draws four times a second. Of its peer's 20 changes, it can take only the last.
func TestTheChangeThatJoinsRivalsIsFoundSoon(t *testing.T) {
	w := newWorld()
	ahead := w.add(t, hostIn(0, 0), 1)
	for i := range 19 {
		ahead.publishBy(t, 2+i, 2, change(1+i), 0, 2)
	}
	ahead.publishAs(t, 21, 0, change(20))
	for i := range 20 {
		behind := w.add(t, hostIn(1+i, 0), 1)
		behind.publishBy(t, 2, 1, change(1), 0, 1)
		if w.run(45*time.Second, func() { behind.draw(ahead.host) }); behind.rank != ahead.rank {
			t.Errorf("node %d still has rotation %d", i, behind.rank.Rotation)
		}
	}
}

func TestANodeTradesACopyThatLacksASignatureForAWholeOne(t *testing.T) {
	other, otherPublic, _ := netfile.NewKey(rand.NewChaCha8([32]byte{1}))
	own, _, _ := netfile.NewKey(rand.NewChaCha8([32]byte{0}))
	text := fmt.Appendf(nil, "network = 'test'\nserial = 2\nrotation = 1\npublishers = [%q, %q]\nmin-signatures = 2\nmin-prefixes = 8\n", public, otherPublic)
	w := newWorld()
	short, whole := w.add(t, hostIn(1, 0), 1), w.add(t, hostIn(2, 0), 1)
	for i, n := range []*node{short, whole} {
		text, _ = netfile.Sign(text, []string{own, other}[i])
		f, err := netfile.Parse(text)
		if err != nil || f.Signatures() != i+1 {
			t.Fatal(string(text), err)
		}
		n.SetChain(netfile.NewChain(f, false, nil))
	}
	w.meet(t, short, whole, true)
	if given := short.Chain.Next(lastOf(0)); !slices.Equal(given, text) || short.Chain.Short() {
		t.Errorf("it hands out\n%s", given)
	}
}
