package gossip

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
)

const (
	// lateTime is the age from which a copy is dropped here. Gossipsub knows younger ones itself, and counts them.
	lateTime = time.Minute
	// maxNotes bounds each half of the table. A message takes two, so a half holds 20 minutes of 200 a second.
	maxNotes = 480_000
)

// delivered keeps late copies of a message from gossipsub, which forgets it after two minutes. A longer time for
// gossipsub's own table would do that too, but that has no bound, and also keeps the junk that validators reject.
type delivered struct {
	remember time.Duration
	seed     maphash.Seed
	epoch    time.Time
	mu       sync.Mutex
	// These have when each hash of an ID or of a message was noted. The newer half began at turned.
	newer, older map[uint64]time.Duration
	turned       time.Duration
}

func newDelivered(remember time.Duration) *delivered {
	return &delivered{remember: remember, seed: maphash.MakeSeed(), epoch: time.Now(), newer: map[uint64]time.Duration{}}
}

func (d *delivered) ofID(id string) uint64 { return maphash.String(d.seed, id) }

// ofMessage goes by the content, for where gossipsub has not yet made the application's ID of that.
func (d *delivered) ofMessage(m *pb.Message) uint64 {
	return maphash.Comparable(d.seed, [...]uint64{
		maphash.String(d.seed, m.GetTopic()), maphash.Bytes(d.seed, m.GetFrom()), maphash.Bytes(d.seed, m.GetSeqno()), maphash.Bytes(d.seed, m.GetData()),
	})
}

func (d *delivered) note(hash uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Since(d.epoch)
	if len(d.newer) >= maxNotes || now-d.turned >= d.remember {
		d.newer, d.older, d.turned = map[uint64]time.Duration{}, d.newer, now
	}
	d.newer[hash] = now
}

// age returns how long ago a hash was noted, if it is remembered.
func (d *delivered) age(hash uint64) (_ time.Duration, remembered bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	at, ok := d.newer[hash]
	if !ok {
		at, ok = d.older[hash]
	}
	age := time.Since(d.epoch) - at
	return age, ok && age < d.remember
}

func (d *delivered) isLate(hash uint64) bool {
	age, remembered := d.age(hash)
	return remembered && age >= lateTime
}

// sift takes late announcements out of an RPC, and late copies that are equal in every byte, which spares the validators. It also takes out messages whose
// author and number are too long, since gossipsub would keep those for minutes as their ID.
func (d *delivered) sift(rpc *pubsub.RPC) {
	rpc.Publish = slices.DeleteFunc(rpc.GetPublish(), func(m *pb.Message) bool {
		return len(m.GetFrom())+len(m.GetSeqno()) > maxID || d.isLate(d.ofMessage(m))
	})
	for _, a := range rpc.GetControl().GetIhave() {
		a.MessageIDs = slices.DeleteFunc(a.GetMessageIDs(), func(id string) bool { return d.isLate(d.ofID(id)) })
	}
}
