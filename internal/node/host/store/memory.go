package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
)

const (
	memoryFile = "memory"
	// mostBeforeHosts is more than any format has there.
	mostBeforeHosts = 2 << 10
	maxMemoryFile   = int64(frameSize + mostBeforeHosts + maxHosts*host6Size)
)

// The body of the memory file is a memoryStart, a memoryHead, so many of reach.Seen, the part that those may lack, and the hosts.
// Dates are in Unix seconds. Earlier formats differ between the start and the hosts.
type (
	memoryStart struct {
		// Network is the SHA-256 of its name.
		Network [sha256.Size]byte
		SavedAt int64
	}
	memoryHead struct {
		Accepted  bool
		Met, Unit uint32
		Sizes     uint8
	}
)

// capMark is the serial of a last size that has no prefixes, and holds the cap on an AS. Release 0.9.1 skips it, and so still opens the file.
const capMark = -2

var errOtherNetwork = errors.New("it was saved for another network")

// Memory is what a node knew of its network. It holds no secret.
type Memory struct {
	Network string
	// SavedAt is by the wall clock, to the second. A Saver writes when the node last served.
	SavedAt time.Time
	// Usual holds the sizes that the node has seen.
	Usual reach.Usual
	// Met is the highest floor that the node is known to have met.
	Met uint32
	// Hosts keep their order.
	Hosts Hosts
}

// SaveMemory replaces the saved memory. If it fails, the old one stays.
func (s *Store) SaveMemory(m Memory) error { return s.replace(memoryFile, memoryParts(m)...) }

// LoadMemory returns the memory saved for a network, or zeros. It logs why a file cannot be used, and sets
// a damaged one aside. One that can't be read is an error, since the node would write over it.
func (s *Store) LoadMemory(network string) (Memory, error) {
	file, err := s.read(memoryFile, maxMemoryFile)
	if err != nil {
		return Memory{}, s.unread(memoryFile, err)
	}
	m, err := decodeMemory(file, network)
	switch {
	case errors.Is(err, errDamaged):
		_ = s.setAside(memoryFile) // only evidence: the next save works without it
		s.log.Warn("the saved memory is damaged; setting it aside and joining afresh", "file", s.path(memoryFile), "error", err)
	case err != nil:
		s.log.Warn("ignoring the saved memory and joining afresh", "file", s.path(memoryFile), "error", err)
	}
	return m, nil
}

// memoryParts returns the file in pieces, so that the hosts need no copy.
func memoryParts(m Memory) [][]byte {
	b, u := startFrame(memoryMagic, memoryFormat, mostBeforeHosts), m.Usual
	if u.Cap != 0 {
		u.Sizes = append(slices.Clip(u.Sizes), reach.Seen{Word: reach.Word{Serial: capMark, ShrunkAt: int64(math.Float64bits(u.Cap))}})
	}
	for _, part := range []any{
		memoryStart{sha256.Sum256([]byte(m.Network)), m.SavedAt.Unix()},
		memoryHead{u.Accepted, m.Met, u.Unit, uint8(len(u.Sizes))},
		u.Sizes, u.Unsure,
	} {
		b, _ = binary.Append(b, order, part) // it fails only for a type without a fixed size
	}
	return [][]byte{b, m.Hosts, checksum(b, m.Hosts)}
}

func decodeMemory(file []byte, network string) (Memory, error) {
	b, format, err := openFrame(memoryMagic, memoryFormat, file)
	if err != nil {
		return Memory{}, err
	}
	body, start := bytes.NewBuffer(b), memoryStart{}
	if err := readFields(body, &start); err != nil {
		return Memory{}, err
	}
	if start.Network != sha256.Sum256([]byte(network)) {
		return Memory{}, errOtherNetwork
	}
	m := Memory{Network: network, SavedAt: time.Unix(start.SavedAt, 0)}
	switch format {
	case memoryFormat:
		err = cmp.Or(m.readHead(body), readFields(body, &m.Usual.Unsure))
	case memoryFormat - 1:
		err = m.readHead(body)
	case agedFormat, datedFormat:
		err = m.readAgedHead(body, format)
	default:
		err = m.readFormerHead(body, format)
	}
	m.Hosts = body.Bytes()
	if err = cmp.Or(err, checkUsual(m.Usual), m.Hosts.each(func(prefix.Host) {})); err != nil {
		return Memory{}, err
	}
	return m, nil
}

func readFields(body io.Reader, fields ...any) error {
	for _, field := range fields {
		if binary.Read(body, order, field) != nil {
			return fmt.Errorf("%w: it is too short", errDamaged)
		}
	}
	return nil
}

func (m *Memory) readHead(body io.Reader) error {
	var h memoryHead
	if err := readFields(body, &h); err != nil {
		return err
	}
	m.Met, m.Usual = h.Met, reach.Usual{Accepted: h.Accepted, Unit: h.Unit}
	m.Usual.Sizes = append(m.Usual.Sizes, make([]reach.Seen, h.Sizes)...)
	err := readFields(body, m.Usual.Sizes)
	if last := len(m.Usual.Sizes) - 1; last >= 0 && m.Usual.Sizes[last].Serial == capMark {
		m.Usual.Cap, m.Usual.Sizes = math.Float64frombits(uint64(m.Usual.Sizes[last].ShrunkAt)), m.Usual.Sizes[:last]
	}
	return err
}

func checkUsual(u reach.Usual) error {
	if len(u.Sizes) > math.MaxUint8 || slices.ContainsFunc(u.Sizes, func(s reach.Seen) bool { return !(s.Prefixes >= 0 && s.Prefixes <= math.MaxInt32) }) {
		return fmt.Errorf("%w: no node can have seen %+v", errDamaged, u)
	}
	return nil
}

// UsualPrefixes returns the usual number of live prefixes saved in dir, or zero.
// It changes nothing there.
func UsualPrefixes(dir, network string) float64 {
	file, _ := systemDisk{}.read(filepath.Join(dir, memoryFile), maxMemoryFile) // a missing file decodes as a damaged one
	m, _ := decodeMemory(file, network)
	return m.Usual.Largest()
}
