//go:build linux

package main

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
)

// oneAS is a map in which all of IPv4 is one AS.
const oneAS = "\x03\x00\x00"

func TestSignMakesANewPublicNetworkChooseAMap(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	key := c.dir + "/alice.key"
	public := strings.TrimSpace(execute(t, c.binary, "keygen", key).out)
	for rest, code := range map[string]int{
		"serial = 1":                        2,
		"serial = 1\nasmap = 'ip_asn.map'":  2,
		"serial = 1\nasmap-sha256 = 'none'": 0,
		"serial = 1\nprivate = true":        0,
		"serial = 2":                        0,
		fmt.Sprintf("serial = 1\nasmap-sha256 = '%x'", sha256.Sum256([]byte(oneAS))): 0,
	} {
		file := tempFile(t, fmt.Sprintf("network = 'e2e'\nmin-prefixes = 8\npublishers = ['%s']\n%s\n", public, rest))
		desk{c, t, nil}.shell("peersample sign --force --key alice.key "+file).expect(t, code, map[int]string{0: "signed serial", 2: "must choose an AS map"}[code])
	}
}

func TestANodeStartsOnlyWithTheMapThatItsFileNames(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	named, other := tempFile(t, oneAS), tempFile(t, "\x03\x00\x08")
	with := func(command, choice, asmap string) result {
		file := tempFile(t, fmt.Sprintf("network = 'e2e'\nprivate = true\nmin-prefixes = 8\nasmap-sha256 = '%s'\n", choice))
		return execute(t, c.binary, command, "--network-file", file, "--listen=127.1.0.1:0", "--state", c.dir, "--asmap", asmap)
	}
	sum := fmt.Sprintf("%x", sha256.Sum256([]byte(oneAS)))
	for _, command := range []string{"run", "check"} {
		with(command, sum, other).expect(t, 2, "has the hash", sum)
		with(command, sum, "").expect(t, 2, "has no AS map")
		with(command, "none", named).expect(t, 2, "remove asmap")
	}
	with("check", sum, named).expect(t, 0, sum)
}
