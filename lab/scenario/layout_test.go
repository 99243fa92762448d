package scenario_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/tessellate/peersample/lab/scenario"
)

const cleanLayout = `honest 91.96.238.218:9651
honest [3028:b3de::b2c1]:9651
attacker 73.109.0.0/16 160
`

func format(l *scenario.Layout) string {
	var text []byte
	for _, h := range l.Honest {
		text = fmt.Appendf(text, "honest %v\n", h)
	}
	for _, r := range l.Attackers {
		text = fmt.Appendf(text, "attacker %v %d\n", r.Block, r.Identities)
	}
	return string(text)
}

var layoutSpellings = []string{
	cleanLayout,
	"\uFEFF" + strings.ReplaceAll(cleanLayout, "\n", "\r\n"),
	"# title\n\n" + strings.ReplaceAll(cleanLayout, "\n", "# note\n\n\t"),
	strings.ToUpper(strings.TrimSpace(cleanLayout)),
	strings.ReplaceAll(cleanLayout, " ", "\u00a0\t "),
	"attacker 73.109.7.7/16 160\nhonest [::ffff:91.96.238.218]:9651\nhonest [3028:b3de:0::b2c1]:9651",
	strings.Replace(cleanLayout, "73.109.0.0/16", "::ffff:73.109.0.0/112", 1),
}

func TestLayoutSpellingsReadAlike(t *testing.T) {
	for _, text := range layoutSpellings {
		if l, err := scenario.ParseLayout([]byte(text)); err != nil || format(l) != cleanLayout {
			t.Errorf("%q gives %+v, %v", text, l, err)
		}
	}
}

func TestBadLayoutsNameLineAndCause(t *testing.T) {
	for line, want := range map[string]string{
		"honest 8.8.8.8":                     "not IP:PORT",
		"honest 8.8.8.8:0":                   "port 0",
		"honest 10.0.0.1:1":                  "private or reserved",
		"honest [::ffff:91.96.238.218]:9651": "already on line 1",
		"honest 8.8.8.8:1 8.8.4.4:1":         "expected",
		"friend 8.8.8.8:1":                   "expected",
		"attacker 8.8.0.0/16":                "expected",
		"attacker 8.8.0.0/33 1":              "not a range",
		"attacker 192.168.0.0/16 1":          "private or reserved",
		"attacker 8.8.0.0/16 1,000":          "digits only",
		"attacker 8.8.0.0/16 0":              "from 1",
		"attacker 8.8.0.0/16 999999999":      "more than",
		"attacker 8.8.8.8/32 70000":          "cannot hold",
		"# old Mac\rhonest 8.8.8.8:1":        "line ends",
		"h\x00o\x00":                         "UTF-8",
	} {
		_, err := scenario.ParseLayout([]byte(cleanLayout + line))
		if err == nil || !strings.HasPrefix(err.Error(), "line 4: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", line, err, want)
		}
	}
	if _, err := scenario.ParseLayout([]byte("# nothing\n")); err == nil {
		t.Error("a layout without nodes is accepted")
	}
}

// FuzzLayout checks that whatever parses has a canonical spelling that means the same.
func FuzzLayout(f *testing.F) {
	for _, text := range layoutSpellings {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		l, err := scenario.ParseLayout(text)
		if err != nil {
			return
		}
		if again, err := scenario.ParseLayout([]byte(format(l))); err != nil || !reflect.DeepEqual(l, again) {
			t.Fatalf("%+v became %+v, %v", l, again, err)
		}
	})
}
