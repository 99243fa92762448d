package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"time"

	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// The body of the memory file is
//
//	SHA-256 of the network's name(32) saved at, in Unix seconds(8) usual, a float(8)
//	weight, a float(8) shrunk at(4) live, a float(8) time served, in seconds(4)
//	accepted, 0 or 1(1)
//	the highest floor met(4)
//	hosts
//
// Format 4 lacks the fourth line, format 3 the third too, and format 1 the second as well.
// Format 2 has 20 other bytes before the time served, of which only the floor(4), after the first 8, is used.
const (
	memoryFile    = "memory"
	head1         = sha256.Size + 8 + 8
	head2         = head1 + 20 + 4
	head3         = head1 + 8 + 4 + 8 + 4
	head4         = head3 + 1
	memoryHead    = head4 + 4
	maxMemoryFile = int64(frameSize + memoryHead + maxHosts*host6Size)
	// acceptedAfter is the time served by which format 3 tells of a reset, if it has no usual size.
	acceptedAfter = 49 * time.Second
)

var errOtherNetwork = errors.New("it was saved for another network")

// Memory is what a node knew of its network. It holds no secret.
type Memory struct {
	Network string
	// SavedAt is by the wall clock, to the second.
	SavedAt time.Time
	// Usual is the usual number of live prefixes.
	Usual float64
	// Weight is how many prefixes the hosts made in the unit of Usual, and ShrunkAt tells
	// after which loss that was seen. Both are zero before format 3.
	Weight   float64
	ShrunkAt uint32
	// Live is how many of those prefixes answered. It is zero before format 3.
	Live float64
	// Floor is the one under which Usual was seen. Only format 2 has it, and it is never written.
	Floor int
	// Serial is that of the network's file which the node had then. Recall sets it for format 2, if that was saved.
	Serial uint32
	// Served is for how long Usual was seen, to the second. It is zero in format 1.
	Served time.Duration
	// Accepted says that an operator's word that the network in reach will do still outranks warnings.
	Accepted bool
	// Met is the highest floor that the node is known to have met. It is zero before format 5.
	Met uint32
	// Hosts keep their order.
	Hosts Hosts
}

// SaveMemory replaces the saved memory. If it fails, the old one stays.
func (s *Store) SaveMemory(m Memory) error { return s.replace(memoryFile, memoryParts(m)...) }

// LoadMemory returns the memory saved for a network, if there is one. It logs
// why a file cannot be used, and sets a damaged one aside.
func (s *Store) LoadMemory(network string) (Memory, bool) {
	var m Memory
	file, err := s.disk.read(s.path(memoryFile), maxMemoryFile)
	if err == nil {
		m, err = decodeMemory(file, network)
	}
	switch {
	case err == nil:
		return m, true
	case errors.Is(err, fs.ErrNotExist):
	case errors.Is(err, errDamaged):
		_ = s.setAside(memoryFile) // only evidence: the next save works without it
		s.log.Warn("the saved memory is damaged; setting it aside and joining afresh", "file", s.path(memoryFile), "error", err)
	default:
		s.log.Warn("ignoring the saved memory and joining afresh", "file", s.path(memoryFile), "error", err)
	}
	return Memory{}, false
}

// memoryParts returns the file in pieces, so that the hosts need no copy.
func memoryParts(m Memory) [][]byte {
	network := sha256.Sum256([]byte(m.Network))
	b := append(startFrame(memoryMagic, memoryFormat, memoryHead), network[:]...)
	b = order.AppendUint64(b, uint64(m.SavedAt.Unix()))
	b = order.AppendUint64(b, math.Float64bits(m.Usual))
	b = order.AppendUint64(b, math.Float64bits(m.Weight))
	b = order.AppendUint32(b, m.ShrunkAt)
	b = order.AppendUint64(b, math.Float64bits(m.Live))
	b = order.AppendUint32(b, uint32(m.Served/time.Second))
	var accepted byte
	if m.Accepted {
		accepted = 1
	}
	b = order.AppendUint32(append(b, accepted), m.Met)
	return [][]byte{b, m.Hosts, checksum(b, m.Hosts)}
}

func decodeMemory(file []byte, network string) (Memory, error) {
	b, format, err := openFrame(memoryMagic, memoryFormat, file)
	head := [...]int{1: head1, 2: head2, 3: head3, 4: head4, memoryFormat: memoryHead}[format]
	switch {
	case err != nil:
		return Memory{}, err
	case len(b) < head:
		return Memory{}, fmt.Errorf("%w: it is too short", errDamaged)
	case [sha256.Size]byte(b) != sha256.Sum256([]byte(network)):
		return Memory{}, errOtherNetwork
	}
	m := Memory{
		Network: network,
		SavedAt: time.Unix(int64(order.Uint64(b[sha256.Size:])), 0),
		Usual:   math.Float64frombits(order.Uint64(b[sha256.Size+8:])),
	}
	if format > 1 {
		m.Served = time.Duration(order.Uint32(b[min(head, head3)-4:])) * time.Second
	}
	if format == 2 {
		m.Floor = int(int32(order.Uint32(b[head1+8:])))
	}
	if format > 2 {
		m.Weight, m.ShrunkAt = math.Float64frombits(order.Uint64(b[head1:])), order.Uint32(b[head1+8:])
		m.Live = math.Float64frombits(order.Uint64(b[head1+12:]))
	}
	m.Accepted = m.Usual == 0 && m.Served >= acceptedAfter
	if format > 3 {
		m.Accepted = b[head3] != 0
	}
	if format > 4 {
		m.Met = order.Uint32(b[head4:])
	}
	for _, count := range []float64{m.Usual, m.Weight, m.Live} {
		if math.IsNaN(count) || count < 0 || count > math.MaxInt32 {
			return Memory{}, fmt.Errorf("%w: it counts %v prefixes", errDamaged, count)
		}
	}
	m.Hosts = b[head:]
	if err := m.Hosts.each(func(prefix.Host) {}); err != nil {
		return Memory{}, err
	}
	return m, nil
}

// UsualPrefixes returns the usual number of live prefixes saved in dir, or zero.
// It changes nothing there.
func UsualPrefixes(dir, network string) float64 {
	file, _ := systemDisk{}.read(filepath.Join(dir, memoryFile), maxMemoryFile) // a missing file decodes as a damaged one
	m, _ := decodeMemory(file, network)
	return m.Usual
}
