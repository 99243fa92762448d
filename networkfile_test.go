package peersample_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/harness"
)

var histories = flag.Int("file-histories", 6, "how many random histories of signed files to try")

// awaitFileInForce returns at an instant when the status tells of the node's newest file. One from a peer waits for the sampler's next step.
func awaitFileInForce(t *testing.T, n *harness.Node) {
	t.Helper()
	harness.Await(t, 2*time.Second, "the newest file is in force", func() bool {
		synctest.Wait()
		return n.NewestFileIsInForce()
	})
}

// Publishers give any node files with any floor, mistyped seeds, new keys and leaping serials,
// among restarts, empty disks and splits. Then they sign one right file with the keys in force.
// In the first half of the histories every file changes the keys, and in the second a third of them do.
func TestTheNextRotationCuresAnyHistory(t *testing.T) {
	for seed := range uint64(2 * *histories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			harness.InBubble(t, func(t *testing.T, m *harness.Network) {
				const count, nowhere = 10, 200
				random := rand.New(rand.NewPCG(seed, 0))
				keys := []harness.Publisher{harness.NewPublisher(t, 1), harness.NewPublisher(t, 2), harness.NewPublisher(t, 3), harness.NewPublisher(t, 4)}
				inForceAt := func(n *harness.Node) (_ harness.Publisher, rotation, serial int) {
					awaitFileInForce(t, n)
					file := n.Status().NetworkFile
					return keys[slices.IndexFunc(keys, func(k harness.Publisher) bool { return k.Public == file.Publishers[0] })], int(file.Rotation), int(file.Serial)
				}
				nodes, dirs := make([]*harness.Node, count), make([]string, count)
				start := func(i int, emptyDisk bool) {
					if emptyDisk {
						dirs[i] = t.TempDir()
					}
					// Each has a seed other than itself.
					nodes[i] = m.Start(harness.Address(i), peersample.Config{NetworkFile: keys[0].File(1, 8, min(i, 1)^1), StateDir: dirs[i], DrawsPerSecond: 5})
				}
				for i := range nodes {
					start(i, true)
				}

				for range 16 {
					switch i := random.IntN(count); random.IntN(8) {
					case 0:
						m.Split(i)
					case 1:
						m.SetMeddler(nil)
					case 2, 3:
						harness.CloseNode(t, nodes[i].Node)
						start(i, random.IntN(3) == 0)
					default:
						signer, rotation, serial := inForceAt(nodes[i])
						serial += []int{1, 1, 2, 1 << 24}[random.IntN(4)]
						named, floor := keys[random.IntN(len(keys))], []int{1, 8, 9000, math.MaxInt32}[random.IntN(4)]
						publish := func(file []byte) error {
							return nodes[i].Publish(signer.Sign(t, file), peersample.PublishOptions{Force: true})
						}
						if seed < uint64(*histories) || random.IntN(3) == 0 {
							harness.WantNoError(t, publish(named.Sign(t, named.Rotation(rotation+1, serial, floor, nowhere))))
						} else {
							harness.WantNoError(t, publish(fmt.Appendf(signer.File(serial, floor, nowhere), "rotation = %d\n", rotation)))
						}
					}
					time.Sleep([]time.Duration{0, time.Second, 20 * time.Second}[random.IntN(3)])
				}

				m.SetMeddler(nil)
				time.Sleep(time.Minute)
				signers, highest := keys[:1:1], 0
				for _, n := range nodes {
					signer, rotation, _ := inForceAt(n)
					signers, highest = append(signers, signer), max(highest, rotation)
				}
				cure := keys[0].Rotation(highest+1, 2, 8, 0)
				for _, signer := range signers {
					cure = signer.Sign(t, cure)
				}
				harness.WantNoError(t, nodes[random.IntN(count)].Publish(cure, peersample.PublishOptions{Force: true}))
				harness.AwaitAll(t, nodes, "all serve under the cure", func(s peersample.Status) bool { return s.Serving && int(s.NetworkFile.Rotation) == highest+1 })
			})
		})
	}
}
