package netfile

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// Heading is the first line of every signed file. It comes first so that a file which has
// lost its end still says that signatures must follow, and it is signed so that nothing
// else that a publisher's key signs can pass for a network's file.
const Heading = "# peersample signed network file, version 1\n"

// keyName is the name that a note's key must have. Keys differ by their hashes.
const keyName = "publisher"

// secretMark starts the secret half of a key.
const secretMark = "PRIVATE+KEY+"

// NewKey returns the two halves of a new publisher's key.
func NewKey(random io.Reader) (secret, public string, err error) {
	return note.GenerateKey(random, keyName)
}

var errNoSecret = errors.New("the key is not the secret half of a publisher's key")

// PublicHalf returns what NewKey returned beside a secret.
func PublicHalf(secret string) (string, error) {
	secret = strings.TrimSpace(secret)
	signer, err := note.NewSigner(secret)
	if err != nil {
		return "", errNoSecret
	}
	// NewSigner has checked the form: PRIVATE+KEY+NAME+HASH+KEY, where KEY is an algorithm's byte and a seed.
	const fields = 5
	raw, _ := base64.StdEncoding.DecodeString(strings.SplitN(secret, "+", fields)[fields-1])
	return note.NewEd25519VerifierKey(signer.Name(), ed25519.PublicKey(ed25519.NewKeyFromSeed(raw[1:])[ed25519.SeedSize:]))
}

// Split returns the TOML of a file. If the file is signed, it also returns the whole of it,
// as it was before any editor or mail program changed its white space.
func Split(text []byte) (body, signed []byte, err error) {
	text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	if err != nil {
		return nil, nil, err
	}
	// A parser's error would quote it, and a signed comment would go to every node.
	if bytes.Contains(text, []byte(secretMark)) {
		return nil, nil, errors.New("the file holds the secret half of a publisher's key, which belongs only in its key file")
	}
	signed = tidy(text)
	if !bytes.HasPrefix(signed, []byte(Heading)) {
		if signatureLine.Match(signed) {
			return nil, nil, fmt.Errorf("the file has signatures, but counts as not signed, since it does not start with the line %q: %s", strings.TrimSpace(Heading), fetchAgain)
		}
		if start := bytes.TrimSpace(text); len(start) > 0 && strings.HasPrefix(Heading, string(start)) {
			return nil, nil, fmt.Errorf("%w: it is only the start of a signed file's first line", ErrCutShort)
		}
		return text, nil, nil
	}
	n, err := openNote(signed)
	if err != nil {
		return nil, nil, err
	}
	return []byte(n.Text), signed, nil
}

// tidy undoes what editors do to white space. A note may hold neither tabs nor carriage returns.
func tidy(text []byte) []byte {
	text = bytes.ReplaceAll(bytes.TrimSpace(text), []byte("\t"), []byte(" "))
	tidied := make([]byte, 0, len(text)+1)
	for line := range bytes.Lines(text) {
		tidied = append(tidied, bytes.TrimRight(line, " \r\n")...)
		tidied = append(tidied, '\n')
	}
	return tidied
}

// openNote separates the text from the signatures, and checks none of them.
func openNote(signed []byte) (*note.Note, error) {
	if len(signed) > MaxSize {
		return nil, fmt.Errorf("the signed file has %d bytes, and the limit is %d", len(signed), MaxSize)
	}
	_, err := note.Open(signed, nil)
	if unverified, ok := errors.AsType[*note.UnverifiedNoteError](err); ok {
		return unverified.Note, nil
	}
	return nil, whyNoNote(signed)
}

// signatureLine finds a whole signature outside a comment, whatever has become of the dash before it.
var signatureLine = regexp.MustCompile(`(?m)^([^#\n]*) ` + keyName + ` [A-Za-z0-9+/]{91}=$`)

const fetchAgain = "undo that, or copy the signed file again without any change"

// whyNoNote tells a file that has lost its end from one that was changed on its way.
func whyNoNote(signed []byte) error {
	lines := signatureLine.FindAllSubmatchIndex(signed, -1)
	for _, at := range lines {
		if dash := signed[at[2]:at[3]]; string(dash) != "—" {
			return fmt.Errorf("a signature starts with %q instead of \"—\", so the file has been indented, or read in another encoding than UTF-8: %s", dash, fetchAgain)
		}
	}
	if len(lines) > 0 {
		// Of a signature that is cut, at least the first byte of its dash is left.
		switch rest := bytes.TrimSpace(signed[lines[len(lines)-1][1]:]); {
		case len(rest) == 0:
			return errors.New("the file was changed after it was signed; it must be UTF-8, with one empty line before the signatures: " + fetchAgain)
		case rest[0] != "—"[0]:
			return fmt.Errorf("text has been added after the signatures (%.40q): %s", rest, fetchAgain)
		}
	}
	return fmt.Errorf("%w: its first line says that it is signed, but it does not end in signatures", ErrCutShort)
}

// sealLine is the second line of a signed text. A draft may have been made from one.
var sealLine = regexp.MustCompile(`\A# checksum [0-9a-f]{32}\n`)

// seal returns the text to sign for some TOML. Its checksum reveals an edit to a node that has none of the signers' keys.
func seal(body []byte) []byte {
	body = sealLine.ReplaceAll(body, nil)
	sum := sha256.Sum256(body)
	return fmt.Appendf(nil, "%s# checksum %x\n%s", Heading, sum[:sha256.Size/2], body)
}

func digestOf(text []byte) (digest [len(wire.Edition{}.Digest)]byte) {
	sum := sha256.Sum256(text)
	copy(digest[:], sum[:])
	return digest
}

// Sign returns the signed file. To one that is signed already it adds a signature.
func Sign(text []byte, secret string) ([]byte, error) {
	signer, err := note.NewSigner(strings.TrimSpace(secret))
	if err != nil {
		return nil, errNoSecret
	}
	body, signed, err := Split(text)
	if err != nil {
		return nil, err
	}
	f, err := parse(body, signed)
	if err != nil {
		return nil, err
	}
	if f.ambiguous != nil {
		return nil, f.ambiguous
	}
	n := &note.Note{Text: string(seal(tidy(body)))}
	if signed != nil {
		n, _ = openNote(signed) // as Split has done
	}
	rank := f.Rank()
	rank.Digest = digestOf([]byte(n.Text))
	signed, err = note.Sign(n, offerSigner{signer, offerText(f.Network, rank)}, signer)
	if err != nil {
		return nil, err
	}
	if _, err := Parse(signed); err != nil {
		return nil, err
	}
	return signed, nil
}
