//go:build linux

package system

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/test/system/internal/rig"
)

// The network has 24 voters, whose replies make packets of 297 bytes.
func TestVotersOnNarrowLinks(t *testing.T) {
	slow(t)
	rig.Need(t, "tc")
	w := newWorld(t, 24, false)
	for _, d := range w.peers {
		setReply(t, d, string(make([]byte, 262)))
	}
	w.each(t, map[string]func(*testing.T, *world){
		"an upload fills the modem's queue": testUpload,
		"the link is too thin":              testThinLink,
		"a policer allows the mean rate":    testPolicer,
	})
}

// joinVoter adds a voter that nobody samples, so that its troubles are its own.
func (w *world) joinVoter(t *testing.T) (*rig.Site, *rig.Daemon) {
	site := w.Attach(rig.NewHost(t))
	d := w.join(site.Host, site.IPv4, "--not-serving")
	setReply(t, d, string(make([]byte, 262)))
	d.AwaitServing(rig.Recovery)
	return site, d
}

func setReply(t *testing.T, d *rig.Daemon, reply string) {
	request := fmt.Sprintf(`{"reply":%q,"expiresIn":"3600s"}`, base64.StdEncoding.EncodeToString([]byte(reply)))
	rig.Must(t, d.Change("SetReply", request))
}

func testUpload(t *testing.T, w *world) {
	site, d := w.joinVoter(t)
	site.Shell(`tc qdisc add dev wan root tbf rate 2mbit burst 8kb latency 1s`)
	elsewhere := w.Attach(rig.NewHost(t))
	callers := startCallers(t, elsewhere, site)
	time.Sleep(5 * time.Second)
	before := callers.shareInTime(3 * time.Second)

	upload := dialFrom(t, site, net.JoinHostPort(elsewhere.IPv4, "9"))
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(time.Millisecond) {
		_, _ = upload.Write(make([]byte, 1400)) // nobody listens there
	}
	time.Sleep(30 * time.Second)
	refused := len(d.Refusals())
	after := callers.shareInTime(10 * time.Second)
	if refusals := d.Refusals()[refused:]; len(refusals) > 0 {
		t.Errorf("it still refuses rounds: %v", refusals[0])
	}
	if t.Logf("%.0f%% of replies came in time before, and %.0f%% from 30 s after", 100*before, 100*after); after < 0.95 {
		t.Error("it has not recovered")
	}
}

func testThinLink(t *testing.T, w *world) {
	site, d := w.joinVoter(t)
	site.Shell(`tc qdisc add dev wan root tbf rate 600kbit burst 8kb latency 1s`)
	callers := startCallers(t, w.Attach(rig.NewHost(t)), site)
	time.Sleep(25 * time.Second)
	refused := len(d.Refusals())
	// Beside the sampler's packets, the link has room for three fifths of the replies.
	share := callers.shareInTime(25 * time.Second)
	if refusals := d.Refusals()[refused:]; len(refusals) > 0 {
		t.Errorf("it has refused %d rounds: %v", len(refusals), refusals[0])
	}
	d.AwaitAdvice(time.Since(d.Started), "The uplink is full")
	if t.Logf("%.0f%% of replies come in time", 100*share); share < 0.4 {
		t.Error("that is under two thirds of what the link carries")
	}
}

func testPolicer(t *testing.T, w *world) {
	site, d := w.joinVoter(t)
	w.Firewall(`table inet %[1]s {
		chain police { type filter hook forward priority filter; iifname %[1]s limit rate over 1000/second burst 20 packets drop; }
	}`, site.Link)
	callers := startCallers(t, w.Attach(rig.NewHost(t)), site)
	var given float64
	var counting sync.WaitGroup
	counting.Go(func() { given = callers.shareInTime(30 * time.Second) })
	const polls = 120
	votes := 0
	for made, deadline := 0, time.Now().Add(longestMeasure); made < polls && time.Now().Before(deadline); {
		began := time.Now()
		replies, _ := pollFrom(d) // a refused poll has no votes
		if !callers.stalls.touch(began, time.Now()) {
			made, votes = made+1, votes+len(replies)
		}
		time.Sleep(250*time.Millisecond - time.Since(began))
	}
	counting.Wait()
	expectNoRefusals(t, d)
	got := float64(votes) / (20 * polls)
	if t.Logf("it gets %.1f%% of its votes, and gives %.1f%%", 100*got, 100*given); got < 0.97 || given < 0.97 {
		t.Error("that is under 97%")
	}
}

type reply struct{ from, text string }

// pollFrom returns the votes of a poll of 20 that are not missing.
func pollFrom(d *rig.Daemon) (replies []reply, err error) {
	var result struct {
		Votes []struct {
			Peer  struct{ Address string }
			Reply []byte
			Error string
		}
	}
	err = d.Call("Poll", `{"count":20}`, &result)
	for _, vote := range result.Votes {
		if vote.Error == "" {
			replies = append(replies, reply{vote.Peer.Address, string(vote.Reply)})
		}
	}
	return replies, err
}

func dialFrom(t *testing.T, site *rig.Site, address string) (conn net.Conn) {
	rig.Must(t, site.Do(func() (err error) {
		conn, err = net.Dial("udp", address)
		return err
	}))
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

const (
	queryRate, queryTimeout = 333, 700 * time.Millisecond
	// What a measure has not seen after longestMeasure counts as missing.
	longestMeasure = 4 * time.Minute
)

// callers put 333 queries a second to a voter, as a network does to one that is alone in its
// prefix. Like the last release's callers, they ask again after 300 and 600 ms.
type callers struct {
	conn    net.Conn
	network *wire.Network
	stalls  *stalls

	mu    sync.Mutex
	query wire.PollPacket
	// began has when each query was first sent, and inTime whether its reply came within 700 ms.
	began  []time.Time
	inTime map[int]bool
}

func startCallers(t *testing.T, from, voter *rig.Site) *callers {
	c := &callers{conn: dialFrom(t, from, at(voter.IPv4)), network: wire.NewNetwork("rig"), stalls: watchStalls(t.Context()), inTime: map[int]bool{}}
	c.query = wire.PollPacket{Kind: wire.TicketQuery}
	go c.read(t.Context())
	go func() {
		for number, due := 0, time.Now(); t.Context().Err() == nil; number, due = number+1, due.Add(time.Second/queryRate) {
			if time.Sleep(time.Until(due)); time.Since(due) >= leastStall {
				due = time.Now() // or all the queries of a stall would come in one burst
			}
			c.mu.Lock()
			c.began = append(c.began, time.Now())
			c.mu.Unlock()
			for _, wait := range []time.Duration{0, 300 * time.Millisecond, 600 * time.Millisecond} {
				time.AfterFunc(wait, func() { c.ask(number) })
			}
		}
	}()
	return c
}

func (c *callers) ask(number int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.inTime[number] {
		binary.LittleEndian.PutUint64(c.query.Nonce[:], uint64(number))
		_, _ = c.conn.Write(c.network.AppendPoll(nil, &c.query)) // a failure shows as a missing reply
	}
}

func (c *callers) read(ctx context.Context) {
	buffer := make([]byte, wire.MaxPacket)
	for ctx.Err() == nil {
		var p wire.PollPacket
		if size, err := c.conn.Read(buffer); err != nil || c.network.ParsePoll(buffer[:size], &p) != nil {
			continue
		}
		c.mu.Lock()
		if number := int(binary.LittleEndian.Uint64(p.Nonce[:])); p.Kind == wire.Retry {
			c.query.Cookie = p.Cookie
		} else if time.Since(c.began[number]) <= queryTimeout {
			c.inTime[number] = true
		}
		c.mu.Unlock()
	}
}

// shareInTime returns the share of a span's worth of queries that get their reply in time. It takes the next that no stall touches.
func (c *callers) shareInTime(span time.Duration) float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	wanted, counted, answered := int(queryRate*span.Seconds()), 0, 0
	for number, deadline := len(c.began), time.Now().Add(longestMeasure); counted < wanted && time.Now().Before(deadline); {
		if number == len(c.began) || time.Since(c.began[number]) <= queryTimeout {
			c.mu.Unlock()
			time.Sleep(queryTimeout / 10)
			c.mu.Lock()
			continue
		}
		if began := c.began[number]; !c.stalls.touch(began, began.Add(queryTimeout)) {
			if counted++; c.inTime[number] {
				answered++
			}
		}
		number++
	}
	return float64(answered) / float64(wanted)
}
