package tradeoffs

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/tessellate/peersample/bench/internal/crowd"
)

// Peers that have met can keep an X25519 shared key, and answer with a MAC in place of a signature.

func authenticate(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}

// BenchmarkSharedKey times both sides of a handshake.
func BenchmarkSharedKey(b *testing.B) {
	var secret, public, shared [2][32]byte
	for i := range secret {
		secret[i][1] = byte(i + 1)
		x25519.ScalarBaseMult(&public[i], &secret[i])
	}
	agree := func() {
		for i := range shared {
			key, err := x25519.X25519(secret[i][:], public[1-i][:])
			if err != nil {
				b.Fatal(err)
			}
			shared[i] = sha256.Sum256(key)
		}
	}
	message := make([]byte, messageLen)
	for _, known := range []bool{false, true} {
		b.Run(fmt.Sprintf("met-before=%v", known), func(b *testing.B) {
			agree()
			for b.Loop() {
				if !known {
					agree()
				}
				if !bytes.Equal(authenticate(shared[0][:], message), authenticate(shared[1][:], message)) {
					b.Fatal("the two sides disagree")
				}
			}
			perHandshake(b, 1)
		})
	}
}

// BenchmarkModelHitRate times nothing. It reports how often a drawn peer has been met before, in
// either direction, with a cache that forgets no live peer. A pair that meets at rate m and
// loses a member at rate d has met before with chance m/(m+d).
func BenchmarkModelHitRate(b *testing.B) {
	const pairDeaths = 2 * 0.03 / 60
	for _, nodes := range []int{1500, 50000} {
		b.Run(fmt.Sprintf("nodes=%d", nodes), func(b *testing.B) {
			sizes := crowd.Sizes(nodes, crowd.Prefixes(nodes), rand.New(rand.NewPCG(1, 0)))
			prefixes := float64(len(sizes))
			hits, cached := 0.0, 0.0
			for _, mine := range sizes {
				for _, theirs := range sizes {
					meets := drawsPerSecond / prefixes * (1/float64(theirs) + 1/float64(mine))
					met := float64(mine) / float64(nodes) * meets / (meets + pairDeaths)
					hits += met / prefixes
					cached += met * float64(theirs)
				}
			}
			b.ReportMetric(hits, "hit-rate")
			b.ReportMetric(cached, "keys/node")
			b.ReportMetric(0, "ns/op")
		})
	}
}
