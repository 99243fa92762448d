package netfile

import (
	"slices"
	"strings"
	"testing"
)

// drafted returns what the commands pass from hand to hand, once it has all its publishers' signatures.
func drafted(t *testing.T, text string) string {
	return signedBy(t, string(parsed(t, text).AsDraft(proposer.public)), alice, bob)
}

// replacedBy returns a complete change as the commands make it, which over half of each rival list has signed too.
func (b board) replacedBy(t *testing.T, to board, serial int, rivals ...board) string {
	signers := slices.Concat(b.majority(), to.majority(), []key{proposer})
	var lists []List
	for _, rival := range rivals {
		signers, lists = append(signers, rival.majority()...), append(lists, parsed(t, rival.text(1, 100)).List())
	}
	return signedBy(t, string(parsed(t, b.text(1, 100)).Replacing([]byte(to.proposal(serial)), lists...)), signers...)
}

func TestNoNodeTakesADraftThatWasGivenUp(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	step := made(t, first.Step, map[string]any{"serial": 5}, trio.timer)
	change := made(t, changeTo(step, first.Keys()), nil, alice, bob, proposer)
	for _, text := range []string{made(t, first.Next, floorOf(160)).Text, trio.text(2, 160), "# kept 00000000 floor:1.1.00000000\r\n" + trio.text(2, 160)} {
		draft := drafted(t, text)
		wantError(t, parsed(t, draft).CheckInstall(nil), "it is a draft")
		for _, taken := range [][]string{nil, {step.Text}, {step.Text, change.Text}} {
			node := chainOf(t, first.Text, taken...)
			if node.Take([]byte(draft)) == nil || node.Publish(parsed(t, draft)) == nil {
				t.Errorf("after %d files it takes\n%s", len(taken), draft)
			}
			wantFloor(t, restarted(t, first.Text, node), 100)
			if err := node.Take([]byte(signedBy(t, draft, proposer))); err != nil {
				t.Error(err)
			}
			wantFloor(t, restarted(t, first.Text, node), 160)
		}
	}
}

// Release 0.8 takes a draft, or a copy from which a liar has cut the last signature.
func TestADraftThatAnEarlierReleaseKeptGoesNoFurther(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	draft := drafted(t, made(t, first.Next, floorOf(160)).Text)
	upgraded, peer := NewChain(first, false, [][]byte{first.Signed, []byte(draft)}), chainOf(t, first.Text)
	whole := upgraded.Clone()
	if err := whole.TakeCopy([]byte(signedBy(t, draft, proposer))); err != nil || whole.Short() {
		t.Errorf("it does not take a whole copy: %v", err)
	}
	catchUp(peer, upgraded)
	if err := peer.Publish(made(t, first.Step, map[string]any{"serial": 3}, trio.timer)); err != nil {
		t.Fatal(err)
	}
	catchUp(upgraded, peer)
	wantFloor(t, peer, 100)
	wantFloor(t, upgraded, 100)
}

func TestInstallingAnOutrankedDraftOfAnEarlierReleaseDoesNotPublishIt(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	step, draft := made(t, first.Step, map[string]any{"serial": 5}, trio.timer), made(t, first.Next, floorOf(160), alice, bob)
	node := chainOf(t, first.Text, step.Text, made(t, changeTo(step, first.Keys()), nil, alice, bob, proposer).Text)
	wantError(t, node.Publish(draft), "an old draft")
	for _, local := range []*File{draft, draft, first, draft, node.Newest()} {
		node = restarted(t, local.Text, node)
		wantFloor(t, node, 100)
	}
}

func TestTheFileAfterACompletedDraftIsNoDraft(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	second := parsed(t, signedBy(t, drafted(t, made(t, first.Next, floorOf(50)).Text), proposer))
	wantFloor(t, chainOf(t, first.Text, second.Text, made(t, second.Step, floorOf(51), trio.timer).Text), 51)
	body, _, _ := Split(second.Signed)
	edited := strings.Replace(strings.TrimPrefix(string(body), Heading), "serial = 2", "serial = 3", 1)
	wantSerial(t, chainOf(t, first.Text, signedBy(t, edited, alice, bob)), 3)
}

func TestAChangeOfKeysThatCanBeCompletedLeavesACureByKeysThatStay(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	cure, five := made(t, first.Next, floorOf(50), alice, bob), append(first.Keys().Publishers, dave.public, erin.public)
	for needed := 1; needed <= len(five); needed++ {
		draft := made(t, changeTo(first, Keys{five, first.Timers, needed}), nil, alice, bob, carol, dave, erin)
		err := chainOf(t, first.Text).CheckFollows(draft)
		if needed > first.Needed() {
			wantError(t, err, "raises min-signatures")
		} else if err != nil {
			t.Error(err)
		} else {
			wantFloor(t, chainOf(t, first.Text, cure.Text, signedBy(t, draft.Text, proposer)), 50)
		}
	}
}

func TestAChangeThatReplacesItsRivalReachesEveryNode(t *testing.T) {
	second, east, west := board{2, 2, trio.publishers, key{}}, boardOf(3, dave), boardOf(4, erin)
	local, toSecond := trio.text(1, 100), trio.replacedBy(t, second, 2)
	rival, change := second.replacedBy(t, east, 9), second.replacedBy(t, west, 3, east)
	for _, taken := range [][]string{nil, {toSecond}, {toSecond, rival}, {toSecond, rival, east.file(t, 10, 100)}} {
		node, other := chainOf(t, local, taken...), chainOf(t, local, toSecond, change)
		catchUp(other, node)
		catchUp(node, other)
		for _, c := range []*Chain{node, other} {
			if got := restarted(t, local, c).Newest().Text; got != change {
				t.Errorf("after %d files a node ends with\n%s", len(taken), got)
			}
		}
	}

	// A node that starts from a recent file asks for no change to the rotation that was skipped.
	fresh, late := chainOf(t, change), chainOf(t, local)
	if err := fresh.TakePast([]byte(toSecond)); err != nil || catchUp(late, fresh) != 2 {
		t.Errorf("a late node gets to %v (%v)", late.Rank(), err)
	}

	body, _, _ := Split([]byte(change))
	short := signedBy(t, strings.TrimPrefix(string(body), Heading), alice, bob, erin, proposer)
	wantError(t, chainOf(t, local, toSecond).Take([]byte(short)), "signed by 0 of the publishers of rotation 3")
}

func FuzzParseList(f *testing.F) {
	f.Add("2," + alice.public + "," + bob.public)
	f.Add("255")
	f.Fuzz(func(t *testing.T, text string) {
		if list, err := ParseList(text); err == nil {
			if again, err := ParseList(list.String()); err != nil || again.String() != list.String() {
				t.Errorf("%q is read back as %q (%v)", list, again, err)
			}
		}
	})
}

// The publishers have made their first file twice, and one volunteer has the one that they gave up.
func TestAFirstFileCountsOnlyWhereItIsInstalled(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	discarded := string(outranking(t, first.Text, trio.text(1, 6000), alice))
	node, misled := chainOf(t, first.Text), chainOf(t, signedBy(t, discarded, bob))
	catchUp(node, misled)
	wantFloor(t, node, 100)
	if err := node.Publish(made(t, first.Step, floorOf(101), trio.timer)); err != nil {
		t.Fatal(err)
	}
	catchUp(misled, node)
	wantFloor(t, misled, 101)
}
