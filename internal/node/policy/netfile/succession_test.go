package netfile

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// routes gives a file to a chain in each way that a node can get one, and returns the chains that result.
func routes(t *testing.T, local string, taken []string, text string) map[string]*Chain {
	t.Helper()
	fromPeer, published := chainOf(t, local, taken...), chainOf(t, local, taken...)
	kept := append(fromPeer.Signed(), []byte(text))
	_, _ = fromPeer.Take([]byte(text)), published.Publish(parsed(t, text)) // the caller looks at what is in force
	return map[string]*Chain{"a peer": fromPeer, "a publisher": published, "the disk": NewChain(parsed(t, local), false, kept)}
}

func wantTaken(t *testing.T, want bool, local string, taken []string, text string) {
	t.Helper()
	for route, chain := range routes(t, local, taken, text) {
		if f := parsed(t, text); (chain.Newest().Edition == f.Edition) != want {
			t.Errorf("serial %d from %s: taken is %v", f.Serial, route, !want)
		}
	}
}

// wantArrival is wantTaken for the routes by which a new file comes. The disk then holds only what was taken.
func wantArrival(t *testing.T, want bool, local string, taken []string, text string) {
	t.Helper()
	chains, f := routes(t, local, taken, text), parsed(t, text)
	chains["the disk"] = NewChain(parsed(t, local), false, chains["a peer"].Signed())
	for route, chain := range chains {
		if (chain.Newest().Edition == f.Edition) != want {
			t.Errorf("serial %d from %s: taken is %v", f.Serial, route, !want)
		}
	}
}

func TestAChangeNeedsMostOfBothListsAndItsProposal(t *testing.T) {
	local, to := boardOf(1, alice, bob, carol).text(1, 100), boardOf(2, alice, dave, erin)
	all := []key{alice, bob, dave, proposer}
	wantTaken(t, true, local, nil, signedBy(t, to.proposal(2), all...))
	for i := range all {
		wantArrival(t, false, local, nil, signedBy(t, to.proposal(2), slices.Delete(slices.Clone(all), i, i+1)...))
	}
	wantArrival(t, false, local, nil, signedBy(t, to.text(2, 100), all...))
	to.rotation = 1
	wantArrival(t, false, local, nil, signedBy(t, to.proposal(2), all...))
}

func TestOnlyMostKeysAndForceCanSkipRotations(t *testing.T) {
	few := board{1, 1, trio.publishers, trio.timer}
	local, last := few.text(1, 100), few
	last.rotation = wire.MaxRotation
	for _, text := range []string{last.text(2, 100), last.proposal(2)} {
		wantArrival(t, false, local, nil, signedBy(t, text, alice, trio.timer, proposer))
		wantError(t, chainOf(t, local).DoubtList(parsed(t, signedBy(t, text, alice, bob, proposer))), "not the change that follows")
	}
}

func TestNoNodeTakesAnAbandonedDraft(t *testing.T) {
	local, draft := trio.text(1, 100), trio.draft(t, boardOf(2, dave), 2)
	wantArrival(t, false, local, nil, draft)
	wantError(t, parsed(t, draft).CheckInstall(nil), "it is a draft")
}

func TestAChangeOutranksEverySerial(t *testing.T) {
	local, stolen, change := trio.text(1, 100), trio.file(t, MaxSerial, 8), trio.change(t, boardOf(2, alice, bob), 1)
	wantTaken(t, true, local, []string{stolen}, change)
	wantTaken(t, false, local, []string{change}, stolen)
	wantTaken(t, false, change, nil, stolen)
	if kept := chainOf(t, local, stolen, change).Signed(); len(kept) != 1 {
		t.Errorf("it passes on %q", kept)
	}
}

func TestATimerSignsSettingsAndNeverKeys(t *testing.T) {
	local := trio.text(1, 100)
	wantTaken(t, true, local, nil, signedBy(t, trio.text(2, 200), trio.timer))
	for _, edit := range []func(*board){
		func(b *board) { b.publishers = []key{alice, mallory} },
		func(b *board) { b.publishers, b.needed = []key{mallory}, 1 },
		func(b *board) { b.needed = 1 },
		func(b *board) { b.timer = mallory },
	} {
		other := trio
		edit(&other)
		wantTaken(t, false, local, nil, signedBy(t, other.text(2, 100), trio.timer, mallory))
		other.rotation++
		wantTaken(t, false, local, nil, signedBy(t, other.proposal(2), trio.timer, mallory, proposer))
	}
}

func TestKeysThatCouldNotWorkAreRefused(t *testing.T) {
	for want, b := range map[string]board{
		"must not be a publisher's": {1, 1, []key{alice}, alice},
		"need a rotation":           {0, 1, []key{alice}, bob},
		"must be from 1 to 254":     boardOf(255, alice),
		"timers: entry 1":           {1, 1, []key{alice}, key{public: "x"}},
	} {
		_, err := Parse([]byte(b.text(1, 100)))
		wantError(t, err, want)
	}
}

// This is a limit. To that node the stolen keys are those in force.
func TestAThiefOfMostKeysCapturesANodeThatMissedTheChangeUntilItGetsANewLocalFile(t *testing.T) {
	local, honest, thiefs := trio.text(1, 100), trio.change(t, boardOf(2, dave), 2), boardOf(2, mallory)
	wantTaken(t, false, local, nil, signedBy(t, thiefs.proposal(9), carol, trio.timer, mallory, proposer))
	theft := trio.change(t, thiefs, 9)
	wantTaken(t, false, local, []string{honest}, theft)

	late := chainOf(t, local, theft)
	wantError(t, late.Take([]byte(honest)), "signed by 0")
	wantSerial(t, NewChain(parsed(t, honest), false, late.Signed()), 2)
}

func TestAChangeThatMostOfBothSignUnitesRivals(t *testing.T) {
	local := trio.text(1, 100)
	east, west := chainOf(t, local, trio.change(t, boardOf(2, dave), 3)), chainOf(t, local, trio.change(t, boardOf(2, erin), 2))
	if err := east.Publish(parsed(t, boardOf(2, dave, erin).change(t, boardOf(3, dave), 4))); err != nil {
		t.Fatal(err)
	}
	catchUp(west, east)
	wantSerial(t, restarted(t, local, west), 4)
}

func TestAPublicNodeTakesNoFileOfARehearsal(t *testing.T) {
	local, rehearsed := plain(1, 600, 1, alice), signedBy(t, "private = true\n"+plain(2, 15, 1, alice), alice)
	wantTaken(t, false, local, nil, rehearsed)
	wantTaken(t, true, "private = true\n"+local, nil, rehearsed)
	wantSerial(t, NewChain(parsed(t, local), true, [][]byte{[]byte(rehearsed)}), 2)
}

func TestNoCutOfAnUnsignedFileLowersTheSignaturesNeeded(t *testing.T) {
	const line = "min-signatures = 2\n"
	whole := strings.Replace(plain(1, 100, 2, alice, bob, carol), line, "", 1) + line
	for end := range len(whole) {
		if f, err := Parse([]byte(whole[:end])); err == nil && len(f.Publishers) > 0 {
			t.Errorf("a cut at %d needs %d signatures", end, f.Needed())
		}
	}
	// Its signatures show that a signed file is whole.
	if f := parsed(t, signRaw(t, Heading+strings.TrimSuffix(whole, line), alice)); f.Needed() != 1 {
		t.Errorf("it needs %d", f.Needed())
	}
}

func TestOnlyASignatureThatFitsInstallsASignedFile(t *testing.T) {
	first, handover := unsealed(t, plain(1, 100, 1, alice), alice), unsealed(t, plain(2, 100, 1, bob), alice)
	edited := strings.Replace(handover, "= 100", "= 10", 1)
	for _, kept := range []string{first, handover} {
		if err := parsed(t, handover).CheckInstall([][]byte{[]byte(kept)}); err != nil {
			t.Error(err)
		}
		if parsed(t, edited).CheckInstall([][]byte{[]byte(kept)}) == nil {
			t.Error("an edited file is installed")
		}
	}
	wantError(t, parsed(t, edited).CheckInstall(nil), "may have been edited")
	if err := errors.Join(parsed(t, signedBy(t, handover, bob)).CheckInstall(nil), parsed(t, plain(1, 100, 1, bob)).CheckInstall(nil)); err != nil {
		t.Error(err)
	}
}

func TestAChecksumInstallsAHandoverAndNoEditOfIt(t *testing.T) {
	handover := signedBy(t, plain(2, 100, 1, bob), alice)
	if err := parsed(t, strings.ReplaceAll(handover, "\n", " \r\n")).CheckInstall(nil); err != nil {
		t.Error(err)
	}
	text, _, _ := strings.Cut(handover, "\n\n")
	for at := len(Heading); at < len(text); at++ {
		for _, edited := range []string{handover[:at] + handover[at+1:], handover[:at] + "1" + handover[at:]} {
			if f, err := Parse([]byte(edited)); err == nil && f.CheckInstall(nil) == nil {
				t.Fatalf("this is installed:\n%s", edited)
			}
		}
	}
	// A draft is made by taking the first line and the signatures off the last file.
	draft := strings.Replace(strings.TrimPrefix(text, Heading), "serial = 2", "serial = 3", 1) + "\n"
	if next := signedBy(t, draft, alice); next != signedBy(t, plain(3, 100, 1, bob), alice) {
		t.Errorf("a draft with the last checksum gives:\n%s", next)
	}
}

func TestKeysThatASignatureCannotTellApartAreRefused(t *testing.T) {
	twins := []key{
		{public: "publisher+319eea52+ARVJ+GEAENJTuOkxsBlnFcglPq8iBdiPVSo2jk7NuBSO"},
		{public: "publisher+319eea52+AbE50kaabamie2FvmRpG+zz+z1YloytljO1/60gHzt7z"},
	}
	_, err := Sign([]byte(plain(2, 100, 1, twins[0], alice, twins[1])), alice.secret)
	wantError(t, err, "entry 3 has the name and hash of an earlier key")
}
