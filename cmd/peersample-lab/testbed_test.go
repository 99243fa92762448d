package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/lab/check"
	"github.com/tessellate/peersample/lab/devnet"
	"github.com/tessellate/peersample/lab/testbed"
)

// asCommand makes the test binary behave as peersample-lab.
const asCommand = "PEERSAMPLE_LAB_TEST_AS_COMMAND"

func TestMain(m *testing.M) {
	if len(os.Args) == 4 && os.Args[1] == asVoter {
		fmt.Println(vote(os.Args[2], os.Args[3]))
		os.Exit(1)
	}
	if os.Getenv(asCommand) != "" {
		os.Exit(execute())
	}
	os.Exit(m.Run())
}

// lab is a running peersample-lab, in a process group of its own.
type lab struct {
	*exec.Cmd
	t      *testing.T
	output bytes.Buffer
}

func labCommand(t *testing.T, dir string, args ...string) *lab {
	l := &lab{t: t, Cmd: exec.CommandContext(t.Context(), "/proc/self/exe", args...)}
	l.Dir, l.Env = dir, append(os.Environ(), asCommand+"=1")
	l.Stdout, l.Stderr, l.SysProcAttr = &l.output, &l.output, &syscall.SysProcAttr{Setpgid: true}
	return l
}

func (l *lab) start() *lab {
	if err := l.Start(); err != nil {
		l.t.Fatal(err)
	}
	return l
}

func (l *lab) wait() (status int, output string) {
	_ = l.Wait() // the status says it all
	return l.ProcessState.ExitCode(), l.output.String()
}

func (l *lab) signalGroup(s syscall.Signal) {
	if err := syscall.Kill(-l.Process.Pid, s); err != nil {
		l.t.Fatal(err)
	}
}

// states returns the state letter of each living process in the group.
func (l *lab) states() (letters string) {
	files, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, file := range files {
		stat, _ := os.ReadFile(file)
		fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
		// A zombie holds its sockets until its last thread has gone.
		const threads = 17
		if len(fields) > threads && fields[2] == strconv.Itoa(l.Process.Pid) && (fields[0] != "Z" || fields[threads] != "1") {
			letters += fields[0]
		}
	}
	return letters
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func dirWith(t *testing.T, namesAndTexts ...string) string {
	dir := t.TempDir()
	for pair := range slices.Chunk(namesAndTexts, 2) {
		if err := os.WriteFile(filepath.Join(dir, pair[0]), []byte(pair[1]), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func readAll(pattern string) (text string) {
	files, _ := filepath.Glob(pattern)
	for _, file := range files {
		content, _ := os.ReadFile(file)
		text += string(content)
	}
	return text
}

func summaryIn(t *testing.T, dir string) (s check.Summary) {
	if err := json.Unmarshal([]byte(readAll(filepath.Join(dir, "summary.json"))), &s); err != nil {
		t.Fatal(err)
	}
	return s
}

// These tests assert nothing about rates, which a busy machine could not keep.
func wantVerifiedSamples(t *testing.T, s check.Summary, output string) {
	t.Helper()
	if s.Samples == 0 || s.StaleSamples > 0 || s.UnverifiedSamples > 0 {
		t.Errorf("%d samples, %d stale, %d unverified:\n%s", s.Samples, s.StaleSamples, s.UnverifiedSamples, output)
	}
}

// Each of these mostly waits, so four can share a core. With the race detector, each needs one.
func TestRealNetworks(t *testing.T) {
	perCore := 4
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		perCore = 1
	}
	var all sync.WaitGroup
	running := make(chan struct{}, perCore*runtime.GOMAXPROCS(0))
	run := func(name string, test func(*testing.T)) {
		running <- struct{}{}
		all.Go(func() { t.Run(name, test); <-running })
	}
	run("run under flood and faults", runUnderFloodAndFaults)
	for _, transport := range []string{"--gather 0s", "--gather 100ms", "--gather 100ms --relay"} {
		run("hosts paused, killed and missing, "+transport, func(t *testing.T) { hostsPausedKilledAndMissing(t, strings.Fields(transport)) })
	}
	run("library node joins a devnet", libraryNodeJoinsADevnet)
	run("wall clocks are stepped", wallClocksAreStepped)
	all.Wait()
}

func runUnderFloodAndFaults(t *testing.T) {
	dir := dirWith(t, "s.toml", `nodes = 24
duration = "32s"
start_within = "1s"
clients = {never_read = 0.1}
fault = [
  {kind = "kill", count = 2, spare_seeds = true, at = "22s", for = "1s", disk = "damaged"},
  {kind = "kill", count = 1, spare_seeds = true, at = "2s", for = "1s", disk = "full"},
  {kind = "pause", count = 1, at = "26s", for = "2s"},
  {kind = "clock-step", count = 1, at = "5s", step = "1h"},
  {kind = "floor", floor = 3.0, at = "27s"},
]`)
	status, output := labCommand(t, dir, "run", "s.toml", "--trace", "--state", "state").start().wait()
	if status != 0 && status != 1 {
		t.Fatal(output)
	}
	s := summaryIn(t, filepath.Join(dir, defaultOut))
	wantVerifiedSamples(t, s, output)
	if s.FloodRatio < 80 || s.MeanShare == 0 || s.MeanShare > 0.2 || s.MaxRSSMiB == nil || s.CPUPerSample == nil {
		t.Errorf("the flood, the share or the cost is wrong:\n%s", output)
	}
	if s.Interruptions < 12 {
		t.Errorf("only %d nodes stopped under a floor that none can meet:\n%s", s.Interruptions, output)
	}
	trace := readAll(filepath.Join(dir, defaultOut, "trace*.jsonl"))
	for _, want := range []string{`"up"`, `"down"`, `"pause"`, `"resume"`, `"handshake"`, `"round"`, `"catching_up"`} {
		if !strings.Contains(trace, want) {
			t.Errorf("%s is missing from the trace:\n%s", want, output)
		}
	}
}

func TestNoProcessOutlivesARun(t *testing.T) {
	for name, end := range map[string]func(*lab){
		"Ctrl-C":  func(l *lab) { l.signalGroup(syscall.SIGINT) },
		"SIGKILL": func(l *lab) { _ = l.Process.Kill() },
	} {
		t.Run(name, func(t *testing.T) {
			dir := dirWith(t, "s.toml", "nodes = 10\nstart_within = \"0s\"\nfault = [{kind = \"pause\", count = 2, at = \"100ms\"}]")
			l := labCommand(t, dir, "run", "s.toml", "--state", "state").start()
			await(t, "every process, two of them paused", func() bool { s := l.states(); return len(s) == 12 && strings.Count(s, "T") == 2 })
			end(l)
			if status, output := l.wait(); name == "Ctrl-C" && (status != 2 || !strings.Contains(output, "interrupted")) {
				t.Errorf("exit status %d: %s", status, output)
			}
			await(t, "the children to end", func() bool { return l.states() == "" })
		})
	}
}

// At the lowest priority a node can wait a second for its turn, which is too long for a client that calls.
func TestCalledNodesOutrankTheOthersOfAGatheringHost(t *testing.T) {
	own := nicenessOf("/proc/thread-self/stat")
	if policy, err := unix.SchedGetAttr(0, 0); err != nil || policy.Policy == unix.SCHED_IDLE || own >= 9 {
		t.Skip("the test's own priority is too low to tell them apart")
	}
	const nodes, called = 40, 4
	dir := dirWith(t, "hosts.txt", testbed.Loopback(1)[0].String(), "s.toml", fmt.Sprintf("nodes = %d\nstart_within = \"0s\"\nattack = {flood = 0}", nodes))
	startAt := time.Now().Add(2 * time.Second).Format(time.RFC3339)
	l := labCommand(t, dir, "host", "s.toml", "--hosts", "hosts.txt", "--index", "0", "--start-at", startAt, "--state", "state", "--gather", "100ms").start()
	defer func() {
		l.signalGroup(syscall.SIGKILL)
		l.wait()
		await(t, "the children to end", func() bool { return l.states() == "" })
	}()
	var at map[int]int
	await(t, "the attackers and the other nodes to stand back", func() bool {
		at = map[int]int{}
		for child := range strings.FieldsSeq(readAll(fmt.Sprintf("/proc/%d/task/*/children", l.Process.Pid))) {
			at[nicenessOf("/proc/"+child+"/stat")]++
		}
		return at[own+3] == 1 && at[min(19, own+19)] >= nodes-called && at[own]+at[min(19, own+19)] >= nodes
	})
	if at[own] != called {
		t.Errorf("the children have the nice values %v, want %d at %d", at, called, own)
	}
}

func nicenessOf(statFile string) (nice int) {
	const field = 16
	stat := readAll(statFile)
	if fields := strings.Fields(stat[strings.LastIndexByte(stat, ')')+1:]); len(fields) > field {
		nice, _ = strconv.Atoi(fields[field])
	}
	return nice
}

func hostsPausedKilledAndMissing(t *testing.T, transport []string) {
	var hosts string
	for _, h := range testbed.Loopback(4) {
		hosts += h.String() + "\r\n"
	}
	dir := dirWith(t, "hosts.txt", hosts, "s.toml", `nodes = 24
duration = "32s"
start_within = "1s"
attack = {flood = 10}
node = {floor = 0.8} # a quarter of the hosts never start
fault = [
  {kind = "pause", hosts = [1], outside = true, at = "14s", for = "4s"},
  {kind = "kill", hosts = [2], outside = true, at = "12s", for = "1s"},
]`)
	startAt := time.Now().Add(3 * time.Second).Truncate(time.Second)
	host := func(i int) *lab {
		args := []string{"host", "s.toml", "--hosts", "hosts.txt", "--index", strconv.Itoa(i), "--start-at", startAt.Format(time.RFC3339),
			"--out", fmt.Sprint("out/", i), "--state", "state"}
		return labCommand(t, dir, append(args, transport...)...).start()
	}
	running := []*lab{host(0), host(1), host(2)}
	await(t, "a checkpoint", func() bool { return readAll(filepath.Join(dir, "out/2/part*.bin")) != "" })
	await(t, "each of the host's nodes to have a key", func() bool {
		files, _ := filepath.Glob(filepath.Join(dir, "state/*host2/node*/key"))
		return len(files) == 24/4
	})
	keys := readAll(filepath.Join(dir, "state/*host2/node*/key"))
	running[2].signalGroup(syscall.SIGKILL)
	running[2].wait()
	await(t, "the host to die", func() bool { return running[2].states() == "" })
	running[2] = host(2)
	running[1].signalGroup(syscall.SIGSTOP)
	time.Sleep(4 * time.Second) // the fault itself
	running[1].signalGroup(syscall.SIGCONT)
	for i, l := range running {
		if status, output := l.wait(); status != 0 {
			t.Fatalf("host %d: exit status %d: %s", i, status, output)
		}
	}
	if keys == "" || keys != readAll(filepath.Join(dir, "state/*host2/node*/key")) {
		t.Error("the restarted host did not keep its nodes' keys")
	}

	status, output := labCommand(t, dir, "report", "out", "--out", "merged").start().wait()
	s := summaryIn(t, filepath.Join(dir, "merged"))
	wantVerifiedSamples(t, s, output)
	if status == 0 || !slices.Equal(s.MissingHosts, []int{3}) ||
		!strings.Contains(output, "host 1: was paused from outside") || !strings.Contains(output, "host 2: joined the run") {
		t.Errorf("exit status %d:\n%s", status, output)
	}
	if len(s.HostRows) != 3 || s.HostRows[1].StallSeconds < 3 || s.HostRows[1].Standstill < 3 {
		t.Errorf("the pause does not show in the hosts' health: %+v", s.HostRows)
	}
	if _, err := os.Stat("/proc/self/schedstat"); err == nil && s.HostRows[0].Queued == 0 {
		t.Errorf("no node ever waited for a core: %+v", s.HostRows)
	}
	if relayed := strings.Contains(output, "relayed by a third host"); relayed != slices.Contains(transport, "--relay") {
		t.Errorf("relayed: %v\n%s", relayed, output)
	}
}

func libraryNodeJoinsADevnet(t *testing.T) {
	l := labCommand(t, t.TempDir(), "devnet", "--nodes", "9")
	l.Stdout = nil
	pipe, err := l.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	l.start()
	config := peersample.Config{Listen: "127.251.0.1:0", Network: devnet.Name, Private: true, Logger: slog.New(slog.DiscardHandler)}
	var apis []string
	for lines := bufio.NewScanner(pipe); lines.Scan() && !strings.HasPrefix(lines.Text(), "ready"); {
		if api, ok := strings.CutPrefix(lines.Text(), "api "); ok {
			apis = append(apis, api)
		}
		if seed, ok := strings.CutPrefix(lines.Text(), "seed "); ok {
			config.Seeds = append(config.Seeds, seed)
		}
	}
	for _, api := range apis {
		if s, err := statusAt(t, api); err != nil || s.GetPolling().GetStandbyShare() > 0 {
			t.Errorf("every node has a voter, and %s says %v, error %v", api, s.GetPolling(), err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	node, err := peersample.Start(ctx, config)
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	if err := node.WaitReady(ctx); err != nil {
		t.Error(err)
	}
	if peers, err := node.Sample(1); err != nil || peers[0].ServicePort == 0 || len(peers[0].ServiceKey.Bytes()) == 0 {
		t.Errorf("want a peer with a service port and key, got %v, %v", peers, err)
	}
	l.signalGroup(syscall.SIGINT)
	if status, output := l.wait(); status != 0 || l.states() != "" {
		t.Errorf("exit status %d, processes left %q: %s", status, l.states(), output)
	}
}

func TestBadCommandsNameTheCause(t *testing.T) {
	dir := dirWith(t, "hosts.txt", "127.0.0.1\n", "bad.txt", "a b\n")
	host := "host --hosts hosts.txt --index 0 --start-at "
	for args, want := range map[string]string{
		"run nonesuch":               "not built in",
		"run --nodes 0":              "--nodes must be at least 1",
		"run --nodes 5 --layout x":   "not both",
		"host":                       "required flag",
		host + "soon":                "want a time such as",
		host + "12":                  "more than a day from now",
		host + "NOW --index 1":       "there is no host 1",
		host + "NOW --gather 1s":     "cannot gather",
		host + "NOW --relay":         "cannot relay",
		host + "NOW --bind x":        "not an IP address",
		host + "NOW --hosts bad.txt": "bad.txt: line 1",
		host + "PAST --duration 10s": "is over",
		"report .":                   "no host's result",
		"sim --asmap bad.txt":        "not an AS map",
		"devnet --nodes 4":           "from 9 to",
		testbed.ChildCommand + " {}": "for the testbed's own use",
	} {
		now := time.Now().Unix()
		line := strings.NewReplacer("NOW", fmt.Sprint(now), "PAST", fmt.Sprint(now-60)).Replace(args)
		if status, output := labCommand(t, dir, strings.Fields(line)...).start().wait(); status != 2 || !strings.Contains(output, want) {
			t.Errorf("%s: exit status %d, %q; want %q", args, status, output, want)
		}
	}
}
