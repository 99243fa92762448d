package node

import "testing"

// Just after a cut, the view still holds peers from the other side.
func TestCutOffAdviceAgreesWithTheRefusal(t *testing.T) {
	status := Status{Refusal: &Refusal{Reason: ErrCutOff, Have: 7, Need: 16}, VerifiedPrefixes: 25, LivePrefixes: 25, UsualPrefixes: 25}
	wantText(t, (&Node{}).advise(&status), "About 7 of the usual 25 prefixes answer")
	wantText(t, (&Node{minPrefixes: 16}).advise(&status), "About 7 prefixes answer and min-prefixes asks for 16")
	status.Refusal.Need = 0
	wantText(t, (&Node{}).advise(&status), "many of them say that they are cut off")
}

func TestAdvicePromisesAnEndToTheWaitOnlyOnceASeedIsMatched(t *testing.T) {
	status := Status{Refusal: &Refusal{Reason: ErrCatchingUp}, VerifiedPrefixes: 25, Seeds: []SeedStatus{{State: SeedUnreliable}}}
	wantText(t, (&Node{}).advise(&status), "no other seed has been confirmed")
	status.Seeds = append(status.Seeds, SeedStatus{State: SeedDone})
	wantText(t, (&Node{}).advise(&status), "Wait up to a minute")
}

// With only callers for peers, the wait for a name has no end.
func TestAdviceNamesAnUnresolvedSeed(t *testing.T) {
	status := Status{Refusal: &Refusal{Reason: ErrCatchingUp}, VerifiedPrefixes: 25, Seeds: []SeedStatus{{State: SeedUnresolved}}}
	wantText(t, (&Node{}).advise(&status), "does not resolve and no seed answers")
	status.Seeds = append(status.Seeds, SeedStatus{State: SeedDone})
	wantText(t, (&Node{}).advise(&status), "Wait up to a minute: a seed whose name")
	wantText(t, (&Node{minPrefixes: 16}).advise(&status), "under 30 seconds")
}
