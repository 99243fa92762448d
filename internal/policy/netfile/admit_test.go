package netfile

import (
	"errors"
	"strings"
	"testing"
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

func TestNoFileWithTheOldListUndoesAChange(t *testing.T) {
	old := []key{alice, bob, carol}
	local := plain(1, 100, 1, old...)
	for name, list := range map[string][]key{"replaced": {alice, bob, dave}, "removed": {alice, bob}, "added": {alice, bob, carol, dave}} {
		t.Run(name, func(t *testing.T) {
			change := signedBy(t, plain(2, 100, 1, list...), alice)
			rival := string(outranking(t, change, plain(2, 100, 1, old...), alice))
			wantArrival(t, false, local, []string{change}, rival)
			wantTaken(t, false, change, nil, rival)
			later, said := signedBy(t, plain(4, 100, 1, old...), alice, bob), signedBy(t, meant(4, 100, 1, old...), alice)
			for _, taken := range [][]string{{change}, {change, signedBy(t, plain(3, 100, 1, list...), bob)}, {unsealed(t, plain(2, 100, 1, list...), alice)}} {
				wantError(t, chainOf(t, local, taken...).DoubtList(parsed(t, later)), "old draft")
				// Taking a key out must always work, since it may be stolen.
				wantTaken(t, true, local, taken, said)
			}
		})
	}
}

func TestAChangeOfPublishersCanWinATieWithAnEverydayFile(t *testing.T) {
	everyday := signedBy(t, plain(2, 100, 1, alice, bob), alice)
	change := outranking(t, everyday, plain(2, 100, 1, alice, carol), alice)
	if err := chainOf(t, plain(1, 100, 1, alice, bob), everyday).Take(change); err != nil {
		t.Error(err)
	}
}

func TestNoRouteTakesALeapToTheLastSerials(t *testing.T) {
	local := plain(1, 100, 1, alice)
	at := func(serial int) string { return signedBy(t, plain(serial, 100, 1, alice), alice) }
	wantTaken(t, true, local, nil, at(highestLeap))
	wantTaken(t, false, local, nil, at(highestLeap+1))
	wantTaken(t, false, local, nil, at(MaxSerial))
	wantTaken(t, false, local, []string{at(highestLeap)}, at(MaxSerial))

	ahead := chainOf(t, local, at(5), at(highestLeap), at(highestLeap+1), at(highestLeap+2), at(highestLeap+3))
	behind := chainOf(t, local)
	catchUp(behind, ahead)
	wantSerial(t, behind, highestLeap+3)
	wantSerial(t, NewChain(parsed(t, local), false, ahead.Signed()), highestLeap+3)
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
