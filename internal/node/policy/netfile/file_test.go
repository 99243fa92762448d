package netfile

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"github.com/tessellate/peersample/internal/node/protocol/learn"
)

func TestSignedFilesAsPeopleSaveThem(t *testing.T) {
	text := signedBy(t, plain(2, 8000, 2, alice, bob), alice, bob)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	if err != nil {
		t.Fatal(err)
	}
	for name, saved := range map[string]string{
		"BOM and CRLF":    "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"),
		"UTF-16":          utf16,
		"no last newline": strings.TrimSpace(text),
		"blank lines":     "\n" + text + "\n\n",
		"trailing spaces": strings.ReplaceAll(text, "\n", " \t\n"),
	} {
		if got := chainOf(t, plain(1, 9000, 2, alice, bob), saved).Newest().Signed; string(got) != text {
			t.Errorf("%s: got %q", name, got)
		}
	}
	messy := "\ufeff" + strings.NewReplacer("\n", "\r\n", " = ", "\t= ").Replace(plain(2, 8000, 2, alice, bob))
	if got := signedBy(t, messy, alice, bob); got != text {
		t.Errorf("signing a file with tabs and CRLF gave %q", got)
	}
}

func TestNoCutChangesASignedFile(t *testing.T) {
	text := signedBy(t, plain(2, 8000, 2, alice, bob), alice, bob)
	whole := parsed(t, text)
	// Under the length of the heading nothing but a comment is left, which names no network.
	for end := len(Heading); end < len(text)-1; end++ {
		cut := []byte(text[:end])
		if f, err := Parse(cut); err == nil && f.Edition != whole.Edition {
			t.Fatalf("a cut at %d reads as %+v", end, f.Settings)
		}
		if chainOf(t, plain(1, 9000, 2, alice, bob)).Take(cut) == nil {
			t.Fatalf("a cut at %d was taken", end)
		}
	}
}

func TestCutInsideANumber(t *testing.T) {
	cut := strings.TrimSuffix(plain(2, 8000, 1, alice), "00\n")
	_, err := Parse([]byte(cut))
	wantError(t, err, "cut short")
	_, err = Sign([]byte(cut), alice.secret)
	wantError(t, err, "cut short")
	for _, end := range []string{"00\n# updated 2027-01-07", "00 # was 7000", "00\r\n\t#1"} {
		if got := parsed(t, cut+end).MinPrefixes; got != 8000 {
			t.Errorf("a file that ends in %q has the floor %d", end, got)
		}
	}
	_, err = Parse([]byte("network = \"test\"\nmin-prefixes = 80"))
	wantError(t, err, "cut short")
	if got := parsed(t, "min-prefixes = 80\nipv4-prefix = 32").IPv4Prefix; got != 32 {
		t.Errorf("without a serial only the floor needs a newline, but the prefix has %d bits", got)
	}
}

func TestSignRefuses(t *testing.T) {
	good := plain(2, 8000, 1, alice)
	without := func(key string) string { return strings.Replace(good, key+" =", "#", 1) }
	renamed, err := note.NewEd25519VerifierKey("other", []byte(mustKey(t, alice.public)[1:]))
	if err != nil {
		t.Fatal(err)
	}
	for want, text := range map[string]string{
		"must give network":      without("network"),
		"must give serial":       without("serial"),
		"must give publishers":   plain(2, 8000, 0),
		"must give min-prefixes": without("min-prefixes"),
		"must be from 1 to 4294": strings.Replace(good, "serial = 2", "serial = 9223372036854775807", 1),
		"serial -1":              plain(-1, 8000, 1, alice),
		"must not be negative":   plain(2, -1, 1, alice),
		"shrunk-at 99":           good + "shrunk-at = 99\n",
		"min-signatures 2":       plain(2, 8000, 2, alice),
		"repeats an earlier":     plain(2, 8000, 2, alice, key{public: renamed}),
		"entry 1 is not a":       plain(2, 8000, 1, key{public: alice.public[1:]}),
		"holds the secret half":  plain(2, 8000, 1, key{public: alice.secret}),
		"only in its key file":   good + "# " + alice.secret + "\n",
		`unknown key "listen"`:   good + "listen = \":1\"\n",
		`seed "nowhere"`:         strings.Replace(good, "192.0.2.1:7946", "nowhere", 1),
		"the limit is 8192":      good + strings.Repeat("# a comment\n", MaxSize/10),
		"changed or cut after":   strings.Replace(signedBy(t, good, alice), "8000", "80", 1),
	} {
		_, err := Sign([]byte(text), bob.secret)
		wantError(t, err, want)
		if err != nil && strings.Contains(err.Error(), "PRIVATE") {
			t.Errorf("the error shows a secret: %v", err)
		}
	}
	_, err = Sign([]byte(good), alice.public)
	wantError(t, err, "not the secret half")
}

func mustKey(t *testing.T, public string) string {
	raw, _, ok := readKey(public)
	if !ok {
		t.Fatal(public)
	}
	return raw
}

func TestTheLargestUsefulFileFits(t *testing.T) {
	var keys []key
	for i := range byte(MaxPublishers) {
		keys = append(keys, keyOf(i))
	}
	var seeds []string
	for i := range learn.MaxSeeds {
		seeds = append(seeds, fmt.Sprintf("seed%02d.peersample.volunteers.example.org:7946", i))
	}
	text := strings.Replace(plain(2, 8000, MaxPublishers, keys...), "192.0.2.1:7946", strings.Join(seeds, `", "`), 1)
	c := chainOf(t, plain(1, 8000, MaxPublishers, keys...), signedBy(t, text, keys...))
	if got := len(c.Newest().Targets); got != learn.MaxSeeds {
		t.Errorf("%d seeds", got)
	}
}

// signRaw signs any text, as a later release or another tool might.
func signRaw(t testing.TB, text string, k key) string {
	signer, err := note.NewSigner(k.secret)
	if err != nil {
		t.Fatal(err)
	}
	signed, err := note.Sign(&note.Note{Text: text}, signer)
	if err != nil {
		t.Fatal(err)
	}
	return string(signed)
}

func TestAKeyOfALaterReleaseDoesNotStopAFile(t *testing.T) {
	text := signRaw(t, Heading+plain(2, 8000, 1, alice)+"from-the-future = 1\n", alice)
	wantSerial(t, chainOf(t, plain(1, 9000, 1, alice), text), 2)
}

func TestAPublisherMustRaiseTheSerial(t *testing.T) {
	chain := chainOf(t, plain(7, 8000, 1, alice))
	for serial, want := range map[int]string{6: "higher one", 7: "higher one"} {
		wantError(t, chain.CheckFollows(parsed(t, signedBy(t, plain(serial, 7000, 1, alice), alice))), want)
	}
	for _, text := range []string{plain(8, 7000, 1, alice), plain(2027010501, 7000, 1, alice), plain(7, 8000, 1, alice)} {
		if err := chain.CheckFollows(parsed(t, signedBy(t, text, alice))); err != nil {
			t.Error(err)
		}
	}
}

func TestAFileChangedOnItsWayIsRefusedForTheTrueReason(t *testing.T) {
	text := signedBy(t, plain(2, 8000, 2, alice, bob), alice, bob)
	misread, _ := charmap.Windows1252.NewDecoder().String(text)
	saved, _ := charmap.Windows1252.NewEncoder().String(text)
	for changed, want := range map[string]string{
		misread:                                  "another encoding",
		saved:                                    "another encoding",
		strings.ReplaceAll(text, "\n", "\n    "): "indented",
		"Here is the file:\n" + text:             "does not start with the line",
		"# ours\n" + text:                        "does not start with the line",
		text + "min-prefixes-ipv4 = 7000\n":      "added after the signatures",
		strings.Replace(text, "\n\n", "\n", 1):   "one empty line",
		text[:len(text)-95]:                      "cut short",
	} {
		_, err := Parse([]byte(changed))
		wantError(t, err, want)
	}
}

// Whatever is fed to a chain, it takes only the text that was signed.
func FuzzTake(f *testing.F) {
	local := parsed(f, plain(1, 9000, 2, alice, bob))
	text := signedBy(f, plain(2, 8000, 2, alice, bob), alice, bob)
	genuine := parsed(f, text)
	for _, seed := range []string{text, plain(3, 80, 1, mallory), signedBy(f, plain(3, 80, 1, mallory), mallory, alice), "\xff\xfe#\x00"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		c := NewChain(local, false, nil)
		if c.Take(data) == nil && c.Newest().Edition != genuine.Edition {
			t.Fatalf("took %q", data)
		}
		read, err := Parse(data)
		if err != nil || read.Signed == nil {
			return
		}
		again, err := Parse(read.Signed)
		if err != nil || again.Edition != read.Edition || !bytes.Equal(again.Signed, read.Signed) {
			t.Fatalf("a second reading of %q differs: %v", data, err)
		}
	})
}

// Whatever can be signed reads back with the same floors, and is taken under the signer's key.
func FuzzSign(f *testing.F) {
	f.Add([]byte(plain(2, 8000, 1, alice)))
	f.Add([]byte("# ours\r\n\r\n" + plain(2, 8000, 1, alice, bob) + "\n\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		signed, err := Sign(data, carol.secret)
		if err != nil {
			return
		}
		before, after := parsed(t, string(data)), parsed(t, string(signed))
		if before.MinPrefixes != after.MinPrefixes || before.Serial != after.Serial {
			t.Fatalf("signing changed %+v to %+v", before.Settings, after.Settings)
		}
		if err := parsed(t, plain(0, 1, 1, carol)).signers.approve(signed, ""); err != nil {
			t.Fatal(err)
		}
	})
}
