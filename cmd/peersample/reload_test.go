//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

func seedNames(s *pb.StatusResponse) (names []string) {
	for _, seed := range s.GetSeeds() {
		names = append(names, seed.GetName())
	}
	return names
}

func TestFloorIsRequired(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for _, command := range []string{"run", "check"} {
		execute(t, c.binary, command, "--network=e2e", "--listen=127.1.0.1:0", "--state", c.dir).expect(t, 2, "min-prefixes is required")
	}
	merged := execute(t, c.binary, "check", "--network-file", tempFile(t, networkFile), "--seed=a:1,", "--state", c.dir)
	merged.expect(t, 0, "min-prefixes = 600", "['192.0.2.1:7946', '192.0.2.2:7946', 'a:1']")
	if again := execute(t, c.binary, "check", "--config", tempFile(t, merged.out)); again != merged {
		t.Errorf("what check prints reads back as %+v", again)
	}
	execute(t, c.binary, "check", "--network=e2e", "--private", "--asmap", c.dir+"/none.map").expect(t, 2, "none.map")
}

func TestAReloadSaysWhetherTheNetworkVotes(t *testing.T) {
	t.Parallel()
	c, network := newCluster(t), tempFile(t, "votes = true")
	c.grow(1, "--network-file", network, "--min-prefixes=8")
	for _, votes := range []bool{true, false, true} {
		s, err := c.nodes[0].Status(t.Context())
		check(t, err)
		if p := s.GetPolling(); p.GetNetworkVotes() != votes || p.GetStandby() != votes {
			t.Errorf("with votes = %t and no application: %v", votes, p)
		}
		writeFile(t, network, "votes = "+strconv.FormatBool(!votes))
		_, err = c.nodes[0].Reload(t.Context())
		check(t, err)
	}
}

func TestTheServiceChangesByAReloadOrByACallThatNoOtherReloadUndoes(t *testing.T) {
	t.Parallel()
	c, own := newCluster(t), tempFile(t, "service-port = 1")
	c.prepare = func(cmd *exec.Cmd) {
		at := slices.Index(cmd.Args, "--service-port")
		cmd.Args = slices.Delete(cmd.Args, at, at+4)
	}
	c.grow(1, "--config", own)
	p := c.nodes[0]
	reload := func(text, want string) {
		t.Helper()
		writeFile(t, own, text)
		needRestart, _ := p.Reload(t.Context())
		s, err := p.Status(t.Context())
		if got := fmt.Sprint(s.GetServicePort(), " ", s.GetServiceKey()); err != nil || got != want || needRestart != nil {
			t.Errorf("after %q it publishes %q, and a restart is needed for %v; error %v", text, got, needRestart, err)
		}
	}
	reload("service-port = 2\nservice-key = 'bb'", "2 bb")
	reload("service-port = 3\nservice-key = 'cc'\nasmap = '"+c.binary+"'", "2 bb")
	check(t, p.SetService(t.Context(), 4, []byte{0xdd}))
	if err := p.SetService(t.Context(), 5, make([]byte, 65)); !errors.Is(err, peersample.ErrInvalidRequest) {
		t.Errorf("a key of 65 bytes: %v", err)
	}
	reload("service-port = 2\nservice-key = 'bb'\nmin-prefixes = 9", "4 dd")
	reload("service-port = 1", "1 ")
}

func TestHangupAppliesEverythingOrNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	network, own := tempFile(t, "min-prefixes = 30\nseeds = ['127.200.0.1:9']"), tempFile(t, "")
	c.grow(1, "--network-file", network, "--config", own, "--seed", "127.201.0.1:9,")
	p := c.nodes[0]
	expect := func(floor int32, seed string) {
		t.Helper()
		s, err := p.Status(t.Context())
		check(t, err)
		if s.GetFloor() != floor || !slices.Equal(seedNames(s), []string{seed, "127.201.0.1:9"}) {
			t.Errorf("want floor %d and seed %s, got %v", floor, seed, s)
		}
	}
	expect(30, "127.200.0.1:9")

	const next = "min-prefixes = 40\nseeds = ['127.202.0.1:9']\n"
	for bad, complaint := range map[string]string{
		"min-prefixes-ipv4 = ":         "line 3",
		"shrunk-at = -1\n":             "shrunk-at -1",
		"asmap = '" + c.dir + "/none'": "none",
		"asmap = '" + c.binary + "'":   c.binary,
		"ipv4-prefix = 24":             "ipv4-prefix has changed",
		"listen = '127.1.0.1:1'":       "own settings",
	} {
		writeFile(t, network, next+bad)
		c.hangUp(p, complaint)
		expect(30, "127.200.0.1:9")
	}
	check(t, os.Remove(network))
	c.hangUp(p, "no such file")
	expect(30, "127.200.0.1:9")

	writeFile(t, network, next)
	writeFile(t, own, "draws-per-second = 10")
	c.hangUp(p, "msg=reloaded")
	if !strings.Contains(readFile(t, p.log), `wait for a restart" settings=draws-per-second`) {
		t.Error("no word of the setting that was not applied")
	}
	expect(40, "127.202.0.1:9")

	writeFile(t, network, next+"min-prefixes-ipv4 = 35")
	c.hangUp(p, "msg=reloaded")
	expect(40, "127.202.0.1:9") // a family's floor is read, and has no effect

	writeFile(t, own, "log-level = 'warn'\ndraws-per-second = 10")
	c.hangUp(p, "wait for a restart")
	check(t, p.cmd.Process.Signal(syscall.SIGTERM))
	check(t, p.cmd.Wait())
	if log := readFile(t, p.log); strings.Count(log, "msg=reloaded") != 2 || strings.Contains(log, "stopping") {
		t.Error("the log level was not raised")
	}
}

func TestHangupAppliesTheMaps(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	file := tempFile(t, "")
	c.grow(14, "--config", file)
	c.awaitServing()
	p, allInAS1 := c.nodes[1], tempFile(t, "\x03\x00\x00") // ::/1, which holds all of IPv4
	prints := func(text string, args ...string) {
		t.Helper()
		c.await(p, args[0]+" prints "+text, func(*pb.StatusResponse) bool { return strings.Contains(c.command(p, args...).out, text) })
	}

	writeFile(t, file, "census-asmap = '"+allInAS1+"'")
	c.hangUp(p, "msg=reloaded")
	prints(`"asn": 1,`, "census", "--json")
	if r := c.command(p, "sample"); r.code != 0 || strings.Contains(r.out, "AS1") {
		t.Errorf("a map that only observes changed the samples: %+v", r)
	}

	writeFile(t, file, "asmap = '"+allInAS1+"'")
	c.hangUp(p, "msg=reloaded")
	prints("too_few_peers", "status") // one capped AS is no network

	writeFile(t, file, "")
	c.hangUp(p, "msg=reloaded")
	c.awaitServing()
}
