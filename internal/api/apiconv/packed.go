package apiconv

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/tessellate/peersample"
)

// The places of a packed peer's fields, which sampler.proto lists.
const (
	atAddress     = 32
	atPort        = atAddress + 16
	atRange       = atPort + 2
	atBits        = atRange + 16
	atAS          = atBits + 1
	atAge         = atAS + 4
	atExpiry      = atAge + 4
	atKeepUntil   = atExpiry + 8
	atServicePort = atKeepUntil + 8
	atKeyLength   = atServicePort + 2
	atKey         = atKeyLength + 1
)

// packedSize is that of a peer with a usual service key.
const packedSize = atKey + 32

func appendPacked(b []byte, p *peersample.Peer, streamed bool) []byte {
	var r [atKey]byte
	order, key := binary.BigEndian, p.ServiceKey.Bytes()
	*(*[32]byte)(r[:]) = p.ID
	*(*[16]byte)(r[atAddress:]) = p.Addr.Addr().As16()
	order.PutUint16(r[atPort:], p.Addr.Port())
	if p.Prefix.Range.IsValid() {
		*(*[16]byte)(r[atRange:]) = p.Prefix.Range.Addr().As16()
		r[atBits] = byte(p.Prefix.Range.Bits())
	}
	order.PutUint32(r[atAS:], p.Prefix.AS)
	order.PutUint32(r[atAge:], uint32(p.Age.Milliseconds()))
	order.PutUint64(r[atExpiry:], uint64(p.ExpiresAt.UnixNano()))
	if streamed {
		order.PutUint64(r[atKeepUntil:], uint64(p.KeepUntil.UnixNano()))
	}
	order.PutUint16(r[atServicePort:], p.ServicePort)
	r[atKeyLength] = byte(len(key))
	return append(append(b, r[:]...), key...)
}

// unpack reads the first peer of r, and returns the rest.
func unpack(p *peersample.Peer, r []byte) (rest []byte, err error) {
	if len(r) < atKey || len(r) < atKey+int(r[atKeyLength]) {
		return nil, errors.New("it is cut short")
	}
	order, end := binary.BigEndian, atKey+int(r[atKeyLength])
	address := func(at int) netip.Addr { return netip.AddrFrom16([16]byte(r[at:])).Unmap() }
	*p = peersample.Peer{
		ID:          peersample.ID(r),
		Addr:        netip.AddrPortFrom(address(atAddress), order.Uint16(r[atPort:])),
		Prefix:      peersample.Prefix{AS: order.Uint32(r[atAS:])},
		Age:         time.Duration(order.Uint32(r[atAge:])) * time.Millisecond,
		ExpiresAt:   time.Unix(0, int64(order.Uint64(r[atExpiry:]))).UTC(),
		ServicePort: order.Uint16(r[atServicePort:]),
	}
	if r[atBits] != 0 {
		p.Prefix.Range = netip.PrefixFrom(address(atRange), int(r[atBits]))
	}
	if until := order.Uint64(r[atKeepUntil:]); until != 0 {
		p.KeepUntil = time.Unix(0, int64(until)).UTC()
	}
	p.ServiceKey, err = peersample.NewServiceKey(r[atKey:end])
	return r[end:], err
}

func unpackAll(records []byte) (peers []peersample.Peer, err error) {
	count := 0
	for at := 0; at+atKeyLength < len(records); at += atKey + int(records[at+atKeyLength]) {
		count++
	}
	peers = slices.Grow(peers, count)
	for len(records) > 0 && err == nil {
		peers = append(peers, peersample.Peer{})
		records, err = unpack(&peers[len(peers)-1], records)
	}
	return peers, err
}
