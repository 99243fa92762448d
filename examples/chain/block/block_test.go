package block

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"
)

var key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func TestSizes(t *testing.T) {
	made := time.UnixMilli(1e12)
	b, err := Make(key, Genesis, 7, made, make([]byte, MaxPayload))
	if err != nil || len(b.Bytes) != MaxSize || b.Parent != Genesis || b.Height != 7 || !b.Made.Equal(made) {
		t.Errorf("the largest block does not come back as it was made: %v", err)
	}
	if _, err := Make(key, Genesis, 7, made, make([]byte, MaxPayload+1)); err == nil {
		t.Error("a larger block is valid")
	}
}

// Nobody without the key can make another valid block out of one.
func FuzzParse(f *testing.F) {
	b, err := Make(key, Genesis, 1, time.UnixMilli(0), []byte("payload"))
	if err != nil {
		f.Fatal(err)
	}
	for i := range b.Bytes {
		changed := bytes.Clone(b.Bytes)
		changed[i] ^= 1
		f.Add(changed)
		f.Add(b.Bytes[:i])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, err := Parse(data); err == nil && got.ID != b.ID && bytes.Contains(data, key[32:]) {
			t.Errorf("%x is valid", data)
		}
	})
}
