package netfile

import (
	"slices"
	"strings"
	"testing"
)

// made signs what Next, Step or changeTo makes of some values.
func made(t testing.TB, next func(map[string]any) ([]byte, error), values map[string]any, signers ...key) *File {
	t.Helper()
	text, err := next(values)
	if err != nil {
		t.Fatal(err)
	}
	return parsed(t, signedBy(t, string(text), signers...))
}

func changeTo(from *File, to Keys) func(map[string]any) ([]byte, error) {
	return func(values map[string]any) ([]byte, error) {
		return from.Change(from.Rotate(to, proposer.public), values)
	}
}

func floorOf(n int) map[string]any { return map[string]any{"min-prefixes": n} }

func wantFloor(t testing.TB, c *Chain, floor int) {
	t.Helper()
	if got := c.InForce().MinPrefixes; got != floor {
		t.Errorf("the floor is %d, not %d", got, floor)
	}
}

func TestOnlyKeysInForceCountBesideAChangeOfKeys(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	change := made(t, changeTo(first, Keys{[]string{alice.public, bob.public, dave.public}, []string{erin.public}, 1}), nil, alice, bob, proposer)
	for name, c := range map[string]struct {
		signers []key
		floor   int
	}{
		"keys that stay":           {[]key{alice, bob}, 50},
		"a replaced timer":         {[]key{trio.timer}, 100},
		"a replaced publisher":     {[]key{carol, mallory}, 100},
		"a draft that lacks a key": {[]key{alice}, 100},
	} {
		t.Run(name, func(t *testing.T) {
			side := made(t, first.Next, floorOf(50), c.signers...)
			for _, order := range [][]*File{{side, change}, {change, side}} {
				node := chainOf(t, first.Text)
				for _, f := range order {
					_ = node.Take(f.Signed)
				}
				wantFloor(t, node, c.floor)
				wantFloor(t, restarted(t, first.Text, node), c.floor)
				if !slices.Equal(node.InForce().Publishers, change.Publishers) {
					t.Error("the change of keys is undone")
				}
			}
		})
	}
}

func TestAFileThatWasEditedByHandSetsAllThatItSays(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	second := made(t, first.Next, nil, alice, bob)
	node := chainOf(t, first.Text, second.Text, made(t, second.Next, floorOf(9000), alice, bob).Text)
	body, _, _ := Split(second.Signed)
	edited := strings.Replace(strings.TrimPrefix(string(body), Heading), "serial = 2", "serial = 4", 1)
	if err := node.Take([]byte(signedBy(t, edited, alice, bob))); err != nil {
		t.Fatal(err)
	}
	wantFloor(t, node, 100)
}

func TestAThiefCannotGiveHisFloorAnOriginThatNoLaterFileReaches(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	forged := *first
	forged.origins[floorTopic] = origin{9, MaxSerial, 0}
	theft := parsed(t, signedBy(t, string(forged.keeping([]byte(trio.text(2, 8)), nil)), trio.timer))
	wantFloor(t, chainOf(t, first.Text, theft.Text, made(t, theft.Next, floorOf(100), alice, bob).Text), 100)
}

func TestPublishingAgainTellsWhatBecameOfAFile(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	mine, other := made(t, first.Next, floorOf(50), alice, bob), made(t, first.Step, floorOf(101), trio.timer)
	node := chainOf(t, first.Text, mine.Text, made(t, other.Step, floorOf(102), trio.timer).Text)
	if err := node.Publish(mine); err != nil {
		t.Error(err)
	}
	wantFloor(t, node, 50)
	wantSerial(t, node, 3)
	node = chainOf(t, first.Text, mine.Text, made(t, other.Next, floorOf(70), alice, bob).Text)
	wantError(t, node.Publish(mine), "its settings by min-prefixes=70")
}

func TestEverySettingThatCanBePublishedHasATopic(t *testing.T) {
	others := strings.Fields("network serial rotation publishers min-signatures timers proposal publishers-at min-prefixes-ipv4 min-prefixes-ipv6")
	for key := range new(Settings).values() {
		if has := topicsOf(map[string]any{key: nil}) != nil; has == slices.Contains(others, key) {
			t.Errorf("%s has a topic: %v", key, has)
		}
	}
}

func TestAChangeWhoseSerialHasBeenOvertakenIsDoubted(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	change := made(t, changeTo(first, Keys{first.Publishers, nil, 2}), nil, alice, bob, proposer)
	if err := chainOf(t, first.Text).DoubtList(change); err != nil {
		t.Error(err)
	}
	wantError(t, chainOf(t, first.Text, trio.file(t, 2, 100)).DoubtList(change), "not made from the file in force")
}

func TestOneChangeOfKeysLeavesSerialsWhicheverAThiefHasPicked(t *testing.T) {
	for _, serial := range []int{highestLeap - 1<<20, highestLeap - 1000, highestLeap - 1, highestLeap, MaxSerial} {
		theft := parsed(t, trio.file(t, serial, 100))
		change := made(t, changeTo(theft, Keys{theft.Publishers, nil, 2}), nil, alice, bob, proposer)
		if err := chainOf(t, theft.Text).DoubtList(change); err != nil || highestLeap-change.Serial < 1e6 {
			t.Errorf("after serial %d comes %d (%v)", serial, change.Serial, err)
		}
	}
}

func TestAFloorIsNeverMergedWithAnotherUnit(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	for key, value := range map[string]any{"asmap": "a.map", "family": "ipv4", "ipv4-prefix": 24, "ipv6-prefix": 48} {
		for serial := 2; serial <= 4; serial++ {
			floor, move := made(t, first.Next, map[string]any{"min-prefixes": 50, "serial": 3}, alice, bob), made(t, first.Next, map[string]any{key: value, "serial": serial}, alice, bob)
			node := chainOf(t, first.Text, floor.Text)
			_ = node.Take(move.Signed)
			winner, loser, got := floor, move, node.InForce()
			if move.Rank().After(floor.Rank()) {
				winner, loser = move, floor
			}
			if got.MinPrefixes != winner.MinPrefixes || got.Unit() != winner.Unit() || !got.mapsLike(winner) || got.Overrules(loser) == nil {
				t.Errorf("%s at serial %d gives\n%s", key, serial, got.Text)
			}
		}
	}
}

func TestNoPublicationRaisesTheRotationWithoutAProposal(t *testing.T) {
	edited := trio
	edited.rotation++
	wantError(t, chainOf(t, trio.text(1, 100)).Publish(parsed(t, edited.file(t, 9, 100))), "not a change of keys")
}

func TestASignedFileThatIsCutInItsFirstLineIsRefused(t *testing.T) {
	for n := 1; n <= len(Heading); n++ {
		_, err := Parse([]byte(Heading[:n]))
		wantError(t, err, "cut short")
	}
}

func TestTheCommandsCanReadAMergerOfAnyFiles(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	for _, unknown := range []string{"later-key = 1\n", "[later]\nkey = 1\n"} {
		odd := signRaw(t, Heading+string(first.keeping([]byte(trio.text(3, 100)+unknown), nil)), trio.timer)
		node := chainOf(t, first.Text, made(t, first.Next, floorOf(50), alice, bob).Text, odd)
		if f := parsed(t, node.InForce().Text); !f.IsMerger() || f.MinPrefixes != 50 || f.origins != node.InForce().origins {
			t.Errorf("they read\n%s", f.Text)
		}
	}
}

func TestAPersonsConfirmationOutlastsTheTimersRuns(t *testing.T) {
	const date Date = "2027-01-04T03:00:00Z"
	first := parsed(t, trio.file(t, 1, 100))
	node := chainOf(t, first.Text, made(t, first.Next, map[string]any{"confirmed": date}, alice, bob).Text, made(t, first.Step, map[string]any{"serial": 3}, trio.timer).Text)
	if got := node.InForce().Confirmed; got != date {
		t.Errorf("the floor is confirmed at %q", got)
	}
}

func TestAnAcceptedLossOutlastsAChangeOfKeysWithALowerSerial(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	cure := made(t, first.Next, map[string]any{"serial": 5, "shrunk-at": 5}, alice, bob)
	node := chainOf(t, first.Text, cure.Text, made(t, changeTo(first, first.Keys()), nil, alice, bob, proposer).Text)
	if next := made(t, parsed(t, node.InForce().Text).Step, nil, trio.timer); next.ShrunkAt != 5 || next.Serial != 6 {
		t.Errorf("the next file is\n%s", next.Text)
	}
}

func TestNoValueInAMergerPreventsAChangeOfKeys(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	for _, name := range []string{`PRIVATE\u002BKEY+`, `a\u0050RIVATE+KEY+b`, `\n\u2014 publisher ` + strings.Repeat("A", 91) + `=\n`, `\u0000'`} {
		named := unsealed(t, string(first.keeping([]byte(trio.text(2, 100)+`asmap = "`+name+"\"\n"), []topic{floorTopic, mapTopic})), alice, bob)
		node := chainOf(t, first.Text, named, made(t, first.Step, map[string]any{"serial": 3}, trio.timer).Text)
		if node.InForce().ASMap == "" {
			t.Fatal("the files are not merged")
		}
		text, err := Edit(first.Signed, parsed(t, node.InForce().Text).Rotate(Keys{first.Publishers, nil, 2}, proposer.public))
		if err != nil {
			t.Fatal(err)
		}
		if err := node.Publish(parsed(t, signedBy(t, string(text), alice, bob, proposer))); err != nil || node.InForce().ASMap != "" {
			t.Errorf("%s: %v, with\n%s", name, err, node.InForce().Text)
		}
	}
}

func TestANodeThatStartsFromTheTextOfAMergerFetchesItsFiles(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	cure := made(t, first.Next, map[string]any{"serial": 3, "min-prefixes": 50}, alice, bob)
	node := chainOf(t, first.Text, cure.Text, made(t, changeTo(first, first.Keys()), nil, alice, bob, proposer).Text)
	fresh := chainOf(t, node.InForce().Text)
	if catchUp(fresh, node); fresh.Take(node.Merged(1)) != nil || fresh.Version() != node.Version() {
		t.Errorf("it has %v for %v", fresh.Version(), node.Version())
	}
	wantFloor(t, restarted(t, node.InForce().Text, node), 50)
}

func TestADraftThatIsNotSignedNeverPassesForAMerger(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	draft := made(t, first.Step, map[string]any{"serial": 3})
	for _, f := range []*File{draft, parsed(t, chainOf(t, draft.Text, made(t, first.Next, floorOf(50), alice, bob).Text).InForce().Text)} {
		if f.IsMerger() || !f.sameKeys(first) {
			t.Errorf("it does, or has lost its keys:\n%s", f.Text)
		}
	}
}

func TestACompleteChangeOutlastsTheTimersRuns(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	draft := made(t, changeTo(first, Keys{first.Publishers, first.Timers, 1}), nil, alice, bob)
	change := parsed(t, signedBy(t, draft.Text, proposer))
	node := chainOf(t, first.Text, made(t, first.Step, floorOf(101), trio.timer).Text)
	if err := node.DoubtList(change); err != nil || node.Outcome(change).MinPrefixes != 101 {
		t.Errorf("it is judged by the floor %d, with the doubt %v", node.Outcome(change).MinPrefixes, err)
	}
	wantError(t, node.DoubtList(draft), "rotate` again")
	wantError(t, chainOf(t, first.Text, trio.file(t, 2, 50)).DoubtList(change), "force it")
}

// race gives a node two files that were made at once, with each order of rank and of arrival, and returns what
// is then in force: at once, after a restart, and after the next file.
func race(t *testing.T, first string, a, b func(serial int64) *File) (outcomes []*File) {
	for _, serial := range []int64{10, 12} {
		one, other := a(11), b(serial)
		for _, order := range [][]*File{{one, other}, {other, one}} {
			node := chainOf(t, first)
			node.Clock = date.Time
			if err := node.Take(order[0].Signed); err != nil {
				t.Fatal(err)
			}
			_ = node.Take(order[1].Signed)
			outcomes = append(outcomes, node.InForce(), restarted(t, first, node).InForce())
			if err := node.Publish(made(t, parsed(t, node.InForce().Text).Next, nil, alice, bob)); err != nil || node.Merged(1) != nil {
				t.Errorf("the next file does not stand alone (%v)", err)
			}
			outcomes = append(outcomes, node.InForce())
		}
	}
	return outcomes
}

// withSerial is made, for race.
func withSerial(t *testing.T, next func(map[string]any) ([]byte, error), values map[string]any, signers ...key) func(int64) *File {
	return func(serial int64) *File {
		values["serial"] = serial
		return made(t, next, values, signers...)
	}
}

func TestChoosingNoMapTakesBackNoFloor(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	choice := withSerial(t, first.Next, map[string]any{"asmap-sha256": NoMap}, alice, bob)
	for _, got := range race(t, first.Text, withSerial(t, first.Next, floorOf(50), alice, bob), choice) {
		if got.MinPrefixes != 50 || got.ASMapSHA256 != NoMap {
			t.Errorf("nodes go by\n%s", got.Text)
		}
	}
}

func TestTheTextOfAMergerIsRefusedAtEveryCut(t *testing.T) {
	first := parsed(t, trio.file(t, 1, 100))
	text := chainOf(t, first.Text, made(t, first.Next, map[string]any{"family": "ipv4"}, alice, bob).Text,
		made(t, first.Next, map[string]any{"serial": 3, "votes": true}, alice, bob).Text).InForce().Text
	for end := strings.Index(text, "\n"); end <= len(text); end++ {
		f, err := Parse([]byte(text[:end]))
		if err == nil {
			err = f.CheckInstall(nil)
		}
		if (err == nil) != (end >= len(text)-1) {
			t.Errorf("cut at %d of %d bytes: %v", end, len(text), err)
		}
	}
}
