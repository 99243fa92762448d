package finality

import (
	"context"
	"testing"
	"time"

	"github.com/tessellate/peersample/examples/chain/block"
)

func TestTheTimeForANeededBlockFollowsTheLink(t *testing.T) {
	var f Fetches
	now, want := time.Now(), Want{needed: true}
	// spent is how long it takes to get a block that needs so long on the link.
	spent := func(needs time.Duration) (total time.Duration) {
		for range 10 {
			limit, end := f.Begin(now, want)
			if _, twice := f.Begin(now.Add(usualTime), want); twice != nil {
				t.Error("a block is on its way twice")
			}
			if needs <= limit {
				end(needs, nil)
				return total + needs
			}
			end(limit, context.DeadlineExceeded)
			total += limit
		}
		t.Fatalf("a block that takes %v never comes", needs)
		return 0
	}
	for _, needs := range []time.Duration{4 * time.Second, 16 * time.Second, 40 * time.Second} {
		if first, second := spent(needs), spent(needs); first > 3*needs || second != needs {
			t.Errorf("blocks that take %v have come after %v and %v", needs, first, second)
		}
	}
	if limit, _ := f.Begin(now, Want{Ref: block.Ref{ID: rivals[0]}}); limit != usualTime {
		t.Errorf("a block that one liar names may take %v", limit)
	}
	for range 4 {
		spent(time.Second / 10)
	}
	if limit, _ := f.Begin(now, want); limit != usualTime {
		t.Errorf("on a quick link a liar can hold a block up for %v", limit)
	}
}

func TestOtherPeersGetQuickTriesWhileABlockIsHeldUp(t *testing.T) {
	f, now, want := Fetches{slowness: 4}, time.Now(), Want{needed: true}
	f.Begin(now, want)
	var spent time.Duration
	for waited := tick; waited < MaxFetchTime; waited += tick {
		if limit, end := f.Begin(now.Add(waited), want); end != nil {
			spent += limit
			end(limit, context.DeadlineExceeded)
		}
	}
	if spent < 7*usualTime || spent > MaxFetchTime/2 {
		t.Errorf("they have shared the link for %v", spent)
	}
}

func TestRivalCandidatesLeaveASlowLinkToTheBlockThatCanCome(t *testing.T) {
	f, now := Fetches{slowness: 2, candidateWasSlow: true}, time.Now()
	rival := func(n time.Duration) Want { return Want{Ref: block.Ref{ID: block.ID{byte(n)}}} }
	f.Begin(now, rival(0))
	var spent time.Duration
	for waited := tick; waited < MaxFetchTime; waited += tick {
		if limit, end := f.Begin(now.Add(waited), rival(waited/tick)); end != nil {
			spent += limit
			end(limit, context.DeadlineExceeded)
		}
	}
	if spent == 0 || spent > MaxFetchTime/4 {
		t.Errorf("they have shared the link for %v", spent)
	}
	for range 3 {
		_, end := f.Begin(now.Add(time.Minute), rival(1))
		if end == nil {
			t.Fatal("they are still paced after one has come quickly")
		}
		end(tick, nil)
	}
}

func TestCandidatesArePacedOnlyWhileTheLinkIsSlow(t *testing.T) {
	var f Fetches
	now := time.Now()
	fetch := func(w Want, err error) {
		now = now.Add(time.Minute)
		took, end := f.Begin(now, w)
		if err == nil {
			took = tick
		}
		end(took, err)
	}
	// paced reports whether a candidate that never comes holds up the others.
	paced := func() (held bool) {
		fetch(Want{}, context.DeadlineExceeded)
		for n := range byte(3) {
			limit, end := f.Begin(now, Want{Ref: block.Ref{ID: block.ID{n}}})
			if held = end == nil; !held {
				defer end(limit, context.DeadlineExceeded)
			}
		}
		return held
	}
	for range 2 {
		for range 4 {
			fetch(Want{needed: true}, context.DeadlineExceeded)
		}
		if !paced() {
			t.Error("they are not paced in an outage")
		}
		if fetch(Want{}, nil); paced() {
			t.Error("they are still paced after it")
		}
	}
}
