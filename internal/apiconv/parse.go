package apiconv

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

// ParseRound is the inverse of AppendRound, with ages cut to milliseconds. It
// makes two allocations and one for each service key, where going through a
// message makes ten for each peer. A fuzz test holds it to protobuf's reading.
func ParseRound(b []byte) (round peersample.Round, err error) {
	count := 0
	for f := (fields{bytes: b}); f.nextPeer(); {
		count++
	}
	if count > peersample.MaxCount {
		return round, fmt.Errorf("the reply has %d peers", count)
	}
	round.Peers = make([]peersample.Peer, count)
	f := fields{bytes: b, text: string(b)}
	// A large round repeats its peers in order, so one that is spelt like the
	// next of the earlier ones is copied.
	earlier, copied := fields{bytes: b}, 0
	earlier.nextPeer()
	for i := 0; f.next(); {
		switch f.tag {
		case 1<<3 | bytesField:
			if copied < i && bytes.Equal(f.value(), earlier.value()) {
				round.Peers[i] = round.Peers[copied]
				copied++
				earlier.nextPeer()
			} else if err := parsePeer(&round.Peers[i], f.inner()); err != nil {
				return peersample.Round{}, fmt.Errorf("peer %d of the reply: %w", i+1, err)
			}
			i++
		case 2 << 3:
			round.Distinct = int(int32(f.number))
		case 3<<3 | fixedField:
			round.Reach = math.Float64frombits(f.number)
		case 4 << 3:
			round.Partial = f.number != 0
		}
	}
	if f.err != nil {
		return peersample.Round{}, f.err
	}
	return round, nil
}

func parsePeer(p *peersample.Peer, f fields) (err error) {
	var id, key []byte
	var address, prefix, service string
	var seconds, nanos uint64
	for f.next() {
		switch value := f.inner(); f.tag {
		case 1<<3 | bytesField:
			id = value.bytes
		case 2<<3 | bytesField:
			address = value.text
		case 3<<3 | bytesField:
			prefix = value.text
		case 4 << 3:
			p.Age = time.Duration(uint32(f.number)) * time.Millisecond
		case 5<<3 | bytesField:
			for value.next() {
				switch value.tag {
				case 1 << 3:
					seconds = value.number
				case 2 << 3:
					nanos = value.number
				}
			}
			err = cmp.Or(err, value.err)
		case 6<<3 | bytesField:
			service = value.text
		case 7<<3 | bytesField:
			key = value.bytes
		}
	}
	if err = cmp.Or(err, f.err); err != nil {
		return err
	}
	p.ExpiresAt = time.Unix(int64(seconds), int64(int32(nanos))).UTC()
	if got, err := hex.AppendDecode(p.ID[:0], id); err != nil || len(got) != len(p.ID) {
		return fmt.Errorf("%q is no node ID", id)
	}
	if p.Addr, err = netip.ParseAddrPort(address); err != nil {
		return err
	}
	if p.Prefix, err = peersample.ParsePrefix(prefix); err != nil {
		return err
	}
	return parseService(p, service, key)
}

func parseService(p *peersample.Peer, address string, hexKey []byte) error {
	if address != "" {
		service, err := netip.ParseAddrPort(address)
		if err != nil {
			return err
		}
		if service.Addr() != p.Addr.Addr() {
			return errors.New("the service address is not on the verified IP")
		}
		p.ServicePort = service.Port()
	}
	key, err := hex.AppendDecode(make([]byte, 0, peersample.MaxServiceKey), hexKey)
	if err != nil {
		return fmt.Errorf("service key: %w", err)
	}
	p.ServiceKey, err = peersample.NewServiceKey(key)
	return err
}

// ParseEvent reads a StreamRoundsResponse. One without a round has a refusal.
func ParseEvent(b []byte) (number uint64, round peersample.Round, refusal, err error) {
	var result fields
	f := fields{bytes: b}
	for f.next() {
		switch f.tag {
		case 1 << 3:
			number = f.number
		case 2<<3 | bytesField, 3<<3 | bytesField:
			result = fields{bytes: f.value(), tag: f.tag}
		}
	}
	if result.tag == 2<<3|bytesField {
		round, err = ParseRound(result.bytes)
	} else {
		var m pb.Refusal
		err = proto.Unmarshal(result.bytes, &m)
		refusal = DecodeRefusal(&m)
	}
	return number, round, refusal, cmp.Or(f.err, err)
}

// A tag is a field's number, shifted by three bits, and its type: one of these,
// or zero for an integer.
const (
	fixedField = uint64(protowire.Fixed64Type)
	bytesField = uint64(protowire.BytesType)
)

// fields walks a message, and skips what only a newer daemon knows.
type fields struct {
	// text is empty, or bytes as a string, so that no field needs its own copy.
	bytes []byte
	text  string
	err   error

	// The present field: its value is a number, or lies from start to end.
	tag, number uint64
	start, end  int
}

func (f *fields) next() bool {
	if f.end == len(f.bytes) {
		return false
	}
	field, kind, size := protowire.ConsumeTag(f.bytes[f.end:])
	var value []byte
	if size > 0 {
		f.tag, f.end = protowire.EncodeTag(field, kind), f.end+size
		switch rest := f.bytes[f.end:]; kind {
		case protowire.VarintType:
			f.number, size = protowire.ConsumeVarint(rest)
		case protowire.Fixed64Type:
			f.number, size = protowire.ConsumeFixed64(rest)
		case protowire.BytesType:
			value, size = protowire.ConsumeBytes(rest)
		default:
			size = protowire.ConsumeFieldValue(field, kind, rest)
		}
	}
	if size < 0 {
		f.err = protowire.ParseError(size)
		return false
	}
	f.end += size
	f.start = f.end - len(value)
	return true
}

// nextPeer moves to the next peer of a round.
func (f *fields) nextPeer() bool {
	for f.next() {
		if f.tag == 1<<3|bytesField {
			return true
		}
	}
	return false
}

func (f *fields) value() []byte { return f.bytes[f.start:f.end] }

// inner returns the present field's bytes, to be used or walked in turn.
func (f *fields) inner() fields {
	inner := fields{bytes: f.value()}
	if f.text != "" {
		inner.text = f.text[f.start:f.end]
	}
	return inner
}
