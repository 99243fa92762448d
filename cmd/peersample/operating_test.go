//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/api/peersample/v1/peersamplev1connect"
)

func TestAReloadGivesTheDaemonsVerdict(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	file := tempFile(t, "")
	c.grow(12, "--config", file)
	p := c.nodes[1]
	c.await(p, "it serves", (*pb.StatusResponse).GetServing)

	for text, reason := range map[string]string{
		"ipv4-prefix = 24":                  "ipv4-prefix has changed", // a good file, which only the daemon can refuse
		"= 'caf\xe9'":                       "line 1",
		"=" + strings.Repeat("long", 10000): "line 1",
	} {
		writeFile(t, file, text)
		c.command(p, "reload").expect(t, 2, "not reloaded", reason)
		status := c.command(p, "status")
		status.expect(t, 0, "Reload:    refused: ", reason, "mend the files")
		if len(status.out) > 4000 {
			t.Errorf("the status has %d bytes", len(status.out))
		}
	}

	writeFile(t, file, "ipv4-prefix = 16\ndraws-per-second = 10")
	c.command(p, "reload").expect(t, 0, "a restart is needed for draws-per-second")
	status := c.command(p, "status")
	status.expect(t, 0, "a restart is needed for draws-per-second")
	if strings.Contains(status.out, "refused") || strings.Contains(status.out, "older") {
		t.Errorf("after a good reload:\n%s", status.out)
	}

	writeFile(t, file, "ipv6-prefix = 64")
	c.hangUp(p, "not reloaded")
	c.await(p, "a signal's refusal shows too", func(s *pb.StatusResponse) bool { return strings.Contains(s.GetReloadError(), "ipv6-prefix") })
}

func TestBareCheckPrintsWhatTheServiceWouldRun(t *testing.T) {
	unit := readFile(t, packaging+"peersample.service")
	for _, want := range []string{"WorkingDirectory=" + serviceDir, "ExecStart=/usr/bin/peersample run " + strings.Join(serviceArgs(), " ")} {
		if !strings.Contains(unit, "\n"+want+"\n") {
			t.Errorf("the unit has no line %s", want)
		}
	}

	defer func(dir, user string) { serviceDir, serviceUser = dir, user }(serviceDir, serviceUser)
	serviceDir, serviceUser = t.TempDir(), "no such user"
	writeFile(t, serviceDir+"/peersample.toml", "census-asmap = 'beside.map'")
	writeFile(t, serviceDir+"/beside.map", "\x03\x00\x00")
	writeFile(t, serviceDir+"/network.toml", "network = 'packaged'\nprivate = true\nmin-prefixes = 8\n")
	t.Chdir(t.TempDir())
	t.Setenv("PEERSAMPLE_MIN_PREFIXES", "99")
	run := func(args ...string) (string, error) {
		var out strings.Builder
		root := newRoot()
		root.SetOut(&out)
		root.SetArgs(args)
		err := root.Execute()
		return out.String(), err
	}
	out, err := run("check")
	check(t, err)
	result{out: out}.expect(t, 0, "network = 'packaged'", "state = '/var/lib/peersample'", "min-prefixes = 8\n",
		"ipv4-prefix = 16", "ipv6-prefix = 28", fmt.Sprint("min-reach = ", peersample.DefaultMinReach))
	if _, err := run("check", "--private"); err == nil {
		t.Error("another node's flags were merged with the service's files")
	}
}

func TestCommandsSayThatTheDaemonIsOlder(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	old := &process{socket: filepath.Join(c.dir, "old.sock")}
	listener, err := net.Listen("unix", old.socket)
	check(t, err)
	const path = peersamplev1connect.SamplerServiceStatusProcedure
	mux := http.NewServeMux()
	mux.Handle(path, connect.NewUnaryHandlerSimple(path, func(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
		return &pb.StatusResponse{Serving: true}, nil
	}))
	server := &http.Server{Handler: mux, ReadHeaderTimeout: patience}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()

	status := c.command(old, "status")
	status.expect(t, 0, "older than this command")
	if strings.Contains(status.out, "Floor:") {
		t.Errorf("a floor that the daemon never gave:\n%s", status.out)
	}
	for _, command := range []string{"census", "reload", "set-min-prefixes 9"} {
		c.command(old, strings.Fields(command)...).expect(t, 2, "is older than this program")
	}
}

func TestAStrayCharacterIsNamed(t *testing.T) {
	for line, want := range map[string]string{
		"\u00a0listen = ':1'":         "U+00A0 only looks like a space",
		"listen\u00a0= ':1'":          "U+00A0",
		"listen =\u00a0':1'":          "U+00A0",
		"listen = ':1'\u00a0\r\n":     "U+00A0",
		"service-port = 1\u202f000":   "U+202F",
		"advertise = ['é',\u00a0'b']": "U+00A0",
		"listen = “:1”":               "U+201C '“'",
		"min\u2013reach = 0.8":        "U+2013",
		"\u200blisten = ':1'":         "U+200B",
		"listen\xa0= ':1'":            "0xA0 is not UTF-8",
		"# caf\xe9 noir":              "UTF-8",
	} {
		_, err := load(t, []string{networkFile + line})
		if err == nil || !strings.Contains(err.Error(), "line 5: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", line, err, want)
		}
	}
}

// A range query would show a dead node's last value for hours.
func TestDashboardTilesShowThePresent(t *testing.T) {
	var dashboard struct {
		Panels []struct {
			Type, Title string
			Targets     []struct{ Instant bool }
		}
	}
	check(t, json.Unmarshal([]byte(readFile(t, packaging+"dashboard.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		if isTile := panel.Type == "stat"; panel.Targets[0].Instant != isTile {
			t.Errorf("%s: an instant query is for a tile, and only for a tile", panel.Title)
		}
	}
}

// CI runs none of these supervisors, so this keeps out the lines that are known to strand a node.
func TestNoSupervisorStrandsANode(t *testing.T) {
	for file, line := range map[string]string{
		"container/compose.yaml":    "compose kill",
		"container/kubernetes.yaml": "path: /readyz",
		"peersample.service":        "RuntimeDirectoryPreserve=restart",
		"deb/postinst.sh":           "try-restart",
	} {
		if strings.Contains(readFile(t, packaging+file), line) {
			t.Errorf("%s has %q", file, line)
		}
	}
}
