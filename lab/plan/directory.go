package plan

import (
	"encoding/binary"
	"math/bits"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/lab/network"
)

// Owner is who holds an address.
type Owner struct {
	// Index is its place in Plan.Nodes or, if it is Fake, in Plan.Fakes followed by Plan.Spares.
	Index int
	Link  network.Link
}

// Fake reports whether the owner is one of the attackers' identities.
func (o Owner) Fake() bool { return o.Link.Attacker() }

// Directory maps addresses to their owners. It is a hash table laid out in plain
// bytes, so that a host can write it to a file once and its processes can map
// that file and convert it back, with no plan of their own.
type Directory []byte

// A slot is half a cache line:
//
//	0     8     16    18    19      20      24      28     30
//	| Hi  | Lo  | port | use | place | index | faults | delay | loss |
//
// Slots are placed by IP address and port, except that a node behind a
// symmetric NAT, which owns every port of its address, is placed under port 0.
const slotSize = 32

// Every slot, used or not, says whether port 0 is worth a second look-up. That
// keeps a miss to one probe in most plans, without a header.
const (
	slotUsed    = 1 << 0
	slotAnyPort = 1 << 1
)

// odd is a multiplier that scatters addresses.
const odd = 0x9e3779b97f4a7c15

var le = binary.LittleEndian

// HonestDirectory returns a Directory without the fakes, which is a quarter of the size.
func (p *Plan) HonestDirectory() Directory { return newDirectory(p.Nodes, nil) }

func newDirectory(nodes []Node, fakes []Fake) Directory {
	slots := 1 << bits.Len(uint(len(nodes)+len(fakes))*3/2)
	d := make(Directory, slots*slotSize)
	anyPort := false
	for i := range nodes {
		n := &nodes[i]
		key := n.Addr
		if n.NAT == network.Symmetric {
			key.Port, anyPort = 0, true
		}
		d.insert(key, Owner{i, n.Link})
	}
	for i := range fakes {
		d.insert(fakes[i].Addr, Owner{Index: i})
	}
	for at := 0; anyPort && at < len(d); at += slotSize {
		d[at+18] |= slotAnyPort
	}
	return d
}

func (d Directory) insert(h prefix.Host, o Owner) {
	slot := d.find(h)
	le.PutUint64(slot[0:], h.Hi)
	le.PutUint64(slot[8:], h.Lo)
	le.PutUint16(slot[16:], h.Port)
	slot[18], slot[19] = slotUsed, o.Link.Place
	le.PutUint32(slot[20:], uint32(o.Index))
	le.PutUint32(slot[24:], o.Link.Faults)
	le.PutUint16(slot[28:], o.Link.DelayMS)
	le.PutUint16(slot[30:], o.Link.Loss)
}

// Lookup returns the owner of an address. It does not allocate.
func (d Directory) Lookup(h prefix.Host) (Owner, bool) {
	slot := d.find(h)
	if slot[18] == slotAnyPort {
		h.Port = 0
		slot = d.find(h)
	}
	if slot[18]&slotUsed == 0 {
		return Owner{}, false
	}
	link := network.Link{Faults: le.Uint32(slot[24:]), DelayMS: le.Uint16(slot[28:]), Loss: le.Uint16(slot[30:]), Place: slot[19]}
	return Owner{int(le.Uint32(slot[20:])), link}, true
}

// find returns the slot that holds h, or else the free one where it belongs.
func (d Directory) find(h prefix.Host) *[slotSize]byte {
	hi, lo := bits.Mul64(h.Hi*odd^h.Lo^uint64(h.Port)<<48, odd)
	mask := uint64(len(d) - 1)
	for at := (hi ^ lo) * slotSize & mask; ; at = (at + slotSize) & mask {
		slot := (*[slotSize]byte)(d[at:])
		if slot[18]&slotUsed == 0 || le.Uint64(slot[8:]) == h.Lo && le.Uint16(slot[16:]) == h.Port && le.Uint64(slot[0:]) == h.Hi {
			return slot
		}
	}
}
