package endpoint

import (
	"strings"
	"testing"
)

func TestParse(t *testing.T) {
	for text, want := range map[string]Endpoint{
		"unix:/run/a.sock":   {"unix", "/run/a.sock"},
		"unix:///run/a.sock": {"unix", "/run/a.sock"},
		"UNIX:a:b.sock":      {"unix", "a:b.sock"},
		"tcp:127.0.0.1:7947": {"tcp", "127.0.0.1:7947"},
		"tcp://[::1]:7947":   {"tcp", "[::1]:7947"},
	} {
		if got, err := Parse(text); got != want || err != nil {
			t.Errorf("%q: got %v, %v", text, got, err)
		}
	}
	for text, want := range map[string]string{
		"":                                 "want unix:PATH",
		"/run/a.sock":                      "want unix:PATH",
		"unix:":                            "want unix:PATH",
		"unix:@a":                          "abstract",
		"unix:" + strings.Repeat("a", 108): "108 bytes",
		"tcp::7947":                        "want tcp:HOST:PORT",
		"tcp:localhost:70000":              "port",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("unix:///run/a.sock")
	f.Add("tcp:[::1]:7947")
	f.Fuzz(func(t *testing.T, text string) {
		at, err := Parse(text)
		if err == nil && (at.Address == "" || at.Network != "unix" && at.Network != "tcp" || !strings.HasSuffix(text, at.Address)) {
			t.Errorf("%q gave %v", text, at)
		}
	})
}
