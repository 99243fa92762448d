package tradeoffs

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hpke"
	"testing"
)

const votesASeating = 4

// BenchmarkVoteHPKE agrees a key for each seating by RFC 9180, and seals replies under a key
// exported from it (section 9.8). It leaves out how the caller comes to know the responder's key.
func BenchmarkVoteHPKE(b *testing.B) {
	private, err := hpke.DHKEM(ecdh.X25519()).GenerateKey()
	must(b, err)
	kdf, aead := hpke.HKDFSHA256(), hpke.ExportOnly()
	var cost voteCost
	for b.Loop() {
		var encapsulated []byte
		var opener, sealer cipher.AEAD
		timed(&cost.caller, func() {
			var sender *hpke.Sender
			encapsulated, sender, err = hpke.NewSender(private.PublicKey(), kdf, aead, nil)
			must(b, err)
			opener = replyCipher(b, sender.Export)
		})
		timed(&cost.responder, func() {
			recipient, err := hpke.NewRecipient(encapsulated, private, kdf, aead, nil)
			must(b, err)
			sealer = replyCipher(b, recipient.Export)
		})
		for vote := range byte(votesASeating) {
			var sealed []byte
			nonce := [12]byte{vote}
			timed(&cost.responder, func() { sealed = sealer.Seal(nil, nonce[:], pollReply, pollQuery) })
			timed(&cost.caller, func() { _, err = opener.Open(nil, nonce[:], sealed, pollQuery) })
			must(b, err)
			// A Query has 51 bytes besides its data, and a Reply 33 besides its data and proof.
			cost.votes, cost.bytes = cost.votes+1, cost.bytes+51+len(encapsulated)+len(pollQuery)+33+len(sealed)
		}
	}
	cost.report(b)
}

func replyCipher(b *testing.B, export func(context string, length int) ([]byte, error)) cipher.AEAD {
	key, err := export("reply", 16)
	must(b, err)
	block, err := aes.NewCipher(key)
	must(b, err)
	gcm, err := cipher.NewGCM(block)
	must(b, err)
	return gcm
}
