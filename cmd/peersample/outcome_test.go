//go:build linux

package main

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestTheEmptyFilesOfAKilledCommandPreventNoRepeat(t *testing.T) {
	t.Parallel()
	d := found(t, 1)
	d.shell("touch proposal.key dave.key alice.key.rotation-2; peersample network rotate --force --key alice.key --key bob.key --remove carol.pub --add dave.key").
		expect(t, 0, "is in force")
}

func TestAKeyRefusesARivalChangeInWhateverOrderThatWasSigned(t *testing.T) {
	t.Parallel()
	at := apart(t)
	at(0, "peersample network rotate --key $key --timer a.key > $mail/first").expect(t, 0)
	at(2, "peersample network rotate --key $key --timer b.key > draft; peersample sign --key proposal.key draft > $mail/second").expect(t, 0)
	at(1, "peersample sign --key $key $mail/first").expect(t, 0)
	at(1, "peersample sign --key $key $mail/second").expect(t, exitFailed, "would split the network")
}

func TestTheTimerTriesAgainIfTheDaemonIsAway(t *testing.T) {
	t.Parallel()
	newDesk(t, "timer").shell("peersample network update --key timer.key --api unix:missing.sock").expect(t, exitRefused, "does not answer")
}

func TestTheTimerOutlastsAReinstallAndAHostThatIsOff(t *testing.T) {
	for file, want := range map[string]string{"peersample-update.timer": "\nPersistent=true\n", "deb/postinst.sh": "deb-systemd-invoke start peersample-update.timer"} {
		if !strings.Contains(readFile(t, "../../packaging/"+file), want) {
			t.Errorf("%s lacks %q", file, want)
		}
	}
}

func TestTheTimerFailsIfItsKeyCanOnlyMakeADraft(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for a firm census")
	}
	t.Parallel()
	d := found(t, 11)
	d.awaitServing()
	d.awaitCensuses(8)
	d.shell("peersample network update --key alice.key").expect(t, exitFailed, "the floor is not confirmed")
}

func TestTheNextFileKeepsTheSettingsThatANodeHasAmongItsOwn(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "alice")
	d.grow(1, "--config", tempFile(t, "service-port = 9651\nrotation = 1\nvotes = true\nprivate = true\n"+readFile(t, d.file(1, 9, "alice"))))
	d.shell("peersample network set --key alice.key seeds=127.1.0.1:7946; peersample network show").
		expect(t, 0, "votes = true", "private = true", "asmap-sha256 = 'none'", "min-prefixes = 9")
}

// The map is a pipe, which nobody writes.
func TestAReloadWhoseMapHangsChangesNothingAndHoldsUpNothing(t *testing.T) {
	t.Parallel()
	d, config := newDesk(t), tempFile(t, "min-prefixes = 20\n")
	d.grow(1, "--config", config)
	pipe := filepath.Join(d.dir, "map")
	check(t, syscall.Mkfifo(pipe, 0o600))
	writeFile(t, config, "min-prefixes = 30\ncensus-asmap = '"+pipe+"'\n")
	d.command(d.nodes[0], "reload").expect(t, exitFailed, "the old settings stay")
	if status := d.command(d.nodes[0], "status", "--json").out; !strings.Contains(status, `"floor": 20`) {
		t.Errorf("the floor has changed: %s", status)
	}
	d.command(d.nodes[0], "set-min-prefixes", "9").expect(t, 0)
}
