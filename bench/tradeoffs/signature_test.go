package tradeoffs

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/sign"
)

// messageLen is about what an answer signs: network, nonce, address and service details.
const messageLen = 100

func perHandshake(b *testing.B, handshakes int) {
	b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*handshakes), "us/handshake")
}

// claims returns n good signatures by n different keys.
func claims(n int) []sign.Signed {
	list := make([]sign.Signed, n)
	for i := range list {
		signer := sign.Ed25519{}.Signer([32]byte{byte(i)})
		message := make([]byte, messageLen)
		message[0] = byte(i)
		list[i] = sign.Signed{Key: signer.Key(), Signature: signer.Sign(message), Message: message}
	}
	return list
}

func BenchmarkSign(b *testing.B) {
	message := make([]byte, messageLen)
	b.Run("standard", func(b *testing.B) {
		key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		for b.Loop() {
			ed25519.Sign(key, message)
		}
		perHandshake(b, 1)
	})
	b.Run("voi", func(b *testing.B) {
		signer := sign.Ed25519{}.Signer([32]byte{})
		for b.Loop() {
			signer.Sign(message)
		}
		perHandshake(b, 1)
	})
}

func BenchmarkVerify(b *testing.B) {
	b.Run("standard", func(b *testing.B) {
		list := claims(20)
		for b.Loop() {
			for _, c := range list {
				if !ed25519.Verify(c.Key[:], c.Message, c.Signature[:]) {
					b.Fatal("a good signature failed")
				}
			}
		}
		perHandshake(b, len(list))
	})
	for _, spoiled := range []int{0, 1} {
		for _, n := range []int{1, 2, 4, 8, 12, 16, 20} {
			b.Run(fmt.Sprintf("voi/bad=%d/batch=%d", spoiled, n), func(b *testing.B) {
				list := claims(n)
				list[0].Message[1] ^= byte(spoiled)
				for b.Loop() {
					sign.Ed25519{}.Verify(list)
				}
				for i, c := range list {
					if c.Valid != (i >= spoiled) {
						b.Fatalf("signature %d: valid is %v", i, c.Valid)
					}
				}
				perHandshake(b, n)
			})
		}
	}
}

// BenchmarkLies checks answers 16 at a time, while a share of them is bad.
func BenchmarkLies(b *testing.B) {
	var scheme sign.Ed25519
	for _, percent := range []float64{0, 0.5, 2, 5, 10} {
		var checker sign.Checker
		for _, way := range []struct {
			name   string
			verify func([]sign.Signed)
		}{
			{"singly", func(list []sign.Signed) {
				for i := range list {
					scheme.Verify(list[i : i+1])
				}
			}},
			{"together", scheme.Verify},
			{"checker", func(list []sign.Signed) { checker.Verify(scheme, list) }},
		} {
			b.Run(fmt.Sprintf("bad=%v%%/%s", percent, way.name), func(b *testing.B) {
				list, random := claims(16), rand.New(rand.NewPCG(1, 2))
				for b.Loop() {
					for i := range list {
						if list[i].Message[1] = 0; 100*random.Float64() < percent {
							list[i].Message[1] = 1
						}
					}
					way.verify(list)
				}
				perHandshake(b, len(list))
			})
		}
	}
}
