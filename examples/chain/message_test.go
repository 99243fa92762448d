package main

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"testing"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/block"
	"github.com/tessellate/peersample/examples/chain/snowman"
)

var testKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func testPeer(t testing.TB) peersample.Peer {
	key, err := peersample.NewServiceKey(testKey.Public().(ed25519.PublicKey))
	must(t, err)
	return peersample.Peer{ID: peersample.ID{1}, ServiceKey: key}
}

func TestAReplyCountsOnlyForItsKindKeyAndNode(t *testing.T) {
	peer := testPeer(t)
	sent := reply{8, snowman.Branch{From: 7, IDs: make([]block.ID, maxIDs)}, false}
	signed := sent.sign(askPreferred, testKey, peer.ID)
	if got, err := parseReply(askPreferred, peersample.Vote{Peer: peer, Reply: signed}); err != nil || !reflect.DeepEqual(got, sent) {
		t.Fatalf("got %v, %v", got, err)
	}
	if _, err := parseReply(askFinal, peersample.Vote{Peer: peer, Reply: signed}); err == nil {
		t.Error("a preference passed as final")
	}
	for name, other := range map[string]peersample.Peer{
		"a node that copies the key": {ID: peersample.ID{2}, ServiceKey: peer.ServiceKey},
		"a node with no key":         {ID: peer.ID},
	} {
		if _, err := parseReply(askPreferred, peersample.Vote{Peer: other, Reply: signed}); err == nil {
			t.Errorf("the reply counts from %s", name)
		}
	}
}

// A liar can sign anything, so each input gets a good signature.
func FuzzMessages(f *testing.F) {
	peer := testPeer(f)
	for _, size := range []int{0, querySize, headerSize, headerSize + 1, headerSize + idSize, headerSize + (maxIDs+1)*idSize} {
		f.Add(bytes.Repeat([]byte{byte(askPreferred)}, size))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if q, ok := parseQuery(data); ok && !bytes.Equal(q.encode(), data) {
			t.Errorf("read as the query %v", q)
		}
		signed := append(bytes.Clone(data), ed25519.Sign(testKey, transcript(peer.ID, data))...)
		r, err := parseReply(askPreferred, peersample.Vote{Peer: peer, Reply: signed})
		if err == nil && (len(r.branch.IDs) > maxIDs || !bytes.Equal(r.sign(askPreferred, testKey, peer.ID), signed)) {
			t.Errorf("read as the reply %v", r)
		}
	})
}
