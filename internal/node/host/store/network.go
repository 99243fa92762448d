package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// The body of the file "network" is
//
//	serial(4) digest(16), then [length(2) signed file] to the end
const (
	networkName     = "network"
	networkCopyName = "network.copy"
	networkMagic    = "PSMPLNET"
	networkFormat   = 1

	serialSize  = 4
	editionSize = serialSize + len(wire.Edition{}.Digest)
	lengthSize  = 2
	// maxNetworkSize holds the longest chain, with ample room for a local file and for rivals.
	maxNetworkSize = frameSize + editionSize + 2*wire.MaxChain*(lengthSize+wire.MaxFile)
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

// LoadNetworkFiles returns the saved files, or none. They say which keys have been replaced, so a file
// that may be intact but can't be read is an error. The copy stands in for one that is missing or damaged.
func (s *Store) LoadNetworkFiles() (NetworkFiles, error) {
	files, damaged, err := s.readNetworkFiles()
	if damaged != nil && err == nil {
		_ = s.replace(networkName+damagedSuffix, damaged) // only evidence
		s.log.Warn("cannot read the saved network file, which is damaged; starting from its copy, or else the local one", "file", s.path(networkName), "recovered", len(files.Signed))
	}
	return files, err
}

// readNetworkFiles also returns the contents of the first file, if that is damaged.
func (s *Store) readNetworkFiles() (files NetworkFiles, damaged []byte, _ error) {
	for _, name := range []string{networkName, networkCopyName} {
		file, err := s.read(name, int64(maxNetworkSize))
		if err == nil {
			files, err = decodeNetworkFiles(file)
		}
		switch {
		case err == nil:
			return files, damaged, nil
		case errors.Is(err, os.ErrNotExist):
		case !errors.Is(err, errDamaged):
			return files, damaged, s.unread(name, err)
		case name == networkName:
			damaged = append([]byte{}, file...)
		}
	}
	return files, damaged, nil
}

// KeptFiles returns the signed files saved in dir, or none. It changes nothing there.
func KeptFiles(dir string) [][]byte {
	files, _, _ := (&Store{dir: dir, disk: systemDisk{}}).readNetworkFiles() // whoever checks settings need not own the directory
	return files.Signed
}

// holds reports whether a file is known to have just these contents.
func (s *Store) holds(name string, files NetworkFiles) bool {
	file, err := s.read(name, int64(maxNetworkSize))
	return err == nil && bytes.Equal(file, networkParts(files)[0])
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
