package netfile

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

func TestAChainTakesIntoItsPastOnlyChangesThatLeadToItsKeys(t *testing.T) {
	second, third := board{2, 2, []key{alice, bob, dave}, trio.timer}, board{3, 2, []key{bob, dave, erin}, trio.timer}
	local, toSecond, toThird := third.file(t, 9, 100), trio.change(t, second, 2), second.change(t, third, 3)
	c := chainOf(t, local)
	for _, right := range []string{toThird, toSecond} {
		rival := boardOf(c.Lacks(), mallory)
		for _, wrong := range []string{"", local, second.draft(t, third, 3), trio.draft(t, second, 2), second.change(t, rival, 2), rival.change(t, rival, 2), signedBy(t, third.proposal(3), bob, proposer)} {
			if c.TakePast([]byte(wrong)) == nil {
				t.Fatalf("it takes\n%s", wrong)
			}
		}
		if err := c.TakePast([]byte(right)); err != nil {
			t.Fatal(err)
		}
	}
	late := chainOf(t, trio.text(1, 100))
	if catchUp(late, restarted(t, local, c)); late.Newest().Text != local || c.InForce().Text != local {
		t.Errorf("a late node ends with\n%s", late.Newest().Text)
	}
}

func TestAChainLearnsAChangeThatNoKeyOfTheNextListHasSigned(t *testing.T) {
	for seed := range uint64(10) {
		random, first := rand.New(rand.NewPCG(seed, 0)), parsed(t, boardOf(1, alice).file(t, 1, 100))
		f, owner, changes := first, alice, []*File(nil)
		for i := range byte(4) {
			heir, proposal := keyOf(20+i), keyOf(30+i)
			f = made(t, func(map[string]any) ([]byte, error) {
				change := f.Rotate(Keys{Publishers: []string{heir.public}, MinSignatures: 1}, proposal.public)
				if random.IntN(2) == 0 {
					return f.ChangeFrom(first, change, nil)
				}
				return f.Change(change, nil)
			}, nil, owner, heir, proposal)
			owner, changes = heir, append(changes, f)
			for range random.IntN(3) {
				f = made(t, f.Next, nil, owner)
			}
		}
		c, late := chainOf(t, f.Text), chainOf(t, first.Text)
		for _, change := range slices.Backward(changes) {
			_ = c.TakePast(change.Signed) // it may be the local file
		}
		if catchUp(late, restarted(t, f.Text, c)); late.Rank() != f.Rank() {
			t.Errorf("seed %d: a late node gets to %v of %v", seed, late.Rank(), f.Rank())
		}
	}
}

// A file that was written by hand lies before each change, so none names the proposal of the last.
func TestAChainLearnsAChangeThatNoLaterFileNames(t *testing.T) {
	first, second, third := boardOf(1, alice), boardOf(2, bob), boardOf(3, carol)
	toSecond, toThird := first.replacedBy(t, second, 2), second.replacedBy(t, third, 4)
	c, late := chainOf(t, third.file(t, 5, 100)), chainOf(t, first.text(1, 100))
	for _, change := range []string{toThird, toSecond} {
		if forged := boardOf(c.Lacks(), mallory); c.TakePast([]byte(forged.replacedBy(t, forged, 2))) == nil {
			t.Fatal("it takes a stranger's change")
		}
		if err := c.TakePast([]byte(change)); err != nil {
			t.Fatal(err)
		}
	}
	catchUp(late, c)
	wantSerial(t, late, 5)
}

func TestOneStolenKeyCannotForgeAPastChange(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	second := made(t, changeTo(first, first.Keys()), nil, alice, bob, proposer)
	c := chainOf(t, made(t, changeTo(second, first.Keys()), nil, alice, bob, proposer).Text)
	forged := strings.Replace(boardOf(2, alice).proposal(2), proposer.public, mallory.public, 1)
	if c.TakePast([]byte(signedBy(t, forged, alice, mallory))) == nil || c.TakePast(second.Signed) != nil {
		t.Error("the forgery has the place of the true change")
	}
}

// A thief of most keys heeds no record of what they have signed.
func TestNodesAgreeInWhicheverOrderAThiefsChangeAndThePublishersCome(t *testing.T) {
	local := trio.text(1, 100)
	east, west := chainOf(t, local, trio.change(t, boardOf(2, dave), 2)), chainOf(t, local, trio.change(t, boardOf(2, mallory), 2))
	catchUp(east, west)
	catchUp(west, east)
	knownbug.Shows(t, "k29-late-node-captured", east.Rank() != west.Rank(), "they hold %v and %v", east.Rank(), west.Rank())
}

func TestAChainKeepsEveryChangeWhicheverLocalFilesItIsGiven(t *testing.T) {
	files := []*File{parsed(t, trio.file(t, 1, 100))}
	for i := range byte(4) {
		last := files[len(files)-1]
		change := made(t, changeTo(last, Keys{[]string{alice.public, bob.public, keyOf(20 + i).public}, nil, 2}), nil, alice, bob, proposer)
		files = append(files, change, made(t, change.Next, nil, alice, bob))
	}
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		var c *Chain
		var kept [][]byte
		highest := 0
		for range 4 {
			local := random.IntN(len(files))
			c, highest = NewChain(files[local], false, kept), max(highest, local)
			for c.Lacks() > 1 {
				if err := c.TakePast(files[2*c.Lacks()-3].Signed); err != nil {
					t.Fatal(err)
				}
			}
			late := chainOf(t, files[0].Text)
			if catchUp(late, c); late.Rank() != files[highest].Rank() || c.Rank() != late.Rank() {
				t.Fatalf("seed %d: the node has had %v, has %v, and brings a late one to %v", seed, files[highest].Rank(), c.Rank(), late.Rank())
			}
			kept = c.Signed()
		}
	}
}

func TestTryingAChangeOfKeysUnsignedErasesNoEarlierOne(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	change := made(t, changeTo(first, first.Keys()), nil, alice, bob, proposer)
	draft := made(t, changeTo(change, Keys{[]string{alice.public, bob.public, dave.public}, nil, 2}), nil)
	tried := NewChain(draft, false, chainOf(t, first.Text, change.Text).Signed())
	wantSerial(t, NewChain(first, false, tried.Signed()), 2)
}

func TestTryingAnOvertakenDraftUnsignedErasesNothing(t *testing.T) {
	lists := []Keys{{[]string{alice.public, bob.public, carol.public}, nil, 2}, {[]string{alice.public, bob.public, dave.public}, nil, 2}, {[]string{erin.public}, nil, 1}}
	for seed := range uint64(30) {
		random, first := rand.New(rand.NewPCG(seed, 0)), parsed(t, trio.file(t, 1, 100))
		c := NewChain(first, false, nil)
		var drafts []*File
		for range 1 + random.IntN(3) {
			drafts = append(drafts, made(t, changeTo(c.Newest(), oneOf(random, lists)), nil))
			if err := c.Take(made(t, changeTo(c.Newest(), oneOf(random, lists[:2])), nil, alice, bob, proposer).Signed); err != nil {
				t.Fatal(err)
			}
		}
		kept := c.Signed()
		for range 3 {
			kept = NewChain(oneOf(random, drafts), false, kept).Signed()
		}
		if back := NewChain(first, false, kept); back.Rank() != c.Rank() {
			t.Errorf("seed %d: the node is back at %v, and had %v", seed, back.Rank(), c.Rank())
		}
	}
}
