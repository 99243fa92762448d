package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/client"
)

const (
	// The promises to other clients, and to the operator.
	servedWithin = 15 * time.Second
	maxResident  = 100 << 20
	// nodeHeap stands for the memory of a node in a large network.
	nodeHeap = 12 << 20

	// The test binary plays another part if one of these is set.
	daemonVariable, misuseVariable = "TEST_DAEMON_AT", "TEST_MISUSE"
	// filesVariable is a limit on the open files of such a daemon.
	filesVariable = "TEST_FILES"
)

// crowd is a misuse that only its own test runs.
const crowd = "a crowd"

func TestMain(m *testing.M) {
	switch path := os.Getenv(daemonVariable); {
	case path == "":
		m.Run()
	case os.Getenv(misuseVariable) != "":
		misuses[crowd] = func(m *misuser) { m.open(4*maxConnections, "POST") }
		misuses[fullShare] = takeFullShare
		misuses[os.Getenv(misuseVariable)](&misuser{ctx: context.Background(), path: path, pause: time.Millisecond})
		fmt.Println("under way")
		time.Sleep(time.Hour)
	case os.Getenv(seedVariable) != "":
		serveRealNode(path, os.Getenv(seedVariable))
	default:
		serveFakeNode(path)
	}
}

func serveFakeNode(path string) {
	// As in a daemon.
	runtime.GOMAXPROCS(1)
	debug.SetMemoryLimit(64 << 20)
	debug.SetGCPercent(200) // a daemon collects sooner, unless its operator sets GOGC
	if files, err := strconv.ParseUint(os.Getenv(filesVariable), 10, 64); err == nil {
		if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: files}); err != nil {
			panic(err)
		}
	}
	ballast := bytes.Repeat([]byte{1}, nodeHeap)
	listener, err := listenUnix(path)
	if err != nil {
		panic(err)
	}
	fake, failed := &fakeNode{}, make(chan error)
	newService(fake, fake.newClient, fake.newClient()).serve(context.Background(), listener, slog.New(slog.DiscardHandler), failed)
	fmt.Println("listening")
	defer runtime.KeepAlive(ballast)
	panic(<-failed)
}

// spawn runs the test binary. started waits for its first output.
func spawn(t *testing.T, env ...string) (_ *os.Process, started func()) {
	cmd := exec.Command(os.Args[0])
	cmd.Env, cmd.Stderr = env, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	out, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	return cmd.Process, func() {
		_, err := out.Read(make([]byte, 64))
		check(t, err)
	}
}

// misuser makes connections that stay open, and unread, until its context ends.
type misuser struct {
	ctx  context.Context
	path string
	// pause is between two tries of a dial.
	pause time.Duration
}

// dial tries again while the kernel's queue is full, so that a misuse gets all its connections.
func (m *misuser) dial() (net.Conn, error) {
	for {
		if conn, err := net.Dial("unix", m.path); !errors.Is(err, syscall.EAGAIN) || m.ctx.Err() != nil {
			return conn, err
		}
		time.Sleep(m.pause)
	}
}

func (m *misuser) open(connections int, text string) {
	var writers sync.WaitGroup
	for range connections {
		if conn, err := m.dial(); err == nil {
			context.AfterFunc(m.ctx, func() { conn.Close() })
			_ = conn.SetWriteDeadline(time.Now().Add(2 * time.Second))
			writers.Go(func() { _, _ = io.WriteString(conn, text) }) // the daemon may hang up, or stop reading
		}
	}
	writers.Wait()
}

// drain opens connections, and reads all that comes.
func (m *misuser) drain(connections int, text string) {
	for range connections {
		if conn, err := m.dial(); err == nil {
			context.AfterFunc(m.ctx, func() { conn.Close() })
			go func() { _, _ = io.WriteString(conn, text) }()
			go func() { _, _ = io.Copy(io.Discard, conn) }()
		}
	}
}

// amongLargeCalls lets each stalled call pick up the buffers of a large one.
func (m *misuser) amongLargeCalls(stalled string) {
	for range 200 {
		if conn, err := m.dial(); err == nil {
			_, _ = io.WriteString(conn, rawCall("Sample", "application/json", largest, "Connection: close"))
			_, _ = io.Copy(io.Discard, conn)
			conn.Close()
		}
		m.open(1, stalled)
		time.Sleep(time.Millisecond)
	}
}

// frames is what an HTTP/2 client sends.
type frames struct {
	bytes.Buffer
	*http2.Framer
	last uint32
	// plain makes the calls Connect's, with short headers.
	plain bool
}

func newFrames() *frames {
	f := &frames{last: 1}
	f.Framer = http2.NewFramer(&f.Buffer, nil)
	f.WriteString(http2.ClientPreface)
	_ = f.WriteSettings() // a buffer takes anything
	return f
}

// calls starts gRPC calls. With no body, it leaves them unfinished.
func (f *frames) calls(count int, method, body string, reset bool) *frames {
	kind, padding, data := "application/grpc+json", strings.Repeat("a", 3700), envelope(body)
	if f.plain {
		kind, padding, data = "application/json", "", body
	}
	for range count {
		var block bytes.Buffer
		encoder := hpack.NewEncoder(&block)
		encoder.SetMaxDynamicTableSizeLimit(0)
		for _, field := range [][2]string{
			{":method", "POST"}, {":scheme", "http"}, {":authority", "x"}, {":path", "/peersample.v1.SamplerService/" + method},
			{"content-type", kind}, {"padding", padding},
		} {
			_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		f.last += 2
		_ = f.WriteHeaders(http2.HeadersFrameParam{StreamID: f.last, BlockFragment: block.Bytes(), EndHeaders: true})
		if body != "" {
			_ = f.WriteData(f.last, true, []byte(data))
		}
		if reset {
			_ = f.WriteRSTStream(f.last, http2.ErrCodeCancel)
		}
	}
	return f
}

const (
	largest       = `{"count":1000}`
	fastestStream = `{"round":{"count":1000},"interval":"0.01s","ahead":"3s"}`
)

var misuses = map[string]func(*misuser){
	"silent":          func(m *misuser) { m.open(1000, "") },
	"stalled in body": func(m *misuser) { m.open(300, strings.TrimSuffix(rawCall("Sample", "application/json", largest), "}")) },
	"idle":            func(m *misuser) { m.open(300, rawCall("Status", "application/json", "{}")) },
	"tiny headers": func(m *misuser) {
		var headers []string
		for i := range 1500 {
			headers = append(headers, strconv.FormatInt(int64(i), 36)+":")
		}
		call := strings.ReplaceAll(rawCall("Sample", "application/json", largest, headers...), "\r", "")
		m.open(300, strings.TrimSuffix(call, "}"))
	},
	"unread pipelines":  func(m *misuser) { m.open(300, strings.Repeat(rawCall("Sample", "application/json", largest), 20)) },
	"unread censuses":   func(m *misuser) { m.open(300, rawCall("Census", "application/json", `{"includeSightings":true}`)) },
	"unread streams":    func(m *misuser) { m.open(300, rawStream(fastestStream)) },
	"unread gRPC calls": func(m *misuser) { m.open(16, newFrames().calls(128, "Sample", largest, false).String()) },
	"unread small calls": func(m *misuser) {
		m.open(16, newFrames().calls(128, "Sample", fmt.Sprintf(`{"count":%d}`, smallRound), false).String())
	},
	"unread gRPC streams": func(m *misuser) { m.open(16, newFrames().calls(128, "StreamRounds", fastestStream, false).String()) },
	"unfinished calls":    func(m *misuser) { m.open(300, newFrames().calls(128, "Sample", "", false).String()) },
	"cancelled calls":     func(m *misuser) { m.open(300, newFrames().calls(100, "Sample", largest, true).String()) },
	"unread pings": func(m *misuser) {
		f := newFrames()
		for range 9000 {
			_ = f.WritePing(false, [8]byte{})
		}
		m.open(250, f.String())
	},
	"stalled requests among large calls": func(m *misuser) {
		m.amongLargeCalls(strings.TrimSuffix(rawCall("Sample", "application/json", largest), "}"))
	},
	"stalled replies among large calls": func(m *misuser) {
		f := newFrames()
		_ = f.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
		m.amongLargeCalls(f.calls(1, "Sample", `{"count":20}`, false).String())
	},
	"greedy streams": func(m *misuser) { m.drain(maxStreams-2, rawStream(fastestStream)) },
	"greedy calls":   func(m *misuser) { m.drain(300, strings.Repeat(rawCall("Sample", "application/json", largest), 200)) },
	"busy connections": func(m *misuser) {
		m.drain(maxConnections+50, strings.Repeat(rawCall("Sample", "application/json", `{"count":1}`), 5000))
	},
	"endless dials": (*misuser).dialForEver,
	"endless dials to a busy daemon": func(m *misuser) {
		m.drain(maxStreams/2, rawStream(fastestStream))
		m.drain(maxStreams/4, rawStream(fmt.Sprintf(`{"round":{"count":%d},"interval":"0.01s"}`, smallRound)))
		time.Sleep(100 * time.Millisecond)
		m.dialForEver()
	},
}

func (m *misuser) dialForEver() {
	go func() {
		for m.ctx.Err() == nil {
			ctx, cancel := context.WithCancel(m.ctx)
			time.AfterFunc(100*time.Millisecond, cancel)
			(&misuser{ctx, m.path, 0}).open(100, "POST")
		}
	}()
}

// Each misuse comes from the process of the other clients, so the daemon cannot
// tell them apart by that.
func TestNoClientHurtsAnother(t *testing.T) {
	for name, misuse := range misuses {
		t.Run(name, func(t *testing.T) {
			checkUnhurt(t, func(path string) { misuse(&misuser{t.Context(), path, time.Millisecond}) })
		})
	}
}

func TestFewConnectionsWaitBeforeANewcomer(t *testing.T) {
	path := socketPath(t)
	listener, err := listenUnix(path)
	check(t, err)
	defer listener.Close()
	waiting := 0
	for ; ; waiting++ {
		conn, err := net.Dial("unix", path)
		if errors.Is(err, syscall.EAGAIN) {
			break
		}
		check(t, err)
		conn.Close() // it keeps its place
	}
	if waiting > maxConnections+1 {
		t.Errorf("%d connections can wait", waiting)
	}
}

// A crowd from one process would fill the kernel's queue, which all processes share.
func TestNoConnectionOfACrowdWaitsBeforeAnotherProcess(t *testing.T) {
	path := socketPath(t)
	_, started := spawn(t, daemonVariable+"="+path)
	started()
	_, started = spawn(t, daemonVariable+"="+path, misuseVariable+"="+crowd)
	started()
	for range 5 {
		conn, err := net.Dial("unix", path)
		check(t, err)
		check(t, conn.SetDeadline(time.Now().Add(servedWithin)))
		_, err = io.WriteString(conn, rawCall("Sample", "application/json", `{"count":1}`))
		check(t, err)
		_, err = conn.Read(make([]byte, 1))
		check(t, errors.Join(err, conn.Close()))
	}
}

func TestNoCrowdOfProcessesHurtsAnother(t *testing.T) {
	checkUnhurt(t, func(path string) {
		// Endless dials come last, or they would keep the other misuses out.
		for _, last := range []bool{false, true} {
			var underWay []func()
			for name := range misuses {
				if last != strings.HasPrefix(name, "endless dials") {
					continue
				}
				// These take their turns for a long time before they are under way.
				if _, started := spawn(t, daemonVariable+"="+path, misuseVariable+"="+name); !strings.Contains(name, "among large calls") {
					underWay = append(underWay, started)
				}
			}
			for _, started := range underWay {
				started()
			}
		}
	})
}

func checkUnhurt(t *testing.T, misuse func(path string)) {
	if testing.Short() {
		t.Skip("measures a process, which the race detector would inflate")
	}
	path := socketPath(t)
	daemon, started := spawn(t, daemonVariable+"="+path)
	started()
	before, ended := make(chan struct{}, 1), make(chan error, 1)
	bystander := newClient(t, "unix:"+path)
	go func() {
		for _, err := range bystander.Rounds(t.Context(), twenty, 0) {
			if err != nil {
				ended <- err
			}
			select {
			case before <- struct{}{}:
			default:
			}
		}
	}()
	<-before
	misuse(path)

	// The misuse has a second to take hold, by the bystander's stream.
	for range 5 {
		select {
		case <-before:
		case err := <-ended:
			t.Fatalf("an open stream ended: %v", err)
		case <-time.After(servedWithin):
			t.Fatal("an open stream stopped")
		}
	}
	began := time.Now()
	serveNewcomer(t, newClient(t, "unix:"+path))
	peak := peakResident(t, daemon)
	t.Logf("a newcomer was served in %v; the daemon took %.1f MiB", time.Since(began).Round(time.Millisecond), float64(peak)/(1<<20))
	if peak > maxResident {
		t.Errorf("the daemon took %d MiB", peak>>20)
	}
}

func serveNewcomer(t *testing.T, c *client.Client) {
	ctx, cancel := context.WithTimeout(t.Context(), servedWithin)
	defer cancel()
	_, err := c.Status(ctx)
	check(t, err)
	for _, count := range []int{20, peersample.MaxCount} {
		_, err = c.SampleContext(ctx, peersample.Request{Count: count})
		check(t, err)
	}
	for _, err := range c.Rounds(ctx, twenty, 0) {
		check(t, err)
		break
	}
}

func peakResident(t *testing.T, p *os.Process) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.Pid))
	check(t, err)
	kib, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	check(t, err)
	return kib << 10
}
