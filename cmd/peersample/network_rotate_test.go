//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/tessellate/peersample/internal/node/policy/netfile"
)

// apart gives each publisher a folder, and a node that never hears from the others'.
func apart(t *testing.T) (at func(folder int, commands string) result) {
	first := found(t, 1)
	desks := []desk{first, newDesk(t), newDesk(t)}
	for _, d := range desks[1:] {
		d.grow(1, "--network-file", filepath.Join(first.dir, "tessellate.signed"))
	}
	return func(folder int, commands string) result {
		key := first.key([]string{"alice", "bob", "carol"}[folder])
		return desks[folder].shell(fmt.Sprintf("key=%q; mail=%q\n%s", key, first.dir, commands))
	}
}

// abandonFlags finds what a key that refuses to sign tells the maker to add.
var abandonFlags = regexp.MustCompile(`( --abandon \S+)+`)

// Each publisher drafts, signs and publishes at random, and does as she is told. Only --force lets a node that is cut off publish at all.
func TestAllChangesThatSignersCompleteWhileCutOffFromEachOtherConverge(t *testing.T) {
	t.Parallel()
	rivalries := 0
	for seed := range uint64(5) {
		at, random := apart(t), rand.New(rand.NewPCG(seed, 0))
		first := at(0, "for i in 0 1 2; do peersample keygen new$i.key > new$i.pub; done; cat tessellate.signed").out
		var told [3]string
		var changes []*netfile.File
		for step, maker := 0, 0; step < 30; step++ {
			names := []string{"alice", "bob", "carol", "new0", "new1", "new2"}
			r := at(maker, fmt.Sprintf("peersample network rotate --key $key --remove $mail/%s.pub --add $mail/new%d.key %s", names[random.IntN(3)], maker, told[maker]))
			for i, name := range names {
				if r.code == 0 && (i%3 == maker || random.IntN(2) == 0) {
					r = at(maker, fmt.Sprintf("peersample sign --key $mail/%s.key %s", name, tempFile(t, r.out)))
				}
			}
			if flags := abandonFlags.FindString(r.err); flags != "" {
				told[maker] += flags
				continue
			}
			made := maker
			maker = random.IntN(3)
			if r.code != 0 || at(made, "peersample publish --force "+tempFile(t, r.out)).code != 0 {
				continue
			}
			f, err := netfile.Parse([]byte(at(made, "peersample network show").out))
			check(t, err)
			if slices.ContainsFunc(changes, func(other *netfile.File) bool { return other.From() == f.From() }) {
				rivalries++
			}
			changes, told[made] = append(changes, f), ""
		}
		wantAgreement(t, first, changes, random)
	}
	t.Logf("%d changes had a rival", rivalries)
	if rivalries < 3 {
		t.Error("that shows too little")
	}
}

// wantAgreement demands that a node ends with the last of some changes, in whichever order it hears of them.
func wantAgreement(t *testing.T, first string, changes []*netfile.File, random *rand.Rand) {
	t.Helper()
	local, err := netfile.Parse([]byte(first))
	check(t, err)
	for range 10 {
		node := netfile.NewChain(local, true, nil)
		for range changes {
			for _, i := range random.Perm(len(changes)) {
				_ = node.Take(changes[i].Signed) // it may be early or late
			}
		}
		if last := changes[len(changes)-1]; node.Rank() != last.Rank() {
			t.Fatalf("a node stays at\n%s\nand refuses\n%s", node.Newest().Text, last.Text)
		}
	}
}

// Alice and bob have signed her draft when she goes missing.
func TestAnAbandonedDraftPreventsNoChange(t *testing.T) {
	t.Parallel()
	at := apart(t)
	at(0, "peersample network rotate --key $key --timer a.key > typo; peersample network rotate --key $key --timer b.key > $mail/first").expect(t, 0)
	at(1, "peersample sign --key $key $mail/first > $mail/first.signed").expect(t, 0)
	at(1, "peersample publish --force $mail/first.signed").expect(t, exitFailed, "proposal.key is not here")
	at(1, "peersample check --state . --network-file $mail/first.signed").expect(t, exitFailed, "it is a draft")

	const second = "peersample network rotate --key $key --remove $mail/alice.pub --add dave.key > $mail/second"
	at(2, second).expect(t, 0)
	at(1, "ln -s $key link; peersample sign --key link $mail/second").expect(t, exitFailed, "would split the network")
	refusal := at(1, "peersample sign --key $key $mail/second")
	refusal.expect(t, exitFailed, "would split the network")
	at(2, second+" --abandon 250").expect(t, exitFailed, "leaps from rotation 1 to 251")
	at(2, second+" --abandon 2").expect(t, 0)
	at(1, "peersample sign --key $key $mail/second").expect(t, exitFailed, "would split the network")
	at(2, second+abandonFlags.FindString(refusal.err)).expect(t, 0)
	at(1, "peersample sign --key $key $mail/second > $mail/second.signed").expect(t, 0)
	at(2, "peersample publish --force $mail/second.signed; cp rotation-2.signed $mail/won").expect(t, 0, "is in force")

	// She is back, and insists.
	at(0, "peersample publish $mail/first.signed").expect(t, exitFailed, "may have missed a file")
	at(0, "peersample publish --force $mail/first.signed; peersample publish --force won; peersample network show").expect(t, 0, "rotation = 3")
}

func TestADraftCountsOnlyOnceItsMakerHasPublishedIt(t *testing.T) {
	t.Parallel()
	for _, draft := range []string{
		"peersample network set --force --key $key min-prefixes=160 > draft",
		"sed '/^#/d; /^$/,$d; s/^serial = 1/serial = 2/; s/^min-prefixes = 8/min-prefixes = 160/' tessellate.signed > edited; peersample sign --key $key edited > draft",
	} {
		at := apart(t)
		at(0, draft+"; peersample sign --key bob.key draft > signed").expect(t, 0)
		at(0, "peersample publish signed").expect(t, exitFailed, "would halt")
		at(1, "peersample publish --force $mail/signed").expect(t, exitFailed, "draft.key is not here")
		at(1, "peersample run --state fresh --api unix:fresh.sock --listen 127.0.0.1:0 --network-file $mail/signed").expect(t, exitFailed, "it is a draft")
		at(0, "peersample publish --force signed; peersample publish signed; peersample network show > newest").expect(t, 0, "Serial 2 is in force")
		at(1, "peersample check --state fresh --network-file $mail/newest; peersample publish --force $mail/newest").expect(t, 0, "Serial 2 is in force")
	}
}

func TestSignAndPublishSayThatADraftIsEmpty(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "bob")
	for _, text := range []string{"", "\n", "\ufeff\r\n"} {
		for _, command := range []string{"sign --key bob.key ", "publish "} {
			d.shell("peersample "+command+tempFile(t, text)).expect(t, exitFailed, "the file is empty")
		}
	}
}

// To its maker, a change that the node did not confirm may or may not have got out.
func TestACompleteChangeIsPublishedAndNeverRedrafted(t *testing.T) {
	t.Parallel()
	at := apart(t)
	const rotate = "peersample network rotate --force --key $key --key $mail/alice.key "
	at(1, rotate+"--api unix:$mail/1.sock --timer a.key").expect(t, 0, "is in force")
	at(1, rotate+"--timer b.key").expect(t, exitFailed, "rotation-2.signed is complete")
	at(1, "peersample publish rotation-2.signed; "+rotate+"--timer b.key").expect(t, 0, "Serial 3 is in force")
}

func TestAChangeThatACrashCutShortPreventsNoOther(t *testing.T) {
	t.Parallel()
	d := found(t, 1)
	d.shell("touch rotation-2.signed; peersample network show rotation-2.signed").expect(t, exitFailed, "is empty")
	d.shell("peersample network rotate --force --key alice.key --key bob.key").expect(t, 0, "is in force")
}

func TestAThiefsMoveIsTakenBackWithoutForce(t *testing.T) {
	t.Parallel()
	d := found(t, 11)
	d.awaitServing()
	for i, c := range []struct{ thief, right string }{
		{"family=ipv6 min-prefixes=5000", "family=ipv4"},
		{"family=both", "family=ipv4"},
		{"next-date=2020-01-01T00:00:00Z next-family=ipv6 next-min-prefixes=8", "family=ipv4"},
		{"ipv4-prefix=32 min-prefixes=8", "ipv4-prefix=16"},
	} {
		// Nodes of earlier releases take such a file from the timer's key, and still have it when they are upgraded.
		d.shell("peersample network set --force --key alice.key --key bob.key "+c.thief).expect(t, 0)
		rotate := "peersample network rotate --key alice.key --key bob.key --from tessellate.signed "
		d.shell(rotate+c.right).expect(t, exitFailed, "at once") // no key is replaced, so none was stolen
		key := fmt.Sprintf("timer%d.key", i)
		d.shell(rotate+"--timer "+key).expect(t, exitFailed, "give the right one")
		d.shell(rotate+"--timer "+key+" "+c.right).expect(t, 0, "is in force")
	}
}
