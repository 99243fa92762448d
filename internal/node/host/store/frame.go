package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// Every file is framed alike, and later formats must keep the frame, so that an
// older program can tell a newer file from a damaged one:
//
//	magic(8) format(1) body CRC-32C(4)
//
// Numbers are big-endian.
const (
	// The key keeps the first format, so that going back a release never loses it.
	keyFormat    = 1
	memoryFormat = 9
	keyMagic     = "PSMPLKEY"
	memoryMagic  = "PSMPLMEM"
	frameSize    = len(keyMagic) + 1 + crc32.Size
)

var (
	errDamaged = errors.New("damaged")
	errFormat  = errors.New("written by another version of peersample")

	order      = binary.BigEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// startFrame begins a file with room for a body of the given size.
func startFrame(magic string, format byte, size int) []byte {
	return append(append(make([]byte, 0, frameSize+size), magic...), format)
}

func endFrame(b []byte) []byte { return append(b, checksum(b)...) }

// checksum returns the end of the file that begins with these parts.
func checksum(parts ...[]byte) []byte {
	var sum uint32
	for _, part := range parts {
		sum = crc32.Update(sum, castagnoli, part)
	}
	return order.AppendUint32(nil, sum)
}

// openFrame checks a file and returns its body and its format, which is from 1 to newest.
func openFrame(magic string, newest byte, file []byte) (body []byte, format byte, err error) {
	if len(file) < frameSize || !bytes.HasPrefix(file, []byte(magic)) {
		return nil, 0, fmt.Errorf("%w: it does not start as it should", errDamaged)
	}
	end := len(file) - crc32.Size
	if crc32.Checksum(file[:end], castagnoli) != order.Uint32(file[end:]) {
		return nil, 0, fmt.Errorf("%w: the checksum is wrong", errDamaged)
	}
	format = file[len(magic)]
	if format < 1 || format > newest {
		return nil, 0, fmt.Errorf("%w: it has format %d, and this one reads up to %d", errFormat, format, newest)
	}
	return file[len(magic)+1 : end], format, nil
}
