package netfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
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
	return nil, fmt.Errorf("%w: its first line says that it is signed, but it does not end in signatures", ErrCutShort)
}

// Sign returns the signed file. To one that is signed already it adds a signature.
func Sign(text []byte, secret string) ([]byte, error) {
	signer, err := note.NewSigner(string(bytes.TrimSpace([]byte(secret))))
	if err != nil {
		return nil, errors.New("the key is not the secret half of a publisher's key")
	}
	body, signed, err := Split(text)
	if err != nil {
		return nil, err
	}
	if _, err := parse(body, signed); err != nil {
		return nil, err
	}
	n := &note.Note{Text: Heading + string(tidy(body))}
	if signed != nil {
		n, _ = openNote(signed) // as Split has done
	}
	signed, err = note.Sign(n, signer)
	if err != nil {
		return nil, err
	}
	if _, err := Parse(signed); err != nil {
		return nil, err
	}
	return signed, nil
}
