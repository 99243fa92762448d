package netfile

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/node/policy/asmap"
)

func TestOnlyTheMapThatAFileNamesPasses(t *testing.T) {
	data := []byte("\x03\x00\x00") // all of IPv4 is one AS
	m, err := asmap.Parse(data)
	if err != nil {
		t.Fatal(err)
	}
	sum := fmt.Sprintf("%x", sha256.Sum256(data))
	for named, want := range map[string]struct{ with, without bool }{
		"": {true, true}, "none": {false, true}, "None": {false, true},
		sum: {true, false}, strings.ToUpper(sum): {true, false}, strings.Repeat("0", len(sum)): {false, false},
	} {
		f, err := Parse(fmt.Appendf(nil, "asmap-sha256 = %q\n", named))
		if err != nil {
			t.Fatal(err)
		}
		if with, without := CheckMap(f.ASMapSHA256, m), CheckMap(f.ASMapSHA256, nil); (with == nil) != want.with || (without == nil) != want.without {
			t.Errorf("%q: with the map %v, and without it %v", named, with, without)
		}
	}
}

func TestAChoiceThatNoMapCouldMeetIsRefused(t *testing.T) {
	for _, text := range []string{`asmap-sha256 = "ip_asn.map"`, `asmap-sha256 = "abcd"`, "asmap-sha256 = 'none'\nasmap = 'ip_asn.map'"} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), "asmap-sha256") {
			t.Errorf("%s: %v", text, err)
		}
	}
}
