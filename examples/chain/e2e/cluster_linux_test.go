package e2e

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/tessellate/peersample/examples/chain/block"
	"github.com/tessellate/peersample/examples/chain/finality"
	"github.com/tessellate/peersample/examples/chain/store"
)

const (
	port = 17946
	// recovery is how long the chain may take to decide again after a fault.
	recovery = time.Minute
	// blockGap is the mean time between the blocks of all voters together.
	blockGap = time.Second
	// The first voters are the signers. The last few of those also run as twins, from copies of their
	// stores, and so they sign different blocks in one step.
	signers, twins = 7, 2
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// build compiles the chain and one of peersample's commands, and returns their directory.
func build(t *testing.T, command string) string {
	bin := t.TempDir()
	for _, dir := range []string{"..", "../../../cmd/" + command} {
		if out, err := exec.Command("go", "-C", dir, "build", "-o", bin, ".").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	return bin
}

// node is a process that can be started again. Each prefix has two.
type node struct {
	addr  netip.AddrPort
	state string
	args  []string

	cmd *exec.Cmd
	// stopped says that the test has ended the process. endedAt is set before ended is closed.
	stopped bool
	ended   chan struct{}
	endedAt time.Time
}

type cluster struct {
	t                     *testing.T
	dir, bin, networkFile string
	genesis               []byte
	// voters are the validators of the true chain among all.
	all, voters []*node
	record      *record
}

// newCluster has voters, and bare daemons that have no application. Its floor is four fifths of their prefixes.
func newCluster(t *testing.T, voters, bare int) *cluster {
	c := &cluster{t: t, dir: t.TempDir(), bin: build(t, "peersample"), record: newRecord()}
	c.networkFile = filepath.Join(c.dir, "network.toml")
	genesis := filepath.Join(c.dir, "genesis.txt")
	for range voters {
		c.voters = append(c.voters, c.add("chain", "-v", "-genesis", genesis, "-propose", (time.Duration(voters)*blockGap).String()))
	}
	var dirs []string
	for _, n := range c.voters[:signers] {
		dirs = append(dirs, n.state)
	}
	c.genesis = keys(t, c.bin, dirs)
	must(t, os.WriteFile(genesis, c.genesis, 0o600))
	for i := range twins {
		must(t, os.CopyFS(c.voters[signers+i].state, os.DirFS(dirs[signers-1-i])))
	}
	for i := range bare {
		c.add("peersample", "run", "--api", fmt.Sprintf("unix:%s/%d.sock", c.dir, i))
	}
	seed := func(i int) netip.AddrPort { return c.voters[i*voters/3].addr }
	text := fmt.Appendf(nil, "network = %q\nprivate = true\nvotes = true\nmin-prefixes = %d\nseeds = [%q, %q, %q]\n",
		"test-"+rand.Text()[:8], 4*(len(c.all)/2)/5, seed(0), seed(1), seed(2))
	must(t, os.WriteFile(c.networkFile, text, 0o600))
	t.Cleanup(func() { c.kill(c.all...) })
	return c
}

func (c *cluster) add(program string, args ...string) *node {
	ip := netip.AddrFrom4([4]byte{127, byte(100 + len(c.all)/2), byte(2*mathrand.N(128) + len(c.all)%2), byte(1 + mathrand.N(254))})
	n := &node{addr: netip.AddrPortFrom(ip, port), state: filepath.Join(c.dir, ip.String()), stopped: true}
	file := map[string]string{"chain": "--network-file", "peersample": "--config"}[program]
	n.args = slices.Concat([]string{filepath.Join(c.bin, program)}, args, []string{"--listen", n.addr.String(), "--state", n.state, file, c.networkFile})
	c.all = append(c.all, n)
	return n
}

// keys makes stores, and returns a genesis file that names them as the signers.
func keys(t *testing.T, bin string, dirs []string) []byte {
	lines, err := exec.Command(filepath.Join(bin, "chain"), append([]string{"key"}, dirs...)...).Output()
	must(t, err)
	return lines
}

// addLiar adds a validator whose disk has another chain, which is longer. It serves that, with forged certificates.
func (c *cluster) addLiar() {
	genesis := filepath.Join(c.dir, "liar.txt")
	s, err := store.Open(c.add("chain", "-genesis", genesis, "-propose", "0").state)
	must(c.t, err)
	defer s.Close()
	for range 500 {
		last := s.Final()
		b, err := block.Make(s.Key, last.ID, last.Height+1, time.Now(), nil)
		must(c.t, err)
		certificate := slices.Concat([]byte{0, 0, 0, 2}, b.ID[:], []byte{signers})
		for signer := range byte(signers) {
			certificate = append(append(certificate, signer), ed25519.Sign(s.Key, b.ID[:])...)
		}
		must(c.t, s.Save(finality.Change{Block: b, Certificate: certificate, Final: b.Height}))
	}
	must(c.t, os.WriteFile(genesis, fmt.Appendln(c.genesis, "base", s.Final().Height, s.Final().ID), 0o600))
}

func (c *cluster) signal(signal syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		must(c.t, n.cmd.Process.Signal(signal))
	}
}

func (c *cluster) start(nodes ...*node) {
	for _, n := range nodes {
		n.cmd = exec.Command(n.args[0], n.args[1:]...)
		// One thread's worth each, as on a small host. Idle threads for every core would only spin.
		n.cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
		n.cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		log, err := n.cmd.StderrPipe()
		must(c.t, err)
		must(c.t, n.cmd.Start())
		n.stopped, n.ended = false, make(chan struct{})
		go func() {
			c.record.read(n, log)
			_ = n.cmd.Wait() // whoever waits for ended judges how
			n.endedAt = time.Now()
			close(n.ended)
		}()
	}
}

func (c *cluster) kill(nodes ...*node) {
	running := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.stopped })
	for _, n := range running {
		_ = n.cmd.Process.Kill() // it may have ended by itself
	}
	for _, n := range running {
		<-n.ended
		n.stopped = true
	}
}

// awaitProgress waits until every running voter has finalised a block that is yet to be made.
func (c *cluster) awaitProgress(after string) {
	c.t.Helper()
	began := time.Now()
	for ; ; time.Sleep(100 * time.Millisecond) {
		c.checkHealth()
		lagging := slices.DeleteFunc(slices.Clone(c.voters), func(n *node) bool { return n.stopped || c.record.newestMade(n).After(began) })
		if len(lagging) == 0 {
			c.t.Logf("%s: all had finalised a new block after %.1f s", after, time.Since(began).Seconds())
			return
		}
		if time.Since(began) > recovery {
			status, _ := c.status(lagging[0]) // it fails if the node refuses, and says why
			c.t.Fatalf("%s: %d voters have finalised no new block. One of them says:\n%s\n%s", after, len(lagging), status, c.record.tail(lagging[0]))
		}
	}
}

func (c *cluster) status(n *node) ([]byte, error) {
	return exec.Command(filepath.Join(c.bin, "peersample"), "status", "--api", "unix:"+n.state+"/api.sock").CombinedOutput()
}

func (c *cluster) checkHealth() {
	c.t.Helper()
	must(c.t, c.record.violation())
	for _, n := range c.all {
		select {
		case <-n.ended:
			if !n.stopped {
				c.t.Fatalf("%s ended by itself:\n%s", n.addr, c.record.tail(n))
			}
		default:
		}
	}
}

// compareDisks checks that each voter's disk has, without a gap, all that it has called final,
// and that this is one chain.
func (c *cluster) compareDisks() {
	agreed := map[uint64]block.ID{}
	for _, n := range c.voters {
		s, err := store.Open(n.state)
		must(c.t, err)
		ref := s.Final()
		if reported := c.record.highest(n); ref.Height < reported {
			c.t.Errorf("%s has called height %d final, and its disk only %d", n.addr, reported, ref.Height)
		}
		for ref != (block.Ref{ID: block.Genesis}) {
			b, err := block.Parse(s.Block(ref))
			must(c.t, err)
			if agreed[ref.Height] = cmp.Or(agreed[ref.Height], b.ID); b.Ref != ref || b.ID != agreed[ref.Height] {
				c.t.Fatalf("%s has another block at height %d", n.addr, ref.Height)
			}
			ref = block.Ref{Height: ref.Height - 1, ID: b.Parent}
		}
		must(c.t, s.Close())
	}
}
