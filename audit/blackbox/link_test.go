package blackbox

import (
	"bytes"
	"encoding/hex"
	"net/netip"
	"testing"
)

func TestJunkHasTheDocumentedForm(t *testing.T) {
	sizes := []int{51, 51, 216, 152, 1200, 1198, 35}
	for i, p := range wellFormed("example", netip.MustParseAddrPort("127.101.77.4:18946")) {
		header, _ := hex.DecodeString("0100922ae41833c9") // from the test vectors of docs/protocol.md
		header[1] = byte(i + 1)
		if !bytes.HasPrefix(p, header) || len(p) != sizes[i] {
			t.Errorf("kind %d: %d bytes that begin %x", i+1, len(p), p[:len(header)])
		}
	}
}

func TestADyingSeedSendsOneListAndNothingAfter(t *testing.T) {
	seed, newcomer, other := new(port), new(port), new(port)
	sent := (&link{ports: []*port{seed, newcomer}}).silenceAfterList(0, 1)
	list, answer := []byte{1, peersKind}, []byte{1, answerKind}
	if !seed.passes(other, list) || !seed.passes(newcomer, answer) || !seed.passes(newcomer, list) {
		t.Fatal("it fell silent too soon")
	}
	<-sent
	if seed.passes(newcomer, list) || seed.passes(other, answer) {
		t.Error("it was heard after its list")
	}
}
