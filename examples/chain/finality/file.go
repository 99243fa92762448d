package finality

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tessellate/peersample/examples/chain/block"
)

// Hash names a chain. It covers what the genesis file says, and not how an editor has saved that.
type Hash [sha256.Size]byte

// Genesis is all that a validator takes on trust.
type Genesis struct {
	first list
	// base is the last block that is final without a certificate.
	base block.Ref
}

// ParseGenesis reads a genesis file. It has a line "signer KEY" for each signer. A chain that began
// without certificates also has "base HEIGHT ID".
func ParseGenesis(text []byte) (Genesis, error) {
	f, err := parseFile(text, "base")
	if err != nil {
		return Genesis{}, err
	}
	g := Genesis{list{keys: f.keys}, f.base}
	g.first.chain = sha256.Sum256(g.first.append(binary.BigEndian.AppendUint64(f.base.ID[:], f.base.Height)))
	return g, nil
}

// Hash is the same at all validators of a chain.
func (g Genesis) Hash() Hash { return g.first.chain }

// file is a genesis file or a handover's. Both are made of the lines that the commands print.
type file struct {
	keys   []publicKey
	base   block.Ref
	serial uint32
	by     signatures
}

// parseFile takes comments, signers, and the other kinds of line that it is given.
func parseFile(text []byte, kinds ...string) (file, error) {
	f := file{base: block.Ref{ID: block.Genesis}}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	if err != nil {
		return f, err
	}
	kinds = append([]string{"signer"}, kinds...)
	for i, line := range strings.Split(string(text), "\n") {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		kind := words[0]
		if !slices.Contains(kinds, kind) {
			return f, fmt.Errorf("line %d starts with %.20q, and only these can follow here: %s", i+1, kind, strings.Join(kinds, ", "))
		}
		if err := f.add(kind, words[1:]); err != nil {
			return f, fmt.Errorf("line %d: %w", i+1, err)
		}
		if kind == "base" || kind == "serial" { // a file has only one
			kinds = slices.DeleteFunc(kinds, func(k string) bool { return k == kind })
		}
	}
	return f, list{keys: f.keys}.check()
}

func (f *file) add(kind string, values []string) (err error) {
	switch {
	case kind == "signer" && len(values) == 1:
		f.keys = append(f.keys, publicKey{})
		return unhex(f.keys[len(f.keys)-1][:], values[0])
	case kind == "signature" && len(values) == 1:
		f.by = append(f.by, signature{})
		return unhex(f.by[len(f.by)-1][:], values[0])
	case kind == "serial" && len(values) == 1:
		serial, err := strconv.ParseUint(values[0], 10, 32)
		f.serial = uint32(serial)
		return err
	case kind == "base" && len(values) == 2:
		if f.base.Height, err = strconv.ParseUint(values[0], 10, 63); err != nil {
			return err
		}
		return unhex(f.base.ID[:], values[1])
	}
	return errors.New(`write "signer KEY", "base HEIGHT ID", "serial NUMBER" or "signature HEX"`)
}

func unhex(into []byte, text string) error {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(into) {
		return fmt.Errorf("want %d hex digits", 2*len(into))
	}
	copy(into, decoded)
	return nil
}
