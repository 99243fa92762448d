//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/tessellate/peersample/internal/policy/netfile"
	"github.com/tessellate/peersample/internal/protocol/wire"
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

// Each publisher drafts, signs and publishes at random. Only --force lets a node that is cut off publish at all.
func TestSignersWhoAreCutOffFromEachOtherCompleteOnlyOneChange(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		at, random := apart(t), rand.New(rand.NewPCG(seed, 0))
		var drafts []string
		published := map[int]wire.Edition{}
		for step := range 60 {
			folder := random.IntN(3)
			var r result
			switch {
			case step < 3 || random.IntN(10) == 0:
				r = at(folder, fmt.Sprintf("peersample network rotate --key $key --timer new%d.key", step))
			case random.IntN(2) == 0:
				r = at(folder, "peersample sign --key $key "+drafts[random.IntN(len(drafts))])
			case at(folder, "peersample publish --force "+drafts[random.IntN(len(drafts))]).code == 0:
				f, err := netfile.Parse([]byte(at(folder, "peersample network show").out))
				check(t, err)
				if other, ok := published[f.Rotation]; ok && other != f.Edition {
					t.Fatalf("seed %d: this rival was published:\n%s", seed, f.Text)
				}
				published[f.Rotation] = f.Edition
			}
			if r.out != "" {
				drafts = append(drafts, tempFile(t, r.out))
			}
		}
		t.Logf("seed %d: %d changes", seed, len(published))
		if len(published) == 0 {
			at(0, "peersample network rotate --abandon --key $key > $mail/last").expect(t, 0)
			at(1, "peersample sign --abandon --key $key $mail/last > $mail/last.signed").expect(t, 0)
			at(0, "peersample publish --force $mail/last.signed").expect(t, 0, "is in force")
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
	at(1, "peersample check --state . --network-file $mail/first.signed").expect(t, exitFailed, "draft of a change")

	at(2, "peersample network rotate --key $key --remove $mail/alice.pub --add dave.key > $mail/second").expect(t, 0)
	at(1, "peersample sign --key $key $mail/second").expect(t, exitFailed, "would split the network", "--abandon")
	at(1, "ln -s $key link; peersample sign --key link $mail/second").expect(t, exitFailed, "would split the network")
	at(1, "peersample sign --abandon --key $key $mail/second > $mail/second.signed").expect(t, 0)
	at(2, "peersample publish --force $mail/second.signed").expect(t, 0, "is in force")

	at(0, "peersample publish $mail/first.signed").expect(t, exitFailed, "may have missed another change")
}

// To its maker, a change that the node did not confirm may or may not have got out.
func TestACompleteChangeIsPublishedAndNeverRedrafted(t *testing.T) {
	t.Parallel()
	at := apart(t)
	const rotate = "peersample network rotate --force --abandon --key $key --key $mail/alice.key "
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
	key := "timer.key"
	for i, c := range []struct{ thief, right string }{
		{"family=ipv6 min-prefixes=5000", "family=ipv4"},
		{"family=both moved-min-prefixes=0", "family=ipv4"},
		{"ipv4-prefix=32 min-prefixes=8", "ipv4-prefix=16"},
	} {
		d.shell("peersample network set --force --key "+key+" "+c.thief).expect(t, 0)
		rotate := "peersample network rotate --key alice.key --key bob.key --from tessellate.signed "
		d.shell(rotate+c.right).expect(t, exitFailed, "no floor for nodes") // no key is replaced, so none was stolen
		key = fmt.Sprintf("timer%d.key", i)
		d.shell(rotate+"--timer "+key).expect(t, exitFailed, "give the right one")
		d.shell(rotate+"--timer "+key+" "+c.right).expect(t, 0, "is in force")
	}
}
