// Package pipe carries calls of one API method without HTTP around each, which costs
// a sleeping process several times what the call does. The client asks for an upgrade:
//
//	GET /peersample.v1.SamplerService/TakeQueries HTTP/1.1
//	Connection: upgrade
//	Upgrade: pipe+json                  or pipe+proto
//
// After the reply 101, requests and their replies take turns, each in the frame of a gRPC message:
//
//	failed (1), length (4), message     a Failure if failed is 1
//
// A stream has many replies to its request, and ends with a Failure. Hanging up cancels a call.
//
// A client that sends the header Peersample-Paced, and gets it back with the 101, sets the pace of its
// stream: after each reply but a single vote, nothing more is drawn until it has sent a frame for that reply, which
// it may do ahead. The frame is empty, or has 32 zero bytes for each round or result that the client has dropped
// unused. With one byte more it only reports those, and asks for nothing.
package pipe

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	// Protocol and the name of a codec make the value of the header Upgrade.
	Protocol = "pipe+"
	// PacedHeader asks for a paced stream, and grants it.
	PacedHeader = "Peersample-Paced"
	headerSize  = 5
)

// Codec writes and reads messages. Unmarshal must keep no part of its data.
type Codec interface {
	MarshalAppend(b []byte, message any) ([]byte, error)
	Unmarshal(data []byte, message any) error
}

// Append adds a message's frame to b.
func Append(b []byte, codec Codec, message any, failed bool) ([]byte, error) {
	start := len(b)
	framed, err := codec.MarshalAppend(append(b, make([]byte, headerSize)...), message)
	if err != nil {
		return b, err
	}
	if failed {
		framed[start] = 1
	}
	binary.BigEndian.PutUint32(framed[start+1:], uint32(len(framed)-start-headerSize))
	return framed, nil
}

const (
	// missedSize is what a missed round takes in a paced frame.
	missedSize = 32
	// mostMissed keeps a frame within the limit on requests. No seat has to rest for so many rounds.
	mostMissed = 500
)

// Ask is the frame in which a paced reader asks for an event, and reports missed rounds.
type Ask struct {
	// Missed rounds were dropped.
	Missed    int
	WantsMore bool
}

// AppendAsk adds one.
func AppendAsk(b []byte, p Ask) []byte {
	message := make([]byte, min(p.Missed, mostMissed)*missedSize)
	if !p.WantsMore {
		message = append(message, 0)
	}
	return append(binary.BigEndian.AppendUint32(append(b, 0), uint32(len(message))), message...)
}

// ParseAsk reads the message of a frame that AppendAsk has made.
func ParseAsk(message []byte) Ask {
	return Ask{Missed: len(message) / missedSize, WantsMore: len(message)%missedSize == 0}
}

// Read returns the next frame's message, in buffer if that has room.
func Read(from io.Reader, buffer []byte, limit int) (message []byte, failed bool, _ error) {
	header := slices.Grow(buffer[:0], headerSize)[:headerSize]
	if _, err := io.ReadFull(from, header); err != nil {
		return nil, false, err
	}
	failed, size := header[0] != 0, int64(binary.BigEndian.Uint32(header[1:]))
	if size > int64(limit) {
		return nil, false, fmt.Errorf("%w: it has %d bytes, and the limit is %d", ErrTooLarge, size, limit)
	}
	message = slices.Grow(header[:0], int(size))[:size]
	_, err := io.ReadFull(from, message)
	return message, failed, err
}

// ErrTooLarge is wrapped by the error of Read for a frame over its limit.
var ErrTooLarge = errors.New("the message is too large")
