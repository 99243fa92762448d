package files

import (
	"fmt"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/test/harness"
)

// Bob is replaced, and another file made, where nobody has heard of his last publication. That later file is the one to install.
func TestANodeThatStartsFromAFileAfterACrossedChangeOfKeysFollowsTheTimer(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		var keys [6]harness.Publisher
		for i := range keys {
			keys[i] = harness.NewPublisher(t, byte(i+1))
		}
		alice, bob, carol, dave, timer, proposer := keys[0], keys[1], keys[2], keys[3], keys[4], keys[5]
		signed := func(signers ...harness.Publisher) func([]byte, error) *netfile.File {
			return func(text []byte, err error) *netfile.File {
				harness.WantNoError(t, err)
				for _, signer := range signers {
					text = signer.Sign(t, text)
				}
				f, err := netfile.Parse(text)
				harness.WantNoError(t, err)
				return f
			}
		}
		first := signed(alice, bob)(fmt.Appendf(nil, "network = 'test'\nprivate = true\nserial = 1\nrotation = 1\npublishers = [%q, %q, %q]\nmin-signatures = 2\ntimers = [%q]\nconfirmed = %q\nseeds = [%q]\nmin-prefixes = 9\n",
			alice.Public, bob.Public, carol.Public, timer.Public, netfile.DateOf(time.Now()), harness.Address(0)), nil)
		crossed := signed(alice, bob)(first.Next(map[string]any{"seeds": []string{harness.Address(1).String()}}))
		repeated := signed(timer)(crossed.Step(nil))
		text, err := first.Change(first.Rotate(netfile.Keys{Publishers: []string{alice.Public, carol.Public, dave.Public}, Timers: first.Timers, MinSignatures: 2}, proposer.Public), nil)
		change := signed(alice, carol, dave, proposer)(first.Replacing(text), err)
		recent := signed(alice, carol)(change.Next(map[string]any{"min-prefixes": 8}))

		old := m.Following(first.Signed, 10)
		for _, f := range []*netfile.File{crossed, repeated} {
			harness.WantNoError(t, old[0].Publish(f.Signed, harness.Forced))
		}
		harness.AwaitSerial(t, old, 3)
		for _, f := range []*netfile.File{change, recent} {
			harness.WantNoError(t, old[0].Publish(f.Signed, harness.Forced))
		}
		harness.WantNoError(t, old[0].Publish(next(t, old[0], timer, nil, true), harness.Forced))
		harness.AwaitSerial(t, old, 4)

		harness.AwaitSerial(t, []*harness.Node{m.Start(harness.Address(10), peersample.Config{NetworkFile: recent.Signed})}, 4)
	})
}
