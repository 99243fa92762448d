//go:build linux

package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"testing"
	"time"

	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/knownbug"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
)

const initAlone = "peersample network init e2e --publishers alice.key,bob.key,carol.key private=true min-prefixes=8\n"

func TestEveryCommandTakesAKeyThroughAPipe(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.shell(initAlone).expect(t, 0)
	d.grow(1, "--network-file", d.dir+"/e2e.signed")
	for _, command := range []string{
		"network set --key pipe votes=true", "sign --key pipe e2e.signed", "pubkey pipe",
		"network init other --publishers pipe private=true min-prefixes=8",
		"network rotate --force --key alice.key --key bob.key --remove pipe --add dave.key",
	} {
		d.shell("rm -f pipe; mkfifo pipe; cat carol.key > pipe &\npeersample "+command).expect(t, 0)
	}
	d.shell("cat bob.key | peersample network set --key /dev/stdin votes=true").expect(t, 0, "this draft is not published")
	d.shell("peersample network init mapped min-prefixes=8 asmap=pipe").expect(t, exitFailed, "plain file")
}

func TestANameThatDiffersFromTheSignedFilesIsRefusedWhereverItCameFrom(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.shell(initAlone+"echo 'network = \"other\"' > other.toml").expect(t, 0)
	for _, command := range []string{
		"PEERSAMPLE_NETWORK=other peersample check --network-file e2e.signed", "peersample run --network other --network-file e2e.signed",
		"peersample check --config e2e.signed --config other.toml",
	} {
		d.shell(command+" --state s").expect(t, exitFailed, `the signed file is for "e2e"`)
	}
	d.shell("peersample check --network e2e --network-file e2e.signed --state s").expect(t, 0)
}

func TestAKeysRecordOnAVolumeThatIsNotThereIsNotTakenForEmpty(t *testing.T) {
	key := t.TempDir() + "/alice.key"
	check(t, os.Symlink(key+".elsewhere", key+recordSuffix))
	if _, err := readPledges(key); err == nil {
		t.Error("it has signed no change")
	}
}

func TestCheckRefusesAKeyThatTheOwnerOfTheStateCannotRead(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	d := newDesk(t)
	dir, err := os.MkdirTemp("/tmp", "restored") //nolint:usetesting // the parents of t.TempDir are closed to others
	check(t, err)
	defer func() { check(t, os.RemoveAll(dir)) }()
	checking := "cd " + dir + "; setpriv --reuid 65534 --regid 65534 --clear-groups ./peersample check -q --network n --private --state s"
	d.shell("cp "+d.binary+" "+dir+"/peersample; cd "+dir+"; chmod 755 .; mkdir s; echo secret > s/key; chmod 600 s/key\n"+checking).expect(t, 0)
	check(t, os.Chown(dir+"/s", 65534, 65534))
	d.shell(checking).expect(t, exitFailed, "chown -R 65534")
}

func TestAHandWrittenFileIsRefusedAtEveryCut(t *testing.T) {
	const untilFloor = "network = 'n'\nprivate = true\nmin-prefixes = 8\n" // and then family = 'ipv4'
	r := execute(t, newDesk(t).binary, "check", "--state", t.TempDir(), "--network-file", tempFile(t, untilFloor))
	knownbug.Shows(t, "cut-after-the-floor", r.code == 0, "check exits with %d", r.code)
}

func TestAKeyThatIsSlowToUnlockUsesUpNoneOfTheDaemonsTime(t *testing.T) {
	t.Parallel()
	d := found(t, 1)
	d.shell("(sleep 6; cat alice.key) | peersample network set --key /dev/stdin --key bob.key votes=true").expect(t, 0, "Serial 2 is in force")
}

func TestRotateBringsBackNeitherAKeyThatItReplacesNorAFormerUnit(t *testing.T) {
	t.Parallel()
	d := found(t, 1)
	const rotate = "peersample network rotate --force --key alice.key --key bob.key "
	for _, slip := range []string{"--remove carol.pub --add carol.key", "--remove carol.pub --add dave.key --timer carol.key", "--timer timer2.key --add timer.key"} {
		d.shell(rotate+slip).expect(t, exitFailed, "has been replaced")
	}
	d.shell(rotate+"--timer timer2.key family=ipv6").expect(t, 0, "is in force")
	d.shell(rotate+"--timer timer.key --from tessellate.signed family=ipv6").expect(t, exitFailed, "has been replaced")
	d.shell(rotate+"--timer timer3.key --from tessellate.signed").expect(t, exitFailed, "give the right one")
}

func TestNoCommandBuildsOnAMergerOfARelease08(t *testing.T) {
	const body = "network = 'n'\nserial = 3\nmin-prefixes = 8\n"
	sum := sha256.Sum256([]byte(body))
	file := &pb.NetworkFile{Publishers: []string{"any"}, Text: fmt.Sprintf("# kept %.4x merged:2\n%s", sum[:], body)}
	for version, refused := range map[string]bool{"0.8.2+g9d205b9": true, "0.9.1": false, "0.10.0": false} {
		if _, err := fileIn(&pb.StatusResponse{Version: version, NetworkFile: file}); (err != nil) != refused {
			t.Errorf("from %s: %v", version, err)
		}
	}
}

func TestTheTimerGoesOnAfterPeersHaveRefusedOnlyItsDate(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.shell(initAlone).expect(t, 0)
	first, err := readNetworkFile(d.dir + "/e2e.signed")
	check(t, err)
	for hours, goesOn := range map[int]bool{-72: true, -24: false, 0: false, 72: true} {
		text, err := first.Step(map[string]any{"confirmed": netfile.DateOf(time.Now().Add(time.Duration(hours) * time.Hour))})
		check(t, err)
		text, err = signWith(text, d.key("timer"))
		check(t, err)
		status := &pb.StatusResponse{Warnings: &pb.Warnings{FileApart: true}, NetworkFile: &pb.NetworkFile{Publishers: first.Publishers, Text: string(text)}}
		if err := checkFollowed(status); (err == nil) != goesOn {
			t.Errorf("with a date %d hours off: %v", hours, err)
		}
	}
}
