package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

const ownNetwork = "CHAIN_TEST_OWN_NETWORK"

// inOwnNetwork says whether the test has a network namespace of its own, with only a loopback
// in it. If not, it runs the test again in one. There a firewall rule touches nobody else.
func inOwnNetwork(t *testing.T) bool {
	if os.Getenv(ownNetwork) != "" {
		command(t, "ip", "link", "set", "lo", "up", "mtu", "1500")
		return true
	}
	build(t, "peersample") // no module can be downloaded in there
	again := exec.Command("unshare", "--map-root-user", "--net", os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$",
		"-full", "-bare", fmt.Sprint(*fullBare), "-quiet", quiet.String())
	again.Env, again.Stdout, again.Stderr = append(os.Environ(), ownNetwork+"=1"), t.Output(), t.Output()
	again.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, again.Run())
	return false
}

func command(t *testing.T, name string, args ...string) {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", name, err, out)
	}
}

// split drops all that passes between the odd nodes and the even ones.
func (c *cluster) split() (heal func()) {
	var sides [2][]string
	for i, n := range c.all {
		sides[i%2] = append(sides[i%2], n.addr.Addr().String())
	}
	command(c.t, "nft", fmt.Sprintf(`table ip split { chain input { type filter hook input priority 0;
		ip saddr {%[1]s} ip daddr {%[2]s} drop; ip saddr {%[2]s} ip daddr {%[1]s} drop; }; }`,
		strings.Join(sides[0], ","), strings.Join(sides[1], ",")))
	return func() { command(c.t, "nft", "delete table ip split") }
}
