package files

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/test/harness"
)

// next returns a node's file with some values set, as the commands make it.
func next(t *testing.T, n *harness.Node, signer harness.Publisher, values map[string]any, isStep bool) []byte {
	t.Helper()
	inForce, err := netfile.Parse([]byte(n.Status().NetworkFile.Text))
	harness.WantNoError(t, err)
	edit := inForce.At(time.Now()).Next
	if isStep {
		edit = inForce.At(time.Now()).Step
	}
	text, err := edit(values)
	harness.WantNoError(t, err)
	return signer.Sign(t, text)
}

func TestNodesRefuseAThiefOfTheTimersKeyAndANewcomerStillFollowsTheTimer(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice, timer := harness.NewPublisher(t, 1), harness.NewPublisher(t, 2)
		first := alice.Sign(t, fmt.Appendf(firstOf(alice), "timers = [%q]\nconfirmed = %q\n", timer.Public, netfile.DateOf(time.Now())))
		nodes := m.Following(first, 12)
		announcement := map[string]any{"next-date": netfile.DateOf(time.Now().Add(time.Hour)), "next-family": "ipv4", "next-min-prefixes": 8}
		theft := next(t, nodes[0], timer, announcement, false)
		if err := nodes[0].Publish(theft, harness.Forced); !errors.Is(err, peersample.ErrFileRefused) {
			t.Errorf("publishing it: %v", err)
		}
		thief := m.Start(harness.Address(12), peersample.Config{NetworkFile: theft})
		harness.AwaitAll(t, nodes, "all have been offered his file", func(s peersample.Status) bool { return s.Counters.RefusedFiles > 0 })
		harness.AwaitSerial(t, nodes, 1)
		harness.CloseNode(t, thief.Node)

		harness.WantNoError(t, nodes[0].Publish(next(t, nodes[0], alice, announcement, false), harness.Forced))
		harness.WantNoError(t, nodes[0].Publish(next(t, nodes[0], timer, map[string]any{"min-prefixes": 9}, true), harness.Forced))
		nodes = append(nodes, m.Start(harness.Address(13), peersample.Config{NetworkFile: first}))
		harness.AwaitSerial(t, nodes, 3)
		if advice := nodes[12].Status().Advice; !strings.Contains(advice, "from the network's publishers") || strings.Contains(advice, "network show") {
			t.Errorf("a volunteer is told: %s", advice)
		}
	})
}

// The timer's node has a clock that is a week ahead, so only it takes seven steps at once.
func TestPublishersSignNothingThatOnlyAWrongClockHasLetTheTimerSay(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice, timer := harness.NewPublisher(t, 1), harness.NewPublisher(t, 2)
		nodes := m.Following(alice.Sign(t, fmt.Appendf(firstOf(alice), "timers = [%q]\nconfirmed = %q\n", timer.Public, netfile.DateOf(time.Now()))), 11)
		own := nodes[1]
		own.WallOffset.Store(int64(7 * 24 * time.Hour))
		harness.WantNoError(t, own.Publish(next(t, own, timer, map[string]any{"min-prefixes": 15}, true), harness.Forced))
		own.WallOffset.Store(0)
		harness.Await(t, 3*time.Minute, "it knows that peers refuse that", func() bool { return own.Status().Warnings.FileApart })
		harness.WantText(t, own.Publish(next(t, own, alice, nil, false), peersample.PublishOptions{}), "most peers refuse")
		set(t, nodes[0], alice, "min-prefixes", 9)
		harness.AwaitAll(t, nodes, "all have the publishers' floor", func(s peersample.Status) bool { return s.Floor == 9 })
	})
}

func TestATimersNextFileIsNotDoubtedForItsLastWhichPeersRefused(t *testing.T) {
	harness.InBubble(t, func(t *testing.T, m *harness.Network) {
		alice, timer := harness.NewPublisher(t, 1), harness.NewPublisher(t, 2)
		nodes := m.Following(alice.Sign(t, fmt.Appendf(firstOf(alice), "timers = [%q]\nconfirmed = %q\n", timer.Public, netfile.DateOf(time.Now()))), 11)
		own := nodes[1]
		confirm := func(off time.Duration) {
			own.WallOffset.Store(int64(off))
			harness.WantNoError(t, own.Publish(next(t, own, timer, map[string]any{"confirmed": netfile.DateOf(time.Now().Add(off))}, true), peersample.PublishOptions{}))
		}
		confirm(-72 * time.Hour)
		own.WallOffset.Store(0)
		harness.Await(t, 3*time.Minute, "it knows that peers refuse that, and serves", func() bool { s := own.Status(); return s.Warnings.FileApart && s.Serving })
		confirm(0)
		harness.AwaitSerial(t, nodes, 3)
	})
}
