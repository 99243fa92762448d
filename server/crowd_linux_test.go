package server

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/test/bubble"
)

func (r *rig) dial(t *testing.T) net.Conn {
	conn, err := bubble.Dial("unix", r.path)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	check(t, conn.SetDeadline(time.Now().Add(servedWithin)))
	return conn
}

// failingListener fails each of its first accepts in another way.
type failingListener struct {
	net.Listener
	errs []error
}

func (l *failingListener) Accept() (net.Conn, error) {
	if len(l.errs) == 0 {
		return l.Listener.Accept()
	}
	err := l.errs[0]
	l.errs = l.errs[1:]
	return nil, &net.OpError{Op: "accept", Err: err}
}

func serveMetrics(t *testing.T, errs ...error) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(newRig(t).serveMonitoring(t.Context(), &failingListener{listener, errs}, slog.New(slog.DiscardHandler), make(chan error, 1)))
	return listener.Addr().String()
}

func probe(t *testing.T, address string) {
	t.Helper()
	if got := fetch(t, &http.Client{Timeout: servedWithin}, http.MethodGet, "http://"+address+"/healthz", ""); !strings.HasPrefix(got, "200") {
		t.Error(got)
	}
}

func TestErrorOfAcceptPasses(t *testing.T) {
	probe(t, serveMetrics(t, syscall.ENOBUFS, syscall.EPROTO, syscall.ENETDOWN))
}

func TestStrangersGetOneCallOnAConnection(t *testing.T) {
	address := serveMetrics(t)
	for _, calls := range []string{strings.Repeat("GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n", 3), newFrames().String()} {
		conn, err := net.Dial("tcp", address)
		check(t, err)
		defer conn.Close()
		check(t, conn.SetDeadline(time.Now().Add(servedWithin)))
		write(t, conn, calls)
		if reply, err := io.ReadAll(conn); strings.Count(string(reply), "HTTP/1.1 ") != 1 {
			t.Errorf("got %q, %v", reply, err)
		}
	}
}

// The crowd's connections are busy, so none is displaced. Whatever its name, a newcomer must not wait behind them.
func TestCrowdThatOverflowsItsLineKeepsNobodyOut(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	d := newDoor(listener, newRoom(16, 16, time.Hour), 8)
	defer d.Close()
	go d.open(slog.New(slog.DiscardHandler))
	var newcomers atomic.Int32
	go func() {
		for c, err := d.Accept(); err == nil; c, err = d.Accept() {
			if c.(*conn).process != "127.0.0.1" {
				c.Close()
				newcomers.Add(1)
			}
		}
	}()
	dial := func(host int) {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(host))}}).Dial("tcp", listener.Addr().String())
		check(t, err)
		t.Cleanup(func() { conn.Close() })
	}
	for range 15 {
		dial(1)
		time.Sleep(time.Millisecond)
	}
	for range 130 {
		dial(1)
	}
	for n := range 200 {
		dial(n + 2)
		await(t, "the newcomer is in", func() bool { return int(newcomers.Load()) > n })
	}
}

func TestConnectionsFitTheLimitOnFiles(t *testing.T) {
	path := socketPath(t)
	_, started := spawn(t, daemonVariable+"="+path, filesVariable+"=200")
	started()
	_, started = spawn(t, daemonVariable+"="+path, misuseVariable+"=idle")
	started()
	serveNewcomer(t, newClient(t, "unix:"+path))
}

func TestCompressedRequestIsUnpackedOnlyAsFarAsItMayGo(t *testing.T) {
	r := newRig(t)
	for padding, want := range map[int]string{10_000: "127.9.0.1", 8 << 20: "the rest is not unpacked"} {
		var packed bytes.Buffer
		packer := gzip.NewWriter(&packed)
		_, err := io.WriteString(packer, strings.Repeat(" ", padding)+`{"count":1}`)
		check(t, err)
		check(t, packer.Close())
		conn := r.dial(t)
		write(t, conn, rawCall("Sample", "application/json", packed.String(), "Content-Encoding: gzip", "Connection: close"))
		if reply, _ := io.ReadAll(conn); !strings.Contains(string(reply), want) {
			t.Errorf("%d bytes: got %s", padding, reply)
		}
	}
}

func TestChannelMaySendAllItsCallsBeforeItReads(t *testing.T) {
	conn := newRig(t).dial(t)
	f := newFrames()
	_ = f.WriteWindowUpdate(0, 1<<30)
	for range 250 {
		write(t, conn, f.calls(1, "Sample", `{"count":30}`, false).String())
		f.Reset()
		time.Sleep(time.Millisecond)
	}
	for in, ended := http2.NewFramer(nil, conn), 0; ended < 250; {
		frame, err := in.ReadFrame()
		check(t, err)
		if headers, ok := frame.(*http2.HeadersFrame); ok && headers.StreamEnded() {
			ended++
		}
	}
}

// Each unread reply has a goroutine, a refusal too.
func TestUnreadRepliesAreBounded(t *testing.T) {
	r := newRig(t)
	before := runtime.NumGoroutine()
	for range 12 {
		conn, f := r.dial(t), newFrames()
		f.plain = true
		_ = f.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
		write(t, conn, f.calls(200, "Sample", `{"count":1}`, false).String())
		for in, begun := http2.NewFramer(nil, conn), 0; begun < 200; {
			frame, err := in.ReadFrame()
			if err != nil {
				break // it has been displaced
			}
			if kind := frame.Header().Type; kind == http2.FrameHeaders || kind == http2.FrameRSTStream {
				begun++
			}
		}
	}
	await(t, "few replies wait", func() bool { return runtime.NumGoroutine()-before < 700 })
}

func TestLargeRepliesOfACrowdTakeTurnsWithOtherWork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	rooms, process := newRooms(), occupantOf(t, "crowd", 0).conn
	var built atomic.Int32
	for range 200 {
		go func() {
			c := &call{rooms: &rooms, occupant: occupant{conn: process}}
			if err := c.prepare(t.Context(), peersample.MaxCount); err != nil {
				t.Error(err)
			}
			c.sent()
			built.Add(1)
		}()
	}
	var most int32
	for before := int32(0); before < 200; before = built.Load() {
		runtime.Gosched()
		most = max(most, built.Load()-before)
	}
	if most > 20 {
		t.Errorf("other work waited for %d replies", most)
	}
}

func TestLargePollsOfOneProcessLeavePeersForOthers(t *testing.T) {
	r := newRig(t)
	defer close(r.fake.release)
	var refused atomic.Int32
	for range 8 {
		go func() {
			if _, err := r.client.Poll(t.Context(), asking(peersample.MaxCount, "be slow")); err != nil {
				refused.Add(1)
			}
		}()
	}
	await(t, "the eighth is refused", func() bool { return refused.Load() == 1 })
}

func TestStreamsOfPollsCountTowardTheirProcessesShare(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		for range 7 {
			r.unbufferedPipe(t, "StreamPolls", `{"poll":{"count":1000,"query":"YmUgc2xvdw==","timeout":"3s"},"interval":"3600s"}`)
		}
		await(t, "the polls have started", func() bool { return r.fake.schedules.Load() == 7 })
		refused := func() bool {
			_, err := r.client.Poll(t.Context(), asking(500, ""))
			return errors.Is(err, peersample.ErrTooManyPolls)
		}
		await(t, "the process has its share", refused)
		close(r.fake.release)
		await(t, "the places are free", func() bool { return !refused() })
	})
}

func TestPipeThatIsLeftOrIdleGivesUpItsPlaces(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, func(s *service) { s.idleTimeout = 500 * time.Millisecond })
		upgrade := func(method string) string {
			return fmt.Sprintf("GET %s%s HTTP/1.1\r\nHost: x\r\nConnection: upgrade\r\nUpgrade: pipe+json\r\n\r\n", serviceURL, method)
		}
		left, idle := r.dial(t), r.dial(t)
		write(t, left, upgrade("StreamRounds")+strings.Repeat(envelope(`{"round":{"count":1},"interval":"3600s"}`), 3))
		write(t, idle, upgrade("Sample")+envelope(`{"count":1}`))
		await(t, "the stream is open", func() bool { return r.openStreams() == 1 })
		if _, err := io.ReadAll(idle); err != nil {
			t.Errorf("the idle pipe stays: %v", err)
		}
		time.Sleep(2 * r.idleTimeout)
		if r.openStreams() != 1 {
			t.Error("a stream counted as idle")
		}
		left.Close()
		await(t, "the stream has ended", func() bool { return r.openStreams() == 0 })
	})
}

func TestScheduleThatNobodyReadsIsFreedAndGoesOnLater(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		_, receive := r.openPipe(t, "StreamPolls", `{"poll":{"count":32,"timeout":"0.01s"},"interval":"0.01s"}`)
		await(t, "the schedule runs", func() bool { return r.fake.schedules.Load() == 1 })
		await(t, "the schedule is freed", func() bool { return r.fake.schedules.Load() == 0 })
		made, last := uint64(r.fake.drawn()), uint64(0)
		for range made + 5 {
			number := numberOf(t, receive)
			if number <= last {
				t.Fatalf("%d came after %d", number, last)
			}
			last = number
		}
	})
}
