package server

import (
	"io"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample/internal/api/rawconn"
)

func dialFrom(t *testing.T, host int, address string) net.Conn {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 99, byte(host/250), byte(1+host%250))}}).Dial("tcp", address)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// With the usual patience the crowd would need over seven seconds to pass the door.
func TestProbeIsAnsweredBesideStalledConnectionsOfSeveralAddresses(t *testing.T) {
	const crowd, within = 1000, 4 * time.Second
	for name, c := range map[string]struct {
		hosts int
		sent  string
	}{
		"four are silent":        {4, ""},
		"a thousand are silent":  {crowd, ""},
		"three send a beginning": {3, "GET /healthz HT"},
		"forty owe a body":       {40, "GET /healthz HTTP/1.1\r\nHost: x\r\nContent-Length: 9\r\n\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			address := serveMetrics(t)
			for n := range crowd {
				_, _ = io.WriteString(dialFrom(t, n%c.hosts, address), c.sent) // it may have been displaced already
			}
			began := time.Now()
			if probe(t, address); time.Since(began) > within {
				t.Errorf("the probe took %v", time.Since(began))
			}
		})
	}
}

func TestSlowScraperIsAnsweredBesideStalledConnectionsOfManyAddresses(t *testing.T) {
	for _, sent := range []string{"", "GET /healthz HT"} {
		listener, err := listenMetrics(t.Context(), "127.0.0.1:0")
		check(t, err)
		t.Cleanup(newRig(t).serveMonitoring(t.Context(), listener, slog.New(slog.DiscardHandler), make(chan error, 1)))
		scraper := dialFrom(t, 0, listener.Addr().String())
		for host := range 100 {
			_, _ = io.WriteString(dialFrom(t, 1+host, listener.Addr().String()), sent) // it may have been displaced already
		}
		time.Sleep(2 * newScraperRoom().patience)
		write(t, scraper, "GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n")
		if reply, err := io.ReadAll(scraper); !strings.HasPrefix(string(reply), "HTTP/1.1 200") {
			t.Errorf("beside those that send %q it got %q, %v", sent, reply, err)
		}
	}
}

func TestHasteSparesALoneConnectionAndOneThatAwaitsItsReply(t *testing.T) {
	r := newRoom(6, 6, time.Hour)
	r.haste, r.jam = time.Millisecond, jam{lasted: 2 * r.patience, at: time.Now()}
	occupants := map[string]*occupant{}
	for _, name := range strings.Fields("lone/ a/asked a/idle b/idle b/answered b/fresh") {
		host, state, _ := strings.Cut(name, "/")
		g := occupantOf(t, host, 900*time.Millisecond)
		g.conn.asked.Store(state == "asked" || state == "answered")
		switch state {
		case "answered":
			g.conn.written.Store(1)
		case "fresh":
			g.waitingSince.Add(int64(time.Minute))
		}
		occupants[name] = g
		r.enter(g)
	}
	for range 6 {
		r.enter(occupantOf(t, "a", 0))
	}
	for name, g := range occupants {
		if want := strings.HasSuffix(name, "idle") || name == "b/answered"; g.conn.closed.Load() != want {
			t.Errorf("%s: closed is %v", name, !want)
		}
	}
}

// Each client sends its request some time after it has connected, and then leaves.
func TestBurstsOfSlowProbesAreNotHurried(t *testing.T) {
	for _, c := range []struct {
		probes, hosts int
		gap           time.Duration
	}{{50, 50, 30 * time.Millisecond}, {50, 4, 100 * time.Millisecond}, {200, 200, 200 * time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			afterEpoch()
			r := newScraperRoom()
			for range 5 {
				var probes sync.WaitGroup
				sent := time.Now().Add(c.gap)
				for n := range c.probes {
					g := occupantOf(t, strconv.Itoa(n%c.hosts), 0)
					r.await(t.Context(), g, 1)
					g.waitingSince.Store(int64(time.Since(epoch)))
					probes.Go(func() {
						time.Sleep(time.Until(sent))
						r.leave(g)
					})
				}
				probes.Wait()
				time.Sleep(300 * time.Millisecond)
			}
			if _, cut := r.usage(); cut > 0 {
				t.Errorf("%+v: %d were hung up on", c, cut)
			}
		})
	}
}

func socketPair(t *testing.T) (client net.Conn, server rawconn.Conn) {
	listener, err := net.Listen("unix", socketPath(t))
	check(t, err)
	defer listener.Close()
	client, err = net.Dial("unix", listener.Addr().String())
	check(t, err)
	socket, err := listener.Accept()
	check(t, err)
	t.Cleanup(func() { client.Close(); socket.Close() })
	return client, rawconn.New(socket)
}

func TestConnectionIsNotDisplacedBeforeItsRequestIsRead(t *testing.T) {
	client, socket := socketPair(t)
	r := newRoom(1, 1, time.Millisecond)
	c := &conn{Conn: socket, room: r}
	c.conn = c
	c.waitingSince.Store(1)
	write(t, client, "GET")
	if !r.enter(&c.occupant) || r.enter(occupantOf(t, "other", 0)) {
		t.Fatal("the server's own delay cost the connection its place")
	}
	_, err := c.Read(make([]byte, 9))
	check(t, err)
	go func() { _, _ = c.Read(make([]byte, 9)) }() // it ends with the connection
	newcomer := occupantOf(t, "other", 0)
	await(t, "it is displaced, since the rest does not come", func() bool { return r.enter(newcomer) })
}
