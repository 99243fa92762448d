package blackbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tessellate/peersample/audit/record"
)

const (
	networkName = "audit"
	termTime    = 10 * time.Second
)

// daemon is an address, its state directory and the process that runs there.
type daemon struct {
	member
	index       int
	binary, dir string
	trace       *record.Writer
	oldMemory   []byte
	probed      bool
	votes       bool      // its network file says so
	pids        *sync.Map // of the daemons that run, by index
	link        *link     // only in a trial
	*process              // nil while down
}

type process struct {
	cmd      *exec.Cmd
	client   *client
	stopping atomic.Bool
	exited   chan struct{}
	cancel   context.CancelFunc
	clients  sync.WaitGroup
}

func (d *daemon) note(kind string) { d.trace.Write(record.Event{Kind: kind, Node: d.address}) }

func (d *daemon) state(name string) string { return filepath.Join(d.dir, "state", name) }

func (d *daemon) socket() string { return filepath.Join(d.dir, "api") }

// listen gives the address that the process binds.
func (d *daemon) listen() string {
	if d.also != "" {
		return "0.0.0.0:" + strconv.Itoa(hostPort)
	}
	if d.link == nil {
		return d.address
	}
	return d.link.ports[d.index].inner.String()
}

func (d *daemon) commandLine() []string {
	binary := d.binary
	if d.release != "" {
		binary = "./peersample-" + d.release // where the script audit/trials builds it
	}
	_, key := record.Service(d.address)
	line := []string{
		binary, "run", "--network-file", d.file(), "--listen", d.listen(), "--state", d.state(""), "--api", "unix:" + d.socket(),
		"--service-port", strconv.Itoa(record.ServicePort), "--service-key", key,
	}
	if d.link != nil {
		line = append(line, "--advertise", d.address)
		// The link stands for the network, and must not wait its turn among all the daemons.
		line = append([]string{"nice"}, line...)
	}
	if d.probed {
		line = append(line, "--metrics", d.address)
	}
	if d.namespace != "" {
		line = append([]string{"ip", "netns", "exec", d.namespace}, line...)
	}
	return append(line, d.flags...)
}

// savedPrefixes counts the /16s in the memory's file. That ends with its hosts, of seven bytes each in IPv4, and a checksum.
func (d *daemon) savedPrefixes() int {
	const host, checksum = 7, 4
	file, _ := os.ReadFile(d.state("memory")) // a new node has none
	seen := map[byte]bool{}
	for at := len(file) - checksum - host; at >= 0 && file[at] == 4 && file[at+1] == 127; at -= host {
		seen[file[at+2]] = true
	}
	return len(seen)
}

func (d *daemon) start(ctx context.Context, disk string) error {
	if err := errors.Join(d.prepare(disk), d.writeFile(d.minPrefixes, "")); err != nil {
		return err
	}
	log, err := os.OpenFile(filepath.Join(d.dir, "log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	line := d.commandLine()
	p := &process{cmd: exec.Command(line[0], line[1:]...), exited: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr = log, log
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	d.trace.Write(record.Event{
		Kind: record.Up, Node: d.address, Also: d.also, Release: d.release, Disk: disk, Saved: d.savedPrefixes(),
		Serial: d.serial, Seeds: d.seeds, MinPrefixes: d.minPrefixes,
	})
	if err := p.cmd.Start(); err != nil {
		return err
	}
	d.pids.Store(d.index, p.cmd.Process.Pid)
	go func() {
		if err := p.cmd.Wait(); !p.stopping.Load() {
			d.badExit(fmt.Sprintf("exited by itself: %v", err))
		}
		close(p.exited)
	}()
	d.process, p.client = p, newClient(d.address, d.socket(), d.trace)
	ctx, p.cancel = context.WithCancel(ctx)
	settings := d.member // the next step may change them
	p.clients.Go(func() { d.runClients(ctx, p, settings) })
	return nil
}

func (d *daemon) runClients(ctx context.Context, p *process, m member) {
	p.client.identify(ctx)
	ahead := aheads[d.index%len(aheads)]
	p.clients.Go(func() { p.client.stream(ctx, ahead, true) })
	if d.index%deafEvery == 0 {
		p.clients.Go(func() { p.client.stream(ctx, ahead, false) })
	}
	if d.probed {
		p.clients.Go(func() { p.client.probe(ctx, probes) })
	}
	for _, run := range m.apps {
		p.clients.Go(func() { run(p.client, ctx) })
	}
	every := pollInterval
	if d.index%greedyEvery == 1 {
		every /= 10
	}
	p.client.poll(ctx, every)
}

func (d *daemon) badExit(reason string) {
	d.trace.Write(record.Event{Kind: record.Exit, Node: d.address, Reason: reason})
}

// stop signals the process while its clients are still at work.
func (d *daemon) stop(signal syscall.Signal) {
	d.stopping.Store(true)
	d.note(record.Down)
	_ = d.cmd.Process.Signal(signal) // fails only after an exit, which is recorded
	select {
	case <-d.exited:
		if signal == syscall.SIGTERM && !d.cmd.ProcessState.Success() {
			d.badExit("after SIGTERM: " + d.cmd.ProcessState.String())
		}
	case <-time.After(termTime):
		d.badExit(fmt.Sprintf("still running %s after the signal %q", termTime, signal))
		_ = d.cmd.Process.Kill() // as above
		<-d.exited
	}
	d.pids.Delete(d.index) // another process may get the number
	d.cancel()
	d.clients.Wait()
	d.client.http.CloseIdleConnections()
	d.process = nil
}

func (d *daemon) signal(kind string, signal syscall.Signal) {
	d.note(kind)
	_ = d.cmd.Process.Signal(signal) // fails only after an exit, which is recorded
}

func (d *daemon) setServing(ctx context.Context, serving bool) {
	if serving {
		d.note(record.Offer)
	} else {
		d.note(record.Withdraw)
	}
	d.client.mustCall(ctx, "SetServing", fmt.Sprintf(`{"serving":%t}`, serving))
}

// prepare puts the state directory in the named condition.
func (d *daemon) prepare(disk string) error {
	switch disk {
	case "empty":
		return os.RemoveAll(d.state(""))
	case "old":
		return os.WriteFile(d.state("memory"), d.oldMemory, 0o600)
	case "damaged":
		return rewrite(d.state("memory"), flipBit)
	case "truncated":
		return rewrite(d.state("memory"), func(b []byte) []byte { return b[:len(b)/2] })
	case "damaged-key":
		return rewrite(d.state("key"), flipBit)
	}
	return nil
}

func flipBit(b []byte) []byte {
	b[len(b)/2] ^= 4
	return b
}

func rewrite(path string, change func([]byte) []byte) error {
	b, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if len(b) == 0 {
		return fmt.Errorf("%s is empty", path)
	}
	return os.WriteFile(path, change(b), 0o600)
}
