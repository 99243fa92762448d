package spread

import (
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestTheManualsVectors(t *testing.T) {
	page, err := os.ReadFile("../../../../docs/protocol.md")
	if err != nil {
		t.Fatal(err)
	}
	text := fmt.Appendf(nil, "network = \"test\"\nserial = 2\npublishers = [%q]\nmin-prefixes = 8000\n", public)
	signed, err := netfile.Sign(text, secret)
	if err != nil || !strings.Contains(string(page), string(signed)) {
		t.Fatalf("the manual lacks this file (%v):\n%s", err, signed)
	}
	file, _ := netfile.Parse(signed) // Sign has parsed it
	local, _ := netfile.Parse([]byte("serial = 1\n"))

	shown, err := os.ReadFile("../../../../test/testdata/vectors/files.txt")
	if err != nil {
		t.Fatal(err)
	}
	vectors := strings.NewReplacer(" ", "", "...", strings.Repeat("00", 127)).Replace(string(shown))
	for name, p := range map[string]wire.Packet{
		"Challenge": {Kind: wire.Challenge, Host: prefix.V4(0xc0000201, 7946), Edition: file.Edition},
		"Fetch":     {Kind: wire.Fetch, Flags: local.Rank().Flags(), Body: wire.FetchBody{Rank: local.Rank(), Offset: 2, Room: 10}.Marshal()},
		"Piece":     {Kind: wire.Piece, Flags: file.Rank().Flags(), Body: wire.PieceBody{Rank: file.Rank(), Size: len(signed), Bytes: signed[2:12]}.Marshal()},
	} {
		p.Nonce = wire.Nonce{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}
		if want := name + hex.EncodeToString(network.AppendMarshal(nil, &p)) + "\n"; !strings.Contains(vectors, want) {
			t.Errorf("files.txt lacks %s", want)
		}
	}
}
