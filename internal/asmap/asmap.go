// Package asmap reads IP-to-AS maps in Bitcoin Core's compressed format.
//
// The file is a small program that walks the bits of a 128-bit address. It is
// checked once, in full, when it is loaded, and then run as it is: a decoded
// tree would take several times the memory in every node.
//
// The format has no checksum. Damage to the program's structure is refused,
// but a changed digit inside an AS number cannot be seen.
package asmap

import (
	"encoding/binary"
	"fmt"
	"io"
	"net/netip"
	"os"
)

// MaxSize is the largest file accepted. A map of the whole internet takes about 2 MB.
const MaxSize = 16 << 20

// Map tells which autonomous system announces an address. It is safe for concurrent use.
type Map struct {
	code program
}

// Load reads and checks the map in the named file.
func Load(path string) (*Map, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("AS map: %w", err)
	}
	defer func() { _ = f.Close() }()
	data, err := io.ReadAll(io.LimitReader(f, MaxSize+1))
	if err != nil {
		return nil, fmt.Errorf("AS map: %w", err)
	}
	m, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

// Parse checks the map in data. It keeps no reference to data.
func Parse(data []byte) (*Map, error) {
	if len(data) > MaxSize {
		return nil, fmt.Errorf("%w: larger than %d MiB", ErrInvalid, MaxSize>>20)
	}
	code := newProgram(data)
	if err := validate(code); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return &Map{code: code}, nil
}

// Lookup returns the AS number of addr, or 0 if the map does not know it.
func (m *Map) Lookup(addr netip.Addr) uint32 {
	if !addr.IsValid() {
		return 0
	}
	raw := addr.As16()
	hi, lo := binary.BigEndian.Uint64(raw[:8]), binary.BigEndian.Uint64(raw[8:])
	take := func(n int) uint32 {
		top := hi >> (64 - n)
		hi, lo = hi<<n|lo>>(64-n), lo<<n
		return uint32(top)
	}

	var fallback uint32
	for at := 0; ; {
		var op opcode
		var operand uint32
		op, operand, at = m.code.instruction(at)
		switch op {
		case opReturn:
			return operand
		case opJump:
			if take(1) == 1 {
				at += int(operand)
			}
		case opMatch:
			if n := patternLen(operand); take(n) != operand&^(1<<n) {
				return fallback
			}
		case opDefault:
			fallback = operand
		}
	}
}
