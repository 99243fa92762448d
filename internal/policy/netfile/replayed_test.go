package netfile

import (
	"reflect"
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/knownbug"
)

// A thief of bob's key changes a setting, and the next file replaces that key and takes the setting back.
func TestAThiefsSettingsAreNotPassedOnAfterItsKeyWasReplaced(t *testing.T) {
	first, second := plain(1, 100, 1, alice, bob), plain(2, 100, 1, alice, bob)
	for name, stolen := range map[string]string{
		"a lower floor":    plain(2, 8, 1, alice, bob),
		"a higher floor":   plain(2, 9000, 1, alice, bob),
		"a loss":           "shrunk-at = 2\n" + second,
		"seeds":            strings.Replace(second, "seeds = [", `seeds = ["thief.example:7946", `, 1),
		"a family's floor": "min-prefixes-ipv4 = 8\n" + second,
	} {
		t.Run(name, func(t *testing.T) {
			ran := chainOf(t, first, signedBy(t, stolen, bob))
			// A state directory may hold both files.
			kept := ran.Signed()
			if err := ran.Take([]byte(signedBy(t, meant(3, 100, 1, alice, carol), alice))); err != nil {
				t.Fatal(err)
			}
			for _, ahead := range []*Chain{ran, NewChain(parsed(t, first), false, append(kept, ran.Newest().Signed))} {
				late := chainOf(t, first)
				if err := late.Take(ahead.Next(late.Edition())); err != nil {
					t.Fatal(err)
				}
				if got := late.Newest().Settings; !reflect.DeepEqual(got, ran.Newest().Settings) {
					t.Errorf("a late node is first given %+v", got)
				}
			}
		})
	}
}

func TestAThiefsFileThatAddsAKeyIsPassedOn(t *testing.T) {
	first := plain(1, 100, 1, alice, bob)
	ran := chainOf(t, first, signedBy(t, "shrunk-at = 2\n"+plain(2, 100, 1, alice, bob, carol), bob), signedBy(t, meant(3, 100, 1, alice), alice))
	late := chainOf(t, first)
	if err := late.Take(ran.Next(late.Edition())); err != nil {
		t.Fatal(err)
	}
	got := late.Newest().Settings
	knownbug.Shows(t, "thiefs-file-passed-on", !reflect.DeepEqual(got, ran.Newest().Settings), "a late node is first given %+v", got)
}

// The first file is not signed, so the thief's is the only one that the node has kept.
func TestANodeThatInstallsTheRecoveryPassesOnNoThiefsWord(t *testing.T) {
	first := plain(1, 100, 1, alice, bob)
	for _, stolen := range []string{
		"shrunk-at = 2\n" + plain(2, 100, 1, alice, bob),
		"shrunk-at = 4\n" + plain(4, 8, 1, alice, bob),
		"shrunk-at = 3\n" + plain(4, 100, 1, alice, bob, carol),
	} {
		ran := chainOf(t, first, signedBy(t, stolen, bob))
		recovery := parsed(t, signedBy(t, meant(5, 100, 1, alice, carol), alice))
		late := chainOf(t, first)
		if err := late.Take(NewChain(recovery, false, ran.Signed()).Next(late.Edition())); err != nil {
			t.Fatal(err)
		}
		if got := late.Newest(); got.Edition != recovery.Edition {
			t.Errorf("a late node is first given %+v", got.Settings)
		}
	}
}

// Only the second file's key has signed the third, so a late node needs both.
func TestADeclaredChangeOfPublishersIsPassedOnThoughItsWordIsTakenBack(t *testing.T) {
	first := plain(1, 100, 1, alice)
	ran := chainOf(t, first, signedBy(t, "shrunk-at = 2\n"+meant(2, 100, 1, carol), alice))
	third := parsed(t, signedBy(t, "publishers-at = 2\n"+plain(3, 100, 1, carol), carol))
	installed, late := NewChain(third, false, ran.Signed()), chainOf(t, first)
	for late.Edition() != third.Edition {
		if err := late.Take(installed.Next(late.Edition())); err != nil {
			t.Fatal(err)
		}
	}
}
