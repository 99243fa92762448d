// Package asmap reads IP-to-AS maps in Bitcoin Core's compressed format.
//
// The file is a small program that walks the bits of a 128-bit address. It is
// checked once, in full, when it is loaded, and then run as it is: a decoded
// tree would take several times the memory in every node.
//
// The format has no checksum. Damage to the program's structure is refused,
// but a changed digit inside an AS number shows only in [Map.SHA256].
package asmap

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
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
	sum  [sha256.Size]byte
	// shortcuts says where the lookup of an IPv4 address stands after its first shortcutBits.
	shortcuts [1 << shortcutBits]cursor
}

// shortcutBits spare an IPv4 lookup most of its instructions, for a tenth of the map's size.
const shortcutBits = 14

// Load reads and checks the map in the named file.
func Load(path string) (*Map, error) { return read(path)() }

// ReadIfSet is Load in two steps, of which only the first waits for the disk, and only the second needs
// much CPU. It is for a setting: an empty path gives nil, which stands for no map.
func ReadIfSet(path string) (check func() (*Map, error)) {
	if path == "" {
		return func() (*Map, error) { return nil, nil }
	}
	return read(path)
}

func read(path string) (check func() (*Map, error)) {
	var data []byte
	f, err := os.Open(path)
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(f, MaxSize+1))
		_ = f.Close()
	}
	return func() (*Map, error) {
		if err != nil {
			return nil, fmt.Errorf("AS map: %w", err)
		}
		m, err := Parse(data)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		return m, nil
	}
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
	m := &Map{code: code, sum: sha256.Sum256(data)}
	for top := range m.shortcuts {
		m.shortcuts[top], _ = code.run(cursor{}, 0, 0xffff<<32|uint64(top)<<(32-shortcutBits), addressBits-32+shortcutBits)
	}
	return m, nil
}

// SHA256 returns the hash of the map's file, as sha256sum prints it.
func (m *Map) SHA256() string { return hex.EncodeToString(m.sum[:]) }

// Piece returns up to size bytes of the map's file, from an offset on.
func (m *Map) Piece(offset, size int) []byte {
	rest := m.code[min(offset, len(m.code)-slack) : len(m.code)-slack]
	rest = rest[:min(size, len(rest))]
	return newProgram(rest)[:len(rest)] // which turns each byte round again
}

// Equal reports whether two maps were read from the same bytes, or are both nil.
func (m *Map) Equal(other *Map) bool {
	return m == other || m != nil && other != nil && m.sum == other.sum
}

// Lookup returns the AS number of addr, or 0 if the map does not know it.
func (m *Map) Lookup(addr netip.Addr) uint32 {
	if !addr.IsValid() {
		return 0
	}
	raw := addr.As16()
	hi, lo := binary.BigEndian.Uint64(raw[:8]), binary.BigEndian.Uint64(raw[8:])
	var from cursor
	if addr.Is4() {
		from = m.shortcuts[uint32(lo)>>(32-shortcutBits)]
	}
	_, as := m.code.run(from, hi, lo, addressBits)
	return as
}

// A cursor is a lookup in progress: its position in the program, its default, and the address bits that it has taken.
type cursor struct {
	at, fallback uint32
	taken        uint8
}

// run goes on from a cursor until it has the answer, or would take more than most bits of the address.
// It returns the cursor before the instruction at which it stopped.
func (p program) run(c cursor, hi, lo uint64, most int) (cursor, uint32) {
	// bits returns the next n bits of the address. Go shifts by 64 or more to zero.
	bits := func(n int) uint32 {
		return uint32((hi<<c.taken | lo>>(64-c.taken) | lo<<(c.taken-64)) >> (64 - n))
	}
	for {
		op, operand, next := p.instruction(int(c.at))
		n := 0
		switch op {
		case opReturn:
			return c, operand
		case opJump:
			n = 1
			if bits(n) == 1 {
				next += int(operand)
			}
		case opMatch:
			n = patternLen(operand)
			if bits(n) != operand&^(1<<n) {
				return c, c.fallback
			}
		case opDefault:
			c.fallback = operand
		}
		if int(c.taken)+n > most {
			return c, 0
		}
		c.at, c.taken = uint32(next), c.taken+uint8(n)
	}
}
