package netfile

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestBadFilesChangeNothing(t *testing.T) {
	local := plain(1, 9000, 2, alice, bob, carol)
	next := plain(6, 8000, 2, alice, bob, carol)
	once := signedBy(t, next, alice)
	inForce := signedBy(t, plain(5, 9000, 2, alice, bob, carol), alice, bob)
	for name, c := range map[string]struct{ text, want string }{
		"not signed":      {next, "not signed"},
		"by strangers":    {signedBy(t, plain(6, 80, 1, mallory), mallory), "signed by 0"},
		"too few":         {signedBy(t, next, alice, mallory), "signed by 1 of the publishers in force, and needs 2"},
		"one key twice":   {once + once[strings.LastIndex(once, "— "):], "signed by 1"},
		"its own quorum":  {signedBy(t, plain(6, 80, 1, alice), alice), "needs 2"},
		"edited":          {strings.Replace(signedBy(t, next, alice, bob), "8000", "80", 1), "changed or cut"},
		"older":           {signedBy(t, plain(4, 80, 2, alice, bob), alice, bob), "serial 5 is in force"},
		"more signatures": {signedBy(t, inForce, carol), "serial 5 is in force"},
		"another network": {signedBy(t, strings.Replace(next, "test", "other", 1), alice, bob), `network "other"`},
		"oversized":       {signRaw(t, Heading+next+strings.Repeat("#\n", MaxSize), alice), "the limit is"},
		"another purpose": {signRaw(t, next, alice), "not signed"},
	} {
		t.Run(name, func(t *testing.T) {
			chain := chainOf(t, local, inForce)
			wantError(t, chain.Take([]byte(c.text)), c.want)
			if kept := chain.Signed(); len(kept) != 1 || string(kept[0]) != inForce {
				t.Errorf("it holds %q", kept)
			}
		})
	}
}

// history is a network that has changed its publishers twice.
func history(t *testing.T) (local string, later []string) {
	first, second, third := boardOf(0, alice), board{1, 2, []key{bob, carol}, key{}}, boardOf(2, carol)
	return plain(1, 100, 1, alice), []string{
		first.file(t, 2, 200), first.change(t, second, 3), second.file(t, 4, 400), second.change(t, third, 5), third.file(t, 6, 600), third.file(t, 7, 700),
	}
}

func TestANodeCatchesUpFromAnyFile(t *testing.T) {
	local, later := history(t)
	ahead := chainOf(t, local, later...)
	for missed := range len(later) + 1 {
		behind := chainOf(t, local, later[:len(later)-missed]...)
		if files := catchUp(behind, ahead); files > 3 {
			t.Errorf("%d files for two changes of publishers", files)
		}
		wantSerial(t, behind, 7)
	}
}

func TestLocalFileAgainstKeptOnes(t *testing.T) {
	first, later := history(t)
	third := boardOf(2, carol)
	kept := chainOf(t, first, later...).Signed()
	for name, c := range map[string]struct {
		local string
		// serial is that in force, and gives the one to which it brings a node that has only the first file.
		serial, gives int
	}{
		"the same":              {first, 7, 7},
		"older":                 {later[2], 7, 7},
		"the newest":            {later[5], 7, 7},
		"a change, not signed":  {third.proposal(5), 7, 7},
		"newer":                 {third.change(t, boardOf(3, bob), 9), 9, 9},
		"newer, and not signed": {third.text(9, 900), 9, 5},
		"other publishers":      {plain(2, 200, 1, mallory), 2, 1},
		"a fresh start":         {plain(9, 900, 1, mallory), 9, 1},
		"another network":       {strings.Replace(first, "test", "other", 1), 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			chain := NewChain(parsed(t, c.local), false, kept)
			wantSerial(t, chain, c.serial)
			chain = NewChain(parsed(t, c.local), false, chain.Signed())
			wantSerial(t, chain, c.serial)
			behind := chainOf(t, first)
			catchUp(behind, chain)
			wantSerial(t, behind, c.gives)
		})
	}
}

func TestALocalFileUndoesAThiefsHighestSerial(t *testing.T) {
	taken := chainOf(t, plain(1, 100, 1, alice), boardOf(0, alice).change(t, boardOf(wire.MaxRotation, mallory), MaxSerial))
	cured := NewChain(parsed(t, plain(2, 100, 1, bob)), false, taken.Signed())
	if err := cured.Take([]byte(signedBy(t, plain(3, 100, 1, bob), bob))); err != nil {
		t.Error(err)
	}
}

// outranking returns a file that would win a tie with another.
func outranking(t *testing.T, rival string, text string, signer key) []byte {
	for try := 0; ; try++ {
		signed := signedBy(t, fmt.Sprintf("%s# %d\n", text, try), signer)
		if parsed(t, signed).Edition.After(parsed(t, rival).Edition) {
			return []byte(signed)
		}
	}
}

func TestAReplacedKeyIsDead(t *testing.T) {
	local, change := plain(1, 100, 1, alice), boardOf(0, alice).change(t, boardOf(1, bob), 2)
	tie := outranking(t, change, boardOf(1, mallory).text(2, 1), alice)
	wantError(t, chainOf(t, local, change).Take([]byte(boardOf(1, alice).change(t, boardOf(2, mallory), 3))), "signed by 0")
	wantError(t, chainOf(t, local, change).Take(tie), "signed by 0")

	restarted := NewChain(parsed(t, local), false, chainOf(t, local, change).Signed())
	wantError(t, restarted.Take(tie), "signed by 0")

	seal := boardOf(1, bob).file(t, 3, 100)
	wantError(t, chainOf(t, local, change, seal).Take(tie), "signed by 0")
	wantError(t, chainOf(t, local, change, seal).Take(outranking(t, seal, boardOf(1, mallory).text(3, 1), alice)), "signed by 0")
}

func TestFilesOfOneSerialEndTheSameInAnyOrder(t *testing.T) {
	local := plain(1, 100, 1, alice, bob)
	var rivals []string
	for i, named := range [][]key{{alice, bob}, {alice, bob}, {bob, alice}, {bob, alice}} {
		text := plain(2, 200+i, 1, named...)
		rivals = append(rivals, signedBy(t, text, alice), signedBy(t, text, bob))
	}
	rapid.Check(t, func(rt *rapid.T) {
		some := rapid.SliceOfN(rapid.SampledFrom(rivals), 2, 5).Draw(rt, "files")
		winner, chain := parsed(t, some[0]), chainOf(t, local)
		for _, text := range some {
			if f := parsed(t, text); f.Edition.After(winner.Edition) {
				winner = f
			}
			_ = chain.Take([]byte(text)) // a loser is refused
		}
		restarted, behind := NewChain(parsed(t, local), false, chain.Signed()), chainOf(t, local)
		catchUp(behind, chain)
		differs := func(c *Chain) bool { return c.Newest().Edition != winner.Edition }
		if i := slices.IndexFunc([]*Chain{chain, restarted, behind}, differs); i >= 0 {
			rt.Fatalf("chain %d does not end with the floor %d", i, winner.MinPrefixes)
		}
	})
}

func TestAFileThatBothSidesSignHealsAFork(t *testing.T) {
	local, cure := plain(1, 100, 1, alice), boardOf(1, bob, carol).change(t, boardOf(2, bob), 4)
	for serial, named := range map[int]key{2: bob, 3: carol} {
		wantSerial(t, chainOf(t, local, boardOf(0, alice).change(t, boardOf(1, named), serial), cure), 4)
	}
}

func TestPublishingTheNewestAgainNeedsAndBringsItsSignatures(t *testing.T) {
	text := plain(2, 100, 2, alice, bob, carol)
	once, whole := signedBy(t, text, alice), signedBy(t, text, alice, bob)
	chain := chainOf(t, once)
	wantError(t, chain.Publish(parsed(t, once)), "needs 2")
	if err := chain.Publish(parsed(t, whole)); err != nil {
		t.Fatal(err)
	}
	for _, ahead := range []*Chain{chain, NewChain(parsed(t, once), false, chain.Signed())} {
		behind := chainOf(t, plain(1, 100, 2, alice, bob, carol))
		catchUp(behind, ahead)
		wantSerial(t, behind, 2)
	}
}

func TestTheChainIsBounded(t *testing.T) {
	list := boardOf(0, alice)
	chain := chainOf(t, list.text(1, 100))
	for ; list.rotation < wire.MaxRotation; list.rotation++ {
		for _, text := range []string{list.file(t, 1000, 100), list.change(t, boardOf(list.rotation+1, alice), 2)} {
			if err := chain.Take([]byte(text)); err != nil {
				t.Fatal(err)
			}
		}
	}
	for serial := 1000; serial < 1003; serial++ {
		if err := chain.Take([]byte(list.file(t, serial, 100))); err != nil || len(chain.files) > MaxChain {
			t.Fatalf("a full chain of %d files, given one that keeps the publishers: %v", len(chain.files), err)
		}
	}
	restarted(t, boardOf(0, alice).text(1, 100), chain)
}

// The dearest file to refuse is a genuine old one with all the signatures, and as long as may be.
func BenchmarkRefuse(b *testing.B) {
	var keys []key
	for i := range byte(MaxPublishers) {
		keys = append(keys, keyOf(i))
	}
	padding := strings.Repeat("#\n", MaxSize/4)
	old := signedBy(b, plain(1, 100, 2, keys...)+padding, keys...)
	chain := chainOf(b, plain(2, 100, 2, keys...))
	for name, text := range map[string]string{"replayed": old, "forged": strings.Replace(old, "serial = 1", "serial = 3", 1)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if chain.Take([]byte(text)) == nil {
					b.Fatal("it was taken")
				}
			}
		})
	}
}

// The digest leaves out the signatures, so anyone who passes a file on can change them.
func TestWhatAChainTakesItKeepsAcrossARestart(t *testing.T) {
	local, change := plain(1, 100, 1, alice), boardOf(0, alice).change(t, boardOf(1, carol, dave, bob), 2)
	other := signedBy(t, plain(9, 100, 1, bob), bob)
	falseLine := other[strings.LastIndex(other, "— "):]

	chain := chainOf(t, local)
	wantError(t, chain.Take([]byte(change+falseLine)), "does not fit the text")
	_ = chain.Take([]byte(change)) // what counts is the restart
	wantSerial(t, NewChain(parsed(t, local), false, chain.Signed()), 2)
}
