//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// reopen starts a node on what a release's own programs wrote: the state of one of 12 nodes, and
// its publishers' folder. They had replaced a key, and then raised the floor from 8 to 9.
// Alone it does not serve, so a change of keys needs force.
func reopen(t *testing.T, release, id string, serial uint32) desk {
	d := newDesk(t)
	check(t, os.CopyFS(d.dir, os.DirFS(filepath.Join("testdata", release))))
	d.grow(1, "--network", "trial", "--network-file", filepath.Join(d.dir, "local"), "--state", filepath.Join(d.dir, "state"))
	s, err := d.nodes[0].Status(t.Context())
	check(t, err)
	if s.GetId() != id || s.GetNetworkSerial() != serial || s.GetFloor() != 9 || s.GetRememberedPrefixes() != 11 || s.GetLargestPrefixes() != 11 {
		t.Fatalf("the node has the ID %s, serial %d and the floor %d, and remembers %d prefixes and a size of %d",
			s.GetId(), s.GetNetworkSerial(), s.GetFloor(), s.GetRememberedPrefixes(), s.GetLargestPrefixes())
	}
	return d
}

func TestTheSignedFilesAndKeysThatRelease06StoredStayInForce(t *testing.T) {
	t.Parallel()
	d := reopen(t, "0.6.0", "76487c03799846ea4786c4f69739f2cc5d4e6f5e0d86d81d36525e222b76e002", 3)
	d.shell("peersample network show | cmp - newest").expect(t, 0)
	d.shell("peersample network rotate --force --key alice.key --key dave.key").expect(t, 0, "Serial 4 is in force")
}

func TestAChangeOfKeysThatRelease07BeganExcludesRivalsAndCanBeFinished(t *testing.T) {
	t.Parallel()
	finishPending(t, reopen(t, "0.7.0", "131b071f2f9adeade80c4639a4bad4f4c55f56a46539549436c806fb7f709a84", 3), 4)
}

// Their newest file sets the seeds, and was drafted under the floor of 8. So two files count together.
func TestWhatReleasesSince08StoredOpensWholeAndTheirChangeOfKeysCanBeFinished(t *testing.T) {
	t.Parallel()
	for release, id := range map[string]string{
		"0.8.0": "7548b3f690bee9a6ffc03bbfa6952b0e50f29ba10712267c5755efc8830209f0",
		"0.8.1": "c24b9dbbdbef047e92977396eacaaa43f554d118742fac3b8e74a30fb03745d9",
		"0.8.2": "6c818e742e9eb9a0dfe1e552b4172ed2a0a8bea05809241d02f1a88b2d68351f",
		"0.9.0": "d0a78393c6e37c519be5960977c1499f46523e6973f311485f8691ff2959bb5c",
		"0.9.1": "cab5bfb4b04ab22782da4ceefac5234f478d53aacf932b2f503ef16e0195cdb3",
	} {
		t.Run(release, func(t *testing.T) {
			d := reopen(t, release, id, 4)
			d.shell("peersample network show | cmp - newest && ! grep -E 'damaged|afresh|repaired' "+d.nodes[0].log).expect(t, 0)
			finishPending(t, d, 5)
			d.shell("peersample network show").expect(t, 0, "min-prefixes = 9", "127.1.0.1:7946")
		})
	}
}

func finishPending(t *testing.T, d desk, serial int) {
	d.shell("mkdir bob; cd bob; cp ../bob.key .; peersample network rotate --key bob.key > ../rival").expect(t, 0)
	d.shell("peersample sign --key alice.key rival").expect(t, exitFailed, "would split the network")
	d.shell("peersample sign --key bob.key pending > signed; peersample publish --force signed").expect(t, 0, fmt.Sprintf("Serial %d is in force", serial))
}
