package uplink

import (
	"context"
	"testing"
	"time"

	"github.com/tessellate/peersample/test/harness"
)

// These have the links, loads and limits of TestVotersOnNarrowLinks, on a clock that no busy machine can stall.

func TestANarrowLinkRecoversFromAnUpload(t *testing.T) {
	harness.AmongPuppets(t, 24, func(t *testing.T, p *harness.Puppets) {
		link := narrow(2e6)
		behind(p, link)
		time.Sleep(9 * time.Second)
		for range 3000 {
			p.Locked(func() { link.carry(1400) })
			time.Sleep(time.Millisecond)
		}
		time.Sleep(30 * time.Second)
		wantVotesAndRounds(p, 10*time.Second, 0.95)
	})
}

func TestANarrowLinkThatIsTooThinCarriesTwoThirdsOfWhatFits(t *testing.T) {
	harness.AmongPuppets(t, 24, func(t *testing.T, p *harness.Puppets) {
		behind(p, narrow(0.6e6))
		time.Sleep(25 * time.Second)
		wantVotesAndRounds(p, 25*time.Second, 0.4)
		harness.WantText(t, p.Status().Advice, "The uplink is full")
	})
}

func TestANarrowLinkWithAPolicerGetsAndGivesItsVotes(t *testing.T) {
	harness.AmongPuppets(t, 24, func(t *testing.T, p *harness.Puppets) {
		p.Locked(func() { p.Uplink = policer() })
		harness.SetReply(t, p.Node, replyOf(200), time.Hour)
		p.Ask(len(p.Hosts), 333)
		const polls = 120
		counted := make(chan int, 1)
		p.Background(func(ctx context.Context) {
			votes := 0
			for range polls {
				p.BetweenSteps()
				began := time.Now()
				result, _ := p.Poll(ctx, harness.AskTwenty) // a refused poll has no votes
				votes += harness.CountVotes(result)
				time.Sleep(250*time.Millisecond - time.Since(began))
			}
			counted <- votes
		})
		wantVotesAndRounds(p, 30*time.Second, 0.97)
		got := float64(<-counted) / (20 * polls)
		if t.Logf("it gets %.1f%%", 100*got); got < 0.97 {
			t.Errorf("that is under 97%%, on seed %d", *harness.PuppetSeed)
		}
	})
}

// narrow returns a link with a queue of a second, which saves up 8 KiB.
func narrow(bitsPerSecond float64) *modem {
	const savedBits = 8 * 8 << 10
	return &modem{bitsPerSecond: bitsPerSecond, queue: time.Second, saved: time.Duration(savedBits / bitsPerSecond * float64(time.Second))}
}

func wantVotesAndRounds(p *harness.Puppets, span time.Duration, least float64) {
	p.T.Helper()
	refusals := countRefusals(p, span)
	share := p.ShareIn(span)
	if p.T.Logf("it gives %.1f%%, and refuses %d rounds", 100*share, refusals.Load()); share < least || refusals.Load() > 0 {
		p.T.Errorf("want %.0f%% and none, on seed %d", 100*least, *harness.PuppetSeed)
	}
}
