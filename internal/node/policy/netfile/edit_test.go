package netfile

import (
	"strings"
	"testing"
)

func TestEditSetsAKeyHoweverItIsWritten(t *testing.T) {
	const other = "min-prefixes-ipv4 = 1 # min-prefixes = 2\n"
	for line, want := range map[string]string{
		"min-prefixes=11":            "min-prefixes = 10\n",
		"  Min-Prefixes\t= 11\r\n":   "  min-prefixes = 10\n",
		`"min-prefixes"   =11 # old`: "min-prefixes = 10 # old\n",
		"# min-prefixes = 11":        "# min-prefixes = 11\nmin-prefixes = 10\n",
	} {
		if got, err := Edit([]byte("\ufeff"+other+line), map[string]any{"min-prefixes": 10}); err != nil || string(got) != other+want {
			t.Errorf("%q becomes %q (%v)", line, got, err)
		}
	}
}

func TestTheNextVersionKeepsAllThatIsNotSet(t *testing.T) {
	const seeds = "seeds = [\"192.0.2.1:7946\"]\n"
	first := "# Ours.\n" + strings.Replace(plain(1, 100, 1, alice), seeds, "seeds = [\n  \"192.0.2.1:7946\", # Lima\n]\n", 1)
	want := "# Ours.\n" + strings.Replace(plain(2, 90, 1, alice), seeds, "", 1)
	for _, text := range []string{first, signedBy(t, first, alice)} {
		if got, err := parsed(t, text).Next(map[string]any{"min-prefixes": 90, "seeds": nil, "asmap": nil}); err != nil || keptLine.ReplaceAllString(string(got), "") != want {
			t.Errorf("got %q (%v)", got, err)
		}
	}
	_, err := parsed(t, first).Next(map[string]any{"listen": ":1"})
	wantError(t, err, `unknown key "listen"`)
}

func FuzzEdit(f *testing.F) {
	f.Add([]byte(plain(1, 100, 1, alice)))
	f.Add([]byte("# a\n[b]\nseeds = 1"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if edited, err := Edit(data, map[string]any{"min-prefixes": 77, "seeds": nil}); err == nil {
			if got := parsed(t, string(edited)); got.MinPrefixes != 77 || got.Seeds != nil {
				t.Fatalf("%q becomes %q", data, edited)
			}
		}
	})
}
