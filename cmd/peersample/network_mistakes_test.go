//go:build linux

package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

func TestAThiefsSpellingOfTheKeysPreventsNoChange(t *testing.T) {
	t.Parallel()
	d := found(t, 1)
	body, _, _ := strings.Cut(readFile(t, filepath.Join(d.dir, "tessellate.signed")), "\n\n")
	carol := strings.TrimSpace(readFile(t, filepath.Join(d.dir, "carol.pub")))
	body = strings.NewReplacer("serial = 1", "serial = 2", "'"+carol+"'", `"`+carol[:30]+strings.Repeat(`\n`, 3600)+carol[30:]+`"`).Replace(body[strings.Index(body, "network ="):])
	theft, err := signWith([]byte(body+"\n"), d.key("timer"))
	check(t, err)
	d.shell("peersample publish "+tempFile(t, string(theft))).expect(t, 0, "is in force")
	d.shell("peersample network rotate --force --key alice.key --key bob.key --timer timer2.key --from tessellate.signed").expect(t, 0, "is in force")
}

func TestTheMapStaysBesideTheFileAndIsNotDroppedUnasked(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	source, err := filepath.Abs("../../testdata/upper-loopback.asmap")
	check(t, err)
	const launch = "peersample network init e2e --publishers alice.key private=true min-prefixes=8 "
	d.shell(launch+"; mv e2e.signed older; "+launch+"asmap="+source).expect(t, 0)
	d.grow(1, "--network-file", filepath.Join(d.dir, "e2e.signed")) // in another working directory
	d.shell("peersample network rotate --key alice.key --from older").expect(t, exitFailed, "the file in force asmap=upper-loopback.asmap")
	d.shell("peersample network set --key alice.key asmap= asmap-sha256=").expect(t, exitFailed, "changes asmap at once")
	d.shell("peersample network set --key alice.key private=").expect(t, exitFailed, "changes private at once")
}

func TestNoCutOfANumberedFileGivesTheLeastFloor(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	for _, text := range []string{"", "# peersample signed", "network = 'n'\nserial = 1\n", "serial = 1\nprivate = true\n"} {
		d.shell("peersample check --network n --private --state . --network-file "+tempFile(t, text)).expect(t, exitFailed, "cut short")
	}
}

func TestNoCutOfAPlainFileLowersItsFloor(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"private = true", "asmap-sha256 = 'none'"} {
		whole := "network = 'n'\n" + kind + "\nseeds = ['192.0.2.1:7946']\n# the floor\nmin-prefixes = 600\n"
		for size := 1; size <= len(whole); size++ {
			from := newSources(pflag.NewFlagSet("", pflag.ContinueOnError))
			check(t, from.flags.Parse([]string{"--state", t.TempDir(), "--network-file", tempFile(t, whole[:size])}))
			_, daemon := from.load()
			library := (&peersample.Config{NetworkFile: []byte(whole[:size])}).Validate()
			if cut := size < len(whole); (daemon != nil) != cut || (library != nil) != cut {
				t.Errorf("%q: the daemon says %v, and the library %v", whole[:size], daemon, library)
			}
		}
	}
}

func TestCheckRefusesAStateThatWouldStopAStart(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"network", "memory"} {
		d := newDesk(t)
		check(t, os.Mkdir(filepath.Join(d.dir, name), 0o700))
		d.shell("peersample check --network n --private --state .").expect(t, exitFailed, "cannot be read")
	}
}

func TestTheNextFileHasNoneOfANodesOwnSettings(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "alice")
	first := strings.Replace(readFile(t, d.file(1, 9, "alice")), `asmap-sha256 = "none"`, "rotation = 1\nservice-port = 9651", 1)
	const own = "../../testdata/upper-loopback.asmap"
	hash := fmt.Sprintf("%x", sha256.Sum256([]byte(readFile(t, own))))
	d.grow(1, "--config", tempFile(t, first), "--asmap", own, "--asmap-sha256", hash, "--votes", "--ipv4-prefix", "24")
	r := d.shell("peersample network set --key alice.key; peersample network show")
	r.expect(t, 0, "serial = 2")
	for _, key := range []string{"asmap", "asmap-sha256", "votes", "private", "ipv4-prefix"} {
		if strings.Contains(r.out, key+" =") {
			t.Errorf("it has published its %s", key)
		}
	}
}

// The temporary name of the public half is taken.
func TestAKeyOutlastsAFailureToWriteItsPublicHalf(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	const launch = "peersample network init n private=true min-prefixes=8"
	d.shell("mkdir -p .timer.pub.partial/x; "+launch).expect(t, exitFailed)
	d.shell("test -s timer.key && "+launch).expect(t, 0)
}

// Each case is what a kill leaves, at some point between the two halves.
func TestARepeatGivesAKeyItsMissingPublicHalf(t *testing.T) {
	t.Parallel()
	for _, left := range []string{"true", "echo publisher > .timer.pub.partial", "touch timer.pub"} {
		newDesk(t, "timer").shell(left+"; peersample network init n private=true min-prefixes=8; peersample pubkey timer.key | cmp - timer.pub").expect(t, 0)
	}
}

func TestNoKeyIsWrittenBesideThePublicHalfOfAnother(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "other")
	// The folder would give any write of the key another error.
	d.shell("peersample pubkey other.key > timer.pub; mkdir -p .timer.key.partial/x; peersample network init n private=true min-prefixes=8").
		expect(t, exitFailed, "timer.pub: file exists")
}

func TestTheTimerConfirmsNothingThatPeersRefuse(t *testing.T) {
	t.Parallel()
	status, err := found(t, 1).nodes[0].Status(t.Context())
	check(t, err)
	check(t, checkFollowed(status))
	if status.Warnings = (&pb.Warnings{FileApart: true}); checkFollowed(status) == nil {
		t.Error("it would publish")
	}
}

func TestCheckTellsOfANewerFileInTheState(t *testing.T) {
	t.Parallel()
	d := found(t, 1)
	d.shell("peersample network set --force --key alice.key --key bob.key min-prefixes=30; peersample check --network-file tessellate.signed --state "+d.nodes[0].ip).
		expect(t, 0, "serial 2, with min-prefixes 30")
}

func TestARepeatedChangeIsNotAdvisedToAbandonTheCompleteOne(t *testing.T) {
	t.Parallel()
	at := apart(t)
	const rotate = "peersample network rotate --force --key $key --key $mail/alice.key "
	at(1, rotate+"--api unix:$mail/1.sock").expect(t, 0, "is in force")
	at(1, rotate).expect(t, exitFailed, "rotation-2.signed is complete")
}

func TestNoCommandPublishesADraftThatIsTriedUnsigned(t *testing.T) {
	t.Parallel()
	d := newDesk(t, "alice")
	d.grow(1, "--network-file", tempFile(t, "rotation = 1\n"+readFile(t, d.file(2, 9, "alice"))))
	for _, command := range []string{"set seeds=127.1.0.1:7946", "rotate"} {
		d.shell("peersample network "+command+" --key alice.key").expect(t, exitFailed, "may be a draft")
	}
}

func TestFlagsOutrankTheChoiceOfAMapInANumberedConfig(t *testing.T) {
	t.Parallel()
	const own = "../../testdata/upper-loopback.asmap"
	d, hash := newDesk(t, "alice"), fmt.Sprintf("%x", sha256.Sum256([]byte(readFile(t, own))))
	d.grow(1, "--config", tempFile(t, "service-port = 9651\n"+readFile(t, d.file(1, 9, "alice"))), "--asmap", own, "--asmap-sha256", hash)
	d.shell("peersample network show > shown && ! grep asmap shown").expect(t, 0)
}
