package wire

import (
	"encoding/hex"
	"testing"
)

// Responders that share a signature among challenges send paths of up to four hashes.
func TestAPathOfSeveralHashesReachesItsRoot(t *testing.T) {
	roots := []string{
		"52e855b0af82a8d41db76fa9a67acc47",
		"2783ad52eed3d70dd4b5c253d634da2a",
		"59d57808ea5ffeb87ed81a8c9808dddb",
		"bb89075e7bb2d71333d4fbe7313c1206",
	}
	var path []byte
	for i, want := range roots {
		sibling := repeat([]byte{200, 3, 255, 0}[i])
		path = append(path, sibling[:]...)
		if root := climb(repeat(7), path); hex.EncodeToString(root[:]) != want {
			t.Errorf("a path of %d hashes reaches %x, want %s", i+1, root, want)
		}
	}
}

func TestEveryLeafOfEveryTreeReachesOneRootWithinItsRoom(t *testing.T) {
	for keySize := range MaxServiceKey + 1 {
		var tree Tree
		var leaves []Nonce
		key, roots := make([]byte, keySize), map[Nonce]bool{}
		for n := range byte(Leaves(key)) {
			leaves = append(leaves, repeat(n))
			tree.Build(leaves)
			for i := range leaves {
				sent, got := Packet{Kind: Answer, ServiceKey: key}, Packet{}
				tree.Address(&sent, i)
				if err := network.Parse(network.AppendMarshal(nil, &sent), &got); err != nil || got.Nonce != leaves[i] {
					t.Fatalf("leaf %d of %d, beside %d bytes: %v", i, len(leaves), keySize, err)
				}
				roots[got.root()] = true
			}
			if len(roots) != len(leaves) {
				t.Fatalf("%d trees have %d roots", len(leaves), len(roots))
			}
		}
	}
}
