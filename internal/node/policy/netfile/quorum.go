package netfile

import (
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/note"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// MaxPublishers bounds the signatures that one file can make a node check.
const MaxPublishers = 16

// quorum is who may sign the next file.
type quorum struct {
	// keys are held by their bytes, so that one key under two names can't count twice.
	keys   map[string]note.Verifier
	needed int
}

// readKeys reads the three kinds of key that a file names.
func (f *File) readKeys() error {
	var signersErr, timersErr, proposerErr, numberErr error
	f.signers, signersErr = newQuorum("publishers", f.Publishers, f.MinSignatures)
	f.timers, timersErr = newQuorum("timers", f.Timers, 0)
	_, proposerErr = newQuorum("proposal", strings.Fields(f.Proposal), 0)
	for key := range f.timers.keys {
		if f.signers.keys[key] != nil {
			timersErr = errors.New("timers: a timer's key must not be a publisher's too, since it could then change keys")
		}
	}
	if f.Rotation < 0 || f.Rotation > wire.MaxRotation {
		numberErr = fmt.Errorf("rotation %d: must be from 1 to %d", f.Rotation, wire.MaxRotation)
	} else if f.Rotation == 0 && (len(f.Timers) > 0 || f.Proposal != "") {
		numberErr = errors.New("timers and proposal need a rotation: " + useRotate)
	}
	return errors.Join(signersErr, timersErr, proposerErr, numberErr)
}

func newQuorum(setting string, publishers []string, needed int) (quorum, error) {
	q := quorum{keys: map[string]note.Verifier{}, needed: cmp.Or(needed, 1)}
	if len(publishers) > MaxPublishers {
		return q, fmt.Errorf("%s: there are %d, and the limit is %d", setting, len(publishers), MaxPublishers)
	}
	for i, text := range publishers {
		key, verifier, ok := readKey(strings.TrimSpace(text))
		if !ok {
			return q, fmt.Errorf("%s: entry %d is not a public key as `peersample keygen` prints it", setting, i+1)
		}
		if q.keys[key] != nil {
			return q, fmt.Errorf("%s: entry %d repeats an earlier key", setting, i+1)
		}
		// A signature names its key only by these two, so neither key could ever sign.
		for _, earlier := range q.keys {
			if earlier.Name() == verifier.Name() && earlier.KeyHash() == verifier.KeyHash() {
				return q, fmt.Errorf("%s: entry %d has the name and hash of an earlier key; make another", setting, i+1)
			}
		}
		q.keys[key] = verifier
	}
	if needed < 0 || needed > len(publishers) {
		return q, fmt.Errorf("min-signatures %d: must be from 1 to the number of publishers, which is %d", needed, len(publishers))
	}
	return q, nil
}

// PublicKey returns the public half of a key as NewKey spells it, or nothing if the text is none. Base64 allows endless other spellings.
func PublicKey(text string) string {
	key, verifier, ok := readKey(strings.TrimSpace(text))
	if !ok {
		return ""
	}
	public, _ := note.NewEd25519VerifierKey(verifier.Name(), []byte(key[1:])) // readKey has checked its size
	return public
}

// Keys returns who may sign the next file, as PublicKey spells them.
func (f *File) Keys() Keys {
	spell := func(texts []string) (keys []string) {
		for _, text := range texts {
			keys = append(keys, PublicKey(text))
		}
		return keys
	}
	return Keys{spell(f.Publishers), spell(f.Timers), f.Needed()}
}

// readKey reads NAME+HASH+KEY. It takes only Ed25519, which every build can check.
func readKey(text string) (key string, verifier note.Verifier, ok bool) {
	verifier, err := note.NewVerifier(text)
	if err != nil {
		return "", nil, false
	}
	const fields, algorithmSize = 3, 1
	raw, err := base64.StdEncoding.DecodeString(strings.SplitN(text, "+", fields)[fields-1])
	return string(raw), verifier, err == nil && len(raw) == algorithmSize+ed25519.PublicKeySize
}

func (q quorum) equal(other quorum) bool {
	sameName := func(a, b note.Verifier) bool { return a.Name() == b.Name() }
	return q.needed == other.needed && maps.EqualFunc(q.keys, other.keys, sameName)
}

// majority returns a quorum that also needs over half of the keys.
func (q quorum) majority() quorum {
	q.needed = max(q.needed, len(q.keys)/2+1)
	return q
}

func (q quorum) verifiers() []note.Verifier { return slices.Collect(maps.Values(q.keys)) }

// errEdited is the verdict on a file that bears a publisher's signature of another text.
var errEdited = errors.New("a signature does not fit the text: the file was changed or cut after it was signed")

// count returns how many of the keys have signed. It stops at the first false signature.
func (q quorum) count(signed []byte) (int, error) {
	n, err := note.Open(signed, note.VerifierList(q.verifiers()...))
	if _, none := errors.AsType[*note.UnverifiedNoteError](err); none {
		return 0, nil
	}
	if _, invalid := errors.AsType[*note.InvalidSignatureError](err); invalid {
		return 0, errEdited
	}
	if err != nil {
		return 0, err
	}
	return len(n.Sigs), nil
}

// approve returns nil if enough of the keys have signed. Whose names them in an error.
func (q quorum) approve(signed []byte, whose string) error {
	if signed == nil {
		return errors.New("the file is not signed")
	}
	count, err := q.count(signed)
	if err == nil && count < q.needed {
		return fmt.Errorf("it is signed by %d of %s, and needs %d", count, whose, q.needed)
	}
	return err
}

// checkUnedited checks the signatures of the publishers that the file itself names.
func (f *File) checkUnedited() error {
	if f.Signed == nil {
		return nil
	}
	_, err := f.signers.count(f.Signed)
	return err
}

// SignedBy returns those of the file's own publishers and timers that have signed it.
func (f *File) SignedBy() []string {
	return slices.DeleteFunc(slices.Concat(f.Publishers, f.Timers), func(key string) bool { return !signedByKey(f.Signed, key) })
}

// signedByKey reports whether one public key has signed a file.
func signedByKey(signed []byte, key string) bool {
	one, err := newQuorum("", []string{key}, 0)
	return err == nil && one.approve(signed, "") == nil
}

// Signatures returns how many of the publishers that the file itself names have signed it.
func (f *File) Signatures() int {
	count, _ := f.signers.count(f.Signed)
	return count
}
