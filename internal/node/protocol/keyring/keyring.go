// Package keyring keeps a secret or a hash chain for each host of a node's memory, so that
// later handshakes need no public-key work at either end. Nothing of it is ever written to a disk.
//
// An attacker with endless keys and addresses wants to fill the table, or to push honest hosts out of it. So a host
// has an entry only while it has one of its prefix's few places in the memory, and no prefix can take another's room.
// One who changes its ID at each meeting wants agreements made in vain. So such a prefix gets no new entry for a day.
// A thief wants a stolen secret to last. So each ends within a day of its agreement, however often it is used.
package keyring

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/seal"
	"github.com/tessellate/peersample/internal/node/protocol/sign"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

const (
	// KeyTime is how long a secret is used. It is wiped within sweepTime after that.
	KeyTime, sweepTime = 23 * time.Hour, 10 * time.Minute
	// All the offers of one ShareTime have the same share. Whoever steals its secret can pass as any ID until then.
	ShareTime = 30 * time.Second
	// maxEntries take 3.5 MiB. A node among 50,000 uses two fifths of them.
	maxEntries = math.MaxUint16
)

// Key is what is kept for a host.
type Key struct {
	ID     sign.Key
	Secret seal.Secret
	Ticket wire.Ticket
	// ServiceKey is the length of the host's, for which a short Challenge must leave room.
	ServiceKey int
	// Chained says that the Secret is a Chain.
	Chained bool
}

// Chain is for a key that is Chained.
func (k *Key) Chain() *seal.Chain { return (*seal.Chain)(&k.Secret) }

// Share is one that the node offers.
type Share struct {
	seal.Share
	Ticket wire.Ticket
	number uint16
}

// Ring is not safe for concurrent use.
type Ring struct {
	memory *memory.Memory
	random *rand.Rand
	// table is nil until the first share.
	*table
	// marks tells the hosts of a prefix apart.
	marks keyed.Hash
	// used is how many entries have ever been, and free the first of those that no longer are.
	used, free uint16
	// share is nil from shareUntil on. Shares counts them.
	share               *Share
	shares              uint16
	shareUntil, sweepAt time.Duration
}

// table has no pointers, and is used from its start on, so the system supplies only the pages that are needed.
type table struct {
	// first leads from a cell of the memory to the chain of its hosts' entries. The entry 0 is none.
	first [memory.Capacity]uint16
	// batches outlast KeyTime, and their count divides that of a share's numbers.
	batches [4096]batch
	entries [maxEntries + 1]entry
}

// batch is what all the secrets that were agreed under one share have in common.
type batch struct {
	ticket wire.Ticket
	// until is in seconds.
	until  int32
	number uint16
}

// entry is a host's, or bars its prefix from new ones. It then has no secret, and the prefix's mark.
type entry struct {
	id     sign.Key
	secret seal.Secret
	// mark has the length of the service key in its low byte, and there too the bit chained.
	mark        uint32
	batch, next uint16
}

const chained = 0x80

// New returns an empty ring for the hosts of a memory. It draws nothing until the first share.
func New(memory *memory.Memory, random *rand.Rand) *Ring {
	return &Ring{memory: memory, random: random}
}

// Share returns the one to offer now.
func (r *Ring) Share(now time.Duration) *Share {
	if r.table == nil {
		r.table, r.marks = newTable(r), keyed.New(r.random)
	}
	if r.share == nil || now >= r.shareUntil {
		var secret [32]byte
		for i := 0; i < len(secret); i += 8 {
			binary.LittleEndian.PutUint64(secret[i:], r.random.Uint64())
		}
		share := seal.NewShare(secret)
		r.shares++
		r.share, r.shareUntil = &Share{share, seal.TicketOf(share.Public), r.shares}, now+ShareTime
		*r.batchOf(r.shares) = batch{r.share.Ticket, int32((now + KeyTime) / time.Second), r.shares}
	}
	return r.share
}

func (r *Ring) batchOf(number uint16) *batch { return &r.batches[int(number)%len(r.batches)] }

func (r *Ring) lasts(now time.Duration, e *entry) bool {
	b := r.batchOf(e.batch)
	return b.number == e.batch && now < time.Duration(b.until)*time.Second
}

func (r *Ring) markOf(h prefix.Host) uint32 {
	return uint32(r.marks.Sum(h.Hi, h.Lo, uint64(h.Port))) &^ math.MaxUint8
}

func (r *Ring) barOf(key prefix.Key) uint32 { return r.markOf(prefix.Host{Lo: uint64(key)}) }

// entryOf returns nil if none with that mark lasts.
func (r *Ring) entryOf(now time.Duration, cell memory.Cell, mark uint32) *entry {
	for i := r.first[cell]; i != 0; i = r.entries[i].next {
		if e := &r.entries[i]; e.mark&^math.MaxUint8 == mark && r.lasts(now, e) {
			return e
		}
	}
	return nil
}

// Take returns what is kept for a host, or nil, and whether a new secret would be kept for it. It never returns a chain's link twice.
func (r *Ring) Take(now time.Duration, key prefix.Key, h prefix.Host) (_ *Key, keeps bool) {
	cell, remembered := r.memory.CellOf(key, h)
	if !remembered || r.table == nil {
		return nil, remembered
	}
	keeps = r.entryOf(now, cell, r.barOf(key)) == nil
	e := r.entryOf(now, cell, r.markOf(h))
	if e == nil || e.secret == (seal.Secret{}) || e.mark&chained != 0 && !(*seal.Chain)(&e.secret).Advance() {
		return nil, keeps
	}
	return &Key{e.id, e.secret, r.batchOf(e.batch).ticket, int(e.mark % chained), e.mark&chained != 0}, keeps
}

// Replace notes that a host has proved an ID by a long Answer. If that has left a secret or a chain, the key has it,
// and the share dates it. Otherwise the share is nil, and whatever was kept is dropped.
func (r *Ring) Replace(now time.Duration, key prefix.Key, h prefix.Host, proved Key, share *Share) {
	cell, remembered := r.memory.CellOf(key, h)
	if !remembered || r.table == nil {
		return
	}
	barred := r.entryOf(now, cell, r.barOf(key)) != nil
	if e := r.entryOf(now, cell, r.markOf(h)); e != nil && e.id != proved.ID && !barred {
		e.secret, e.mark = seal.Secret{}, r.barOf(key)
		return
	}
	if r.prune(now, cell, h); share == nil || barred || r.free == 0 && r.used == maxEntries {
		return
	}
	i := r.free
	if i == 0 {
		r.used++
		i = r.used
	}
	r.free = r.entries[i].next
	r.entries[i] = entry{proved.ID, proved.Secret, r.markOf(h) | uint32(proved.ServiceKey), share.number, r.first[cell]}
	if r.first[cell] = i; proved.Chained {
		r.entries[i].mark |= chained
	}
}

// prune wipes a cell's entries that have expired or whose hosts have left the memory, and that of one host.
func (r *Ring) prune(now time.Duration, cell memory.Cell, without prefix.Host) {
	key, hosts := r.memory.Hosts(cell, make([]prefix.Host, 0, memory.Places))
	for link := &r.first[cell]; *link != 0; {
		e := &r.entries[*link]
		isOwner := func(h prefix.Host) bool { return h != without && r.markOf(h) == e.mark&^math.MaxUint8 }
		if r.lasts(now, e) && (slices.ContainsFunc(hosts, isOwner) || e.mark == r.barOf(key)) {
			link = &e.next
			continue
		}
		*e, *link, r.free = entry{next: r.free}, e.next, *link
	}
}

// Expire ends every secret now.
func (r *Ring) Expire() {
	if r.table != nil {
		clear(r.batches[:])
		r.share, r.sweepAt = nil, math.MinInt64
	}
}

// Advance drops the secrets that are no longer of use.
func (r *Ring) Advance(now time.Duration) {
	if now >= r.shareUntil {
		r.share = nil
	}
	if r.table == nil || now < r.sweepAt {
		return
	}
	r.sweepAt = now + sweepTime
	for cell, first := range &r.first {
		if first != 0 {
			r.prune(now, memory.Cell(cell), prefix.Host{})
		}
	}
}
