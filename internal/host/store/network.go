package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tessellate/peersample/internal/protocol/wire"
)

// The body of the file "network" is
//
//	serial(4) digest(16), then [length(2) signed file] to the end
const (
	networkName   = "network"
	networkMagic  = "PSMPLNET"
	networkFormat = 1

	serialSize  = 4
	editionSize = serialSize + len(wire.Edition{}.Digest)
	lengthSize  = 2
	// maxNetworkSize holds the longest chain, and a local file.
	maxNetworkSize = frameSize + editionSize + (wire.MaxChain+1)*(lengthSize+wire.MaxFile)
)

// NetworkFiles are the signed files that a node holds. They are all in one file
// on the disk, so that a crash leaves the old chain or the new.
type NetworkFiles struct {
	// InForce is the edition that was in force. The format has room for it, but the chain decides.
	InForce wire.Edition
	Signed  [][]byte
}

// SaveNetworkFiles replaces the saved files.
func (s *Store) SaveNetworkFiles(files NetworkFiles) error {
	return s.replace(networkName, networkParts(files)...)
}

func networkParts(files NetworkFiles) [][]byte {
	b := startFrame(networkMagic, networkFormat, editionSize)
	b = order.AppendUint32(b, files.InForce.Serial)
	b = append(b, files.InForce.Digest[:]...)
	for _, signed := range files.Signed {
		b = order.AppendUint16(b, uint16(len(signed)))
		b = append(b, signed...)
	}
	return [][]byte{endFrame(b)}
}

// LoadNetworkFiles returns the saved files, or none. Peers have them too, so trouble costs only a warning.
func (s *Store) LoadNetworkFiles() NetworkFiles {
	file, err := s.disk.read(s.path(networkName), int64(maxNetworkSize))
	var files NetworkFiles
	if err == nil {
		files, err = decodeNetworkFiles(file)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		s.log.Warn("cannot read the saved network file; starting from the local one", "file", s.path(networkName), "error", err)
	}
	return files
}

// KeptFiles returns the signed files saved in dir, or none. It changes nothing there.
func KeptFiles(dir string) [][]byte {
	file, _ := systemDisk{}.read(filepath.Join(dir, networkName), int64(maxNetworkSize)) // a missing file decodes as a damaged one
	files, _ := decodeNetworkFiles(file)
	return files.Signed
}

func decodeNetworkFiles(file []byte) (NetworkFiles, error) {
	body, _, err := openFrame(networkMagic, networkFormat, file)
	if err != nil {
		return NetworkFiles{}, err
	}
	errShort := fmt.Errorf("%w: it ends early", errDamaged)
	if len(body) < editionSize {
		return NetworkFiles{}, errShort
	}
	files := NetworkFiles{InForce: wire.Edition{Serial: order.Uint32(body)}}
	copy(files.InForce.Digest[:], body[serialSize:])
	for rest := body[editionSize:]; len(rest) > 0; {
		if len(rest) < lengthSize {
			return NetworkFiles{}, errShort
		}
		end := lengthSize + int(order.Uint16(rest))
		if len(rest) < end {
			return NetworkFiles{}, errShort
		}
		files.Signed, rest = append(files.Signed, rest[lengthSize:end]), rest[end:]
	}
	return files, nil
}
