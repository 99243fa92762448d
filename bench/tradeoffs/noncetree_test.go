package tradeoffs

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/tessellate/peersample/bench/internal/crowd"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
)

// A responder can answer all challenges of one step with one signature, over the
// root of a hash tree of their nonces. Each answer then carries its path to the root.

type digest [16]byte

func hashUp(kind byte, left, right digest) digest {
	input := [1 + 2*len(digest{})]byte{kind}
	copy(input[1:], left[:])
	copy(input[1+len(left):], right[:])
	sum := sha256.Sum256(input[:])
	return digest(sum[:])
}

// nonceTree returns the tree as a heap, with the root at 1. len(nonces) is a power of two.
func nonceTree(nonces []digest) []digest {
	n := len(nonces)
	tree := make([]digest, 2*n)
	for i, nonce := range nonces {
		tree[n+i] = hashUp(0, nonce, digest{})
	}
	for i := n - 1; i > 0; i-- {
		tree[i] = hashUp(1, tree[2*i], tree[2*i+1])
	}
	return tree
}

// rootFrom is the challenger's side: it reads only the siblings on its own path.
func rootFrom(nonce digest, index int, tree []digest) digest {
	sum := hashUp(0, nonce, digest{})
	for at := len(tree)/2 + index; at > 1; at /= 2 {
		if at%2 == 0 {
			sum = hashUp(1, sum, tree[at+1])
		} else {
			sum = hashUp(1, tree[at-1], sum)
		}
	}
	return sum
}

// BenchmarkSignNonceTree times the signing and both sides' hashing. Verification costs what it did.
func BenchmarkSignNonceTree(b *testing.B) {
	for _, n := range []int{1, 2, 4, 8, 16, 64} {
		b.Run(fmt.Sprintf("nonces=%d", n), func(b *testing.B) {
			signer, message := sign.Ed25519{}.Signer([32]byte{}), make([]byte, messageLen)
			nonces := make([]digest, n)
			for i := range nonces {
				nonces[i][0] = byte(i)
			}
			for b.Loop() {
				tree := nonceTree(nonces)
				copy(message, tree[1][:])
				signer.Sign(message)
				for i, nonce := range nonces {
					if rootFrom(nonce, i, tree) != tree[1] {
						b.Fatal("a path misses the root")
					}
				}
			}
			perHandshake(b, n)
			b.ReportMetric(float64(bits.Len(uint(n-1))*len(digest{})), "path-bytes")
		})
	}
}

const drawsPerSecond = 20

// BenchmarkModelSignaturesPerAnswer times nothing. It reports how many signatures an answer
// would need if challenges arrived at random and each 100 ms step signed once.
func BenchmarkModelSignaturesPerAnswer(b *testing.B) {
	for _, nodes := range []int{1500, 50000} {
		b.Run(fmt.Sprintf("nodes=%d", nodes), func(b *testing.B) {
			sizes := crowd.Sizes(nodes, crowd.Prefixes(nodes), rand.New(rand.NewPCG(1, 0)))
			answers, signatures := float64(nodes)*drawsPerSecond*0.1, 0.0
			for _, size := range sizes {
				perStep := answers / float64(len(sizes)*size)
				signatures += float64(size) * (1 - math.Exp(-perStep))
			}
			b.ReportMetric(signatures/answers, "signatures/answer")
			b.ReportMetric(0, "ns/op")
		})
	}
}
