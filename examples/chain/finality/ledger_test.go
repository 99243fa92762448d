package finality

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/examples/chain/block"
)

var seven = []ed25519.PrivateKey{keyOf(0), keyOf(1), keyOf(2), keyOf(3), keyOf(4), keyOf(5), keyOf(6)}

// rig is one ledger, which a test feeds by hand.
type rig struct {
	*Ledger
	t       testing.TB
	genesis Genesis
	disk    *memory
	finals  []block.Ref
}

func newRig(t testing.TB, key ed25519.PrivateKey, moreLines string) *rig {
	g, err := ParseGenesis(append(signerLines(seven), moreLines...))
	must(t, err)
	r := &rig{t: t, genesis: g, disk: newMemory()}
	r.open(key)
	return r
}

func (r *rig) open(key ed25519.PrivateKey) {
	var err error
	r.Ledger, err = Open(r.genesis, key, r.disk, Application{r.disk.final, func(b *block.Block, _ uint32) error {
		r.finals = append(r.finals, b.Ref)
		return nil
	}})
	must(r.t, err)
}

func (r *rig) propose(payload []byte) *block.Block {
	b, err := r.Propose(time.Time{}, payload)
	must(r.t, err)
	return b
}

func (r *rig) hear(news ...signed) []Want {
	o, err := r.Count(time.Time{}, r.Query(), [][]byte{reply{news: news}.encode()})
	must(r.t, err)
	return o.Wants
}

func (r *rig) signedBy(keys []ed25519.PrivateKey, at step, id block.ID) signed {
	s := r.shown.Load()
	return signWith(keys, s.list, s.height, vote{at, id})
}

func signWith(keys []ed25519.PrivateKey, l list, height uint64, v vote) signed {
	all := signed{vote: v}
	for _, key := range keys {
		all.by = append(all.by, l.sign(key, l.voteText(height, v)))
	}
	return all
}

func (r *rig) extend(keys []ed25519.PrivateKey, payload []byte) {
	r.hear(r.signedBy(keys, stepOf(0, commit), r.propose(payload).ID))
}

func (r *rig) give(w Want, parcel []byte) *Want {
	arrival, err := w.Unpack(parcel)
	must(r.t, err)
	next, err := r.Take(arrival)
	must(r.t, err)
	return next
}

// follow polls one peer and fetches from it until nothing is wanted. It returns the number of requests.
func (r *rig) follow(peer *rig) (requests int) {
	for ; ; requests++ {
		answer, _ := peer.Answer(r.Query())
		o, err := r.Count(time.Time{}, r.Query(), [][]byte{nil, answer})
		if must(r.t, err); len(o.Wants) == 0 {
			return requests
		}
		want := &o.Wants[0]
		for parcel := range peer.Parcels(want.Ref) {
			if want = r.give(*want, parcel); want == nil {
				break
			}
		}
	}
}

func parcelOf(b *block.Block) []byte { return append([]byte{0, 0}, b.Bytes...) }

func TestOnlyATrueCertificateFinalises(t *testing.T) {
	r := newRig(t, maker, "")
	signers, v := r.genesis.first, vote{stepOf(0, commit), r.propose(nil).ID}
	right := signWith(seven[:5], signers, 1, v)
	strangers := append(slices.Clone(seven[:4]), maker)
	theirs, err := ParseGenesis(signerLines(strangers))
	must(t, err)
	for name, wrong := range map[string]signed{
		"four signers":     {v, right.by[:4]},
		"one signer twice": {v, append(right.by[:4:4], right.by[0])},
		"another key":      signWith(strangers, list{signers.chain, 0, theirs.first.keys}, 1, v),
		"an eighth signer": {v, append(right.by[:4:4], signature{7})},
		"another chain":    signWith(seven, list{theirs.Hash(), 0, signers.keys}, 1, v),
		"another height":   signWith(seven, signers, 2, v),
		"another block":    {v, r.signedBy(seven, v.step, rivals[0]).by},
		"a lock's votes":   {v, r.signedBy(seven, stepOf(0, support), v.block).by},
		"two rounds":       {v, append(right.by[:4:4], r.signedBy(seven[4:], stepOf(1, commit), v.block).by...)},
		"a lock":           r.signedBy(seven, stepOf(0, support), v.block),
		"readiness":        r.signedBy(seven, stepOf(1, ready), v.block),
	} {
		for range 100 {
			_, err := r.Count(time.Time{}, r.Query(), slices.Repeat([][]byte{reply{v.block, []signed{wrong}}.encode()}, PollSize))
			must(t, err)
		}
		if len(r.finals) > 0 {
			t.Fatalf("%s has finalised a block", name)
		}
	}
	if r.hear(right); len(r.finals) != 1 {
		t.Error("a true certificate has not")
	}
}

func TestABlockMustFollowTheLastFinalOne(t *testing.T) {
	for _, parent := range []block.Ref{{Height: 0, ID: rivals[0]}, {Height: 1, ID: block.Genesis}} {
		r := newRig(t, seven[6], "")
		b, err := block.Make(maker, parent.ID, parent.Height+1, time.Time{}, nil)
		must(t, err)
		for _, proof := range []signed{{}, r.signedBy(seven, stepOf(0, support), b.ID), r.signedBy(seven, stepOf(0, commit), b.ID)} {
			if r.give(Want{Ref: b.Ref, proof: proof}, parcelOf(b)); r.shown.Load().candidate != none || len(r.finals) > 0 {
				t.Errorf("a block after %v was taken", parent)
			}
		}
	}
}

func TestAVoteIsShownOnlyAfterItsSyncHasReturned(t *testing.T) {
	r := newRig(t, seven[6], "")
	lock := reply{news: []signed{r.signedBy(seven[:5], stepOf(0, support), r.propose(nil).ID)}}.encode()
	r.checkShownOnlyAfterSync(lock, func() bool {
		answer, _ := r.Answer(query{height: 1, lockStep: 1}.encode())
		return len(parseReply(answer).news) > 0
	})
}

// checkShownOnlyAfterSync gives the ledger a reply that makes it write. The first sync fails.
func (r *rig) checkShownOnlyAfterSync(heard []byte, shows func() bool) {
	for _, fault := range []error{errPowerCut, nil} {
		r.disk.sync = func(write func()) error {
			if write(); shows() {
				r.t.Error("it is shown during its sync")
			}
			return fault
		}
		if _, err := r.Count(time.Time{}, r.Query(), [][]byte{heard}); !errors.Is(err, fault) || shows() != (fault == nil) {
			r.t.Errorf("after a sync that gave %v: got %v, and shown is %t", fault, err, shows())
		}
	}
}

func TestABlockIsFinalOnlyAfterItsSyncHasReturned(t *testing.T) {
	r := newRig(t, maker, "")
	certificate := reply{news: []signed{r.signedBy(seven, stepOf(0, commit), r.propose(nil).ID)}}.encode()
	r.checkShownOnlyAfterSync(certificate, func() bool {
		answer, _ := r.Answer(query{height: 1}.encode())
		return parseReply(answer).claimsFinal() || len(r.finals) > 0
	})
}

// A signer on an old disk may have voted at this height before.
func TestASignerThatIsShownToBeBehindOnlyCatchesUp(t *testing.T) {
	for signers, behind := range map[int]bool{4: false, 5: true} {
		r := newRig(t, seven[6], "")
		lock := r.signedBy(seven[:5], stepOf(0, support), r.propose(nil).ID)
		certificate := r.signedBy(seven[:signers], stepOf(1, commit), rivals[0])
		o, err := r.Count(time.Time{}, r.Query(), [][]byte{reply{news: []signed{lock}}.encode(), reply{news: []signed{certificate}}.encode()})
		must(t, err)
		if own := r.shown.Load().own; (own == vote{}) != behind || (len(o.Wants) == 1) != behind {
			t.Errorf("shown the commits of %d signers, it votes %v and wants %d blocks", signers, own, len(o.Wants))
		}
	}
}

func TestARestartKeepsASignersPledgeAndBothBlocks(t *testing.T) {
	r := newRig(t, seven[6], "")
	own, other := r.propose(nil), newRig(t, maker, "").propose(nil)
	for range patientPolls {
		r.hear()
	}
	r.give(r.hear(r.signedBy(seven[:5], stepOf(0, support), other.ID))[0], parcelOf(other))
	r.hear()
	before, right := r.shown.Load(), r.genesis
	if want := (pledge{vote{stepOf(0, commit), other.ID}, other.ID, stepOf(0, support), true, own.ID}); before.pledge != want {
		t.Fatalf("got %+v", before.pledge)
	}

	// It even votes under a wrong genesis file in between.
	r.genesis, _ = ParseGenesis(signerLines(seven[1:]))
	r.open(seven[6])
	r.hear(r.signedBy(seven[1:], stepOf(0, support), r.propose(nil).ID))
	r.genesis = right
	r.open(seven[6])
	after := *r.shown.Load()
	if after.polls = before.polls; !reflect.DeepEqual(&after, before) || after.held(own.ID) == nil || len(r.disk.stands) != 2 {
		t.Errorf("got %+v, want %+v", after, before)
	}
}

// handoverFile returns one that some of the seven have signed.
func handoverFile(t testing.TB, heirs, by []ed25519.PrivateKey) []byte {
	text := append(signerLines(heirs), "serial 1\n"...)
	for _, key := range by {
		line, err := newRig(t, key, "").SignHandover(text)
		must(t, err)
		text = fmt.Appendln(text, line)
	}
	return text
}

var heirs = []ed25519.PrivateKey{keyOf(10), keyOf(11), keyOf(12), keyOf(13)}

func TestANewcomerChecksEveryCertificateAcrossAHandover(t *testing.T) {
	holder, newcomer := newRig(t, seven[0], ""), newRig(t, maker, "")
	holder.extend(seven, nil)
	text := handoverFile(t, heirs, seven[2:])
	_, err := holder.HandOver(text)
	must(t, err)
	holder.extend(seven, nil)
	for range 2*maxRun - 2 {
		holder.extend(heirs[1:], holder.handover) // which counts only once
	}
	if requests := newcomer.follow(holder); requests != 2 || len(holder.finals) != 2*maxRun || !slices.Equal(newcomer.finals, holder.finals) {
		t.Errorf("%d of %d blocks have come by %d requests", len(newcomer.finals), len(holder.finals), requests)
	}

	newcomer.open(maker)
	newcomer.hear(signWith(seven, holder.genesis.first, newcomer.Height(), vote{stepOf(0, commit), newcomer.propose(nil).ID}))
	if pending, err := newcomer.HandOver(text); pending || err != nil || len(newcomer.finals) > 2*maxRun {
		t.Errorf("after a restart the retired signers still count: pending is %t, %v", pending, err)
	}

	holder.disk.certificates[5][50] ^= 1
	doubter := newRig(t, maker, "")
	if doubter.follow(holder); len(doubter.finals) != 4 {
		t.Errorf("with a wrong fifth certificate, %d blocks are final", len(doubter.finals))
	}
}

func TestAReplayedBlockComesWithTheSerialOfItsOwnHeight(t *testing.T) {
	r := newRig(t, seven[0], "")
	r.extend(seven, nil)
	_, err := r.HandOver(handoverFile(t, heirs, seven[2:]))
	must(t, err)
	r.extend(seven, nil)
	r.extend(heirs, r.handover) // which counts only once
	r.extend(heirs, nil)
	want := []uint32{0, 1, 1, 1}
	for executed := range want {
		var got []uint32
		_, err := Open(r.genesis, maker, r.disk, Application{uint64(executed), func(_ *block.Block, serial uint32) error {
			got = append(got, serial)
			return nil
		}})
		if err != nil || !slices.Equal(got, want[executed:]) {
			t.Errorf("after block %d: got the serials %d, %v", executed, got, err)
		}
	}
}

func TestAHandoverNeedsFiveSignaturesOfItsVeryList(t *testing.T) {
	right := handoverFile(t, heirs, seven[:5])
	for name, text := range map[string][]byte{
		"four signers":     handoverFile(t, heirs, seven[:4]),
		"one signer twice": handoverFile(t, heirs, append(seven[:4:4], seven[0])),
		"one more heir":    append(signerLines(seven[:1]), right...),
		"another serial":   bytes.Replace(right, []byte("serial 1"), []byte("serial 2"), 1),
	} {
		r := newRig(t, seven[0], "")
		if _, err := r.HandOver(text); err == nil {
			t.Errorf("%s: the file is taken", name)
		}
		f, err := parseFile(text, "serial", "signature")
		must(t, err)
		r.extend(seven, f.by.append(list{serial: f.serial, keys: f.keys}.append(nil)))
		if s := r.shown.Load(); s.height != 2 || !reflect.DeepEqual(s.list, r.genesis.first) {
			t.Errorf("%s: its block has changed the signers", name)
		}
	}
	if _, err := newRig(t, maker, "").SignHandover(right); err == nil {
		t.Error("a key that is no signer's has signed")
	}
}

func TestBlocksUpToTheBaseAreCheckedByHash(t *testing.T) {
	// oldStore has pending blocks above its final one, as a store from before certificates may.
	oldStore := func(payload string, final uint64) *memory {
		disk := newMemory()
		for height := range uint64(25) {
			b, err := block.Make(maker, disk.blocks[height].ID, height+1, time.Time{}, []byte(payload))
			must(t, errors.Join(err, disk.Save(Change{Block: b, Final: final})))
		}
		return disk
	}
	base := fmt.Sprintln("base 20", oldStore("", 20).Final().ID)
	upgraded := func(disk *memory) *rig {
		r := newRig(t, maker, base)
		r.disk = disk
		r.open(maker)
		return r
	}
	holder := upgraded(oldStore("", 18))
	holder.extend(seven, []byte("new"))
	for name, r := range map[string]*rig{"a newcomer": upgraded(newMemory()), "one with other pending blocks": upgraded(oldStore("rival", 0))} {
		r.follow(holder)
		if len(r.finals) != 21 || !slices.Equal(r.finals[18:], holder.finals) || r.finals[0] != holder.disk.blocks[1].Ref {
			t.Errorf("%s has finalised %v", name, r.finals)
		}
	}

	for name, disk := range map[string]*memory{"passes": oldStore("", 21), "contradicts": oldStore("rival", 20)} {
		if _, err := Open(holder.genesis, maker, disk, Application{}); err == nil || !strings.Contains(err.Error(), "base") {
			t.Errorf("a store that %s the base: %v", name, err)
		}
	}
	forked := upgraded(oldStore("rival", 19))
	if _, err := forked.Take(Arrival{block: holder.disk.blocks[20]}); err == nil || forked.disk.final != 19 {
		t.Errorf("a store that contradicts the base's parent: %v", err)
	}
}
