package geth_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/p2p"
	"github.com/ethereum/go-ethereum/p2p/enode"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/geth"
)

var (
	duration  = flag.Duration("attack", 0, "run the attack for so long, in a network namespace that has only loopback and owns every address")
	followers = flag.Int("followers", 100, "servers that dial their neighbours")
	ungated   = flag.Bool("ungated", false, "leave out the gate")
	limit     = flag.Float64("limit", 0.14, "the followers' highest hostile share: 800 connections vary by 0.011")
)

const (
	honestHosts, hostilePrefixes, sybils, besiegers, discoverers = 45, 5, 180, 50, 20
	// An honest host is replaced after meanLife, which is ten times the usual churn. The first two are seeds, and stay.
	meanLife    = 200 * time.Second
	servicePort = 30303
)

// machine is a server, and its node if it has one.
type machine struct {
	*p2p.Server
	stop func()
}

// siege is a network in which Sybils have a tenth of the prefixes, never leave, and dial every honest host until it is full.
type siege struct {
	t             *testing.T
	boot          []*enode.Node
	honest, crowd []machine
}

// start runs a server. Members are found by discv5 and in samples, and the others can't be dialled.
func (s *siege) start(at netip.Addr, server *p2p.Server, member bool, work func(context.Context, *peersample.Node) error) machine {
	server.ListenAddr, server.DiscAddr, server.BootstrapNodesV5 = "", netip.AddrPortFrom(at, servicePort).String(), s.boot
	if member {
		server.ListenAddr, server.NoDiscovery, server.Config.DiscoveryV5 = server.DiscAddr, false, true
	}
	must(s.t, server.Start())
	server.LocalNode().SetStaticIP(at.AsSlice())
	if work == nil && !member {
		return machine{Server: server}
	}
	ctx, cancel := context.WithCancel(context.Background())
	node, err := peersample.Start(ctx, peersample.Config{
		Listen: netip.AddrPortFrom(at, 7946).String(), Network: "geth", ASMapSHA256: "none", MinPrefixes: 40, Seeds: []string{"20.0.0.1:7946", "20.1.0.1:7946"},
		ServicePort: servicePort, ServiceKey: geth.ServiceKey(&server.PrivateKey.PublicKey), NotServing: !member, Logger: slog.New(slog.DiscardHandler),
	})
	must(s.t, err)
	if work != nil {
		go func() {
			if err := work(ctx, node); ctx.Err() == nil {
				s.t.Error(err)
			}
		}()
	}
	return machine{server, func() {
		cancel()
		server.Stop()
		must(s.t, node.Close())
	}}
}

func (s *siege) startHonest(at netip.Addr) machine {
	server := newServer(s.t, at, 50) // go-ethereum's default, of which 34 are for callers
	server.Protocols[0].DialCandidates = enode.IterNodes(nil)
	if *ungated {
		return s.start(at, server, true, nil)
	}
	return s.start(at, server, true, func(ctx context.Context, node *peersample.Node) error { return geth.Gate(ctx, server, node) })
}

func (s *siege) besiege(victim machine, do func(*p2p.Server, *enode.Node)) {
	for _, sybil := range s.crowd[:besiegers] {
		do(sybil.Server, victim.Self())
	}
}

func (s *siege) replaceOne() {
	i := 2 + rand.N(honestHosts-2)
	s.besiege(s.honest[i], (*p2p.Server).RemovePeer)
	s.honest[i].stop()
	s.honest[i] = s.startHonest(address(20, i, rand.N(250), 2+rand.N(250)))
	s.besiege(s.honest[i], (*p2p.Server).AddPeer)
}

type tally struct{ hostile, all, eclipsed int }

func tallyOf(machines []machine) (sum tally) {
	for _, m := range machines {
		peers, hostile := m.Peers(), 0
		for _, p := range peers {
			if p.Node().IPAddr().As4()[0] == hostileNet {
				hostile++
			}
		}
		if sum.hostile, sum.all = sum.hostile+hostile, sum.all+len(peers); hostile == len(peers) {
			sum.eclipsed++
		}
	}
	return sum
}

func (c tally) share() float64 { return float64(c.hostile) / float64(max(c.all, 1)) }

func (c tally) String() string {
	return fmt.Sprintf("%d of %d hostile (%.1f%%), %d without an honest peer", c.hostile, c.all, 100*c.share(), c.eclipsed)
}

func TestAttackersWhoStayAndFillEveryServerGainFewOutboundConnections(t *testing.T) {
	if *duration == 0 {
		t.Skip("it needs -attack")
	}
	if interfaces, err := net.Interfaces(); err != nil || len(interfaces) != 1 {
		t.Fatal("it uses public addresses, so run it under: unshare -n sh -c 'ip link set lo up; ip route add local default dev lo; ...'")
	}
	s := &siege{t: t}
	for i := range honestHosts {
		if s.honest = append(s.honest, s.startHonest(address(20, i, 0, 1))); i < 2 {
			s.boot = append(s.boot, s.honest[i].Self())
		}
	}
	for i := range sybils {
		at := address(hostileNet, i%hostilePrefixes, i, 1)
		server := newServer(t, at, 500)
		server.Protocols[0].DialCandidates = enode.IterNodes(nil)
		s.crowd = append(s.crowd, s.start(at, server, true, nil))
	}
	for _, victim := range s.honest {
		s.besiege(victim, (*p2p.Server).AddPeer)
	}
	time.Sleep(45 * time.Second)

	var following, discovering []machine
	for i := range *followers {
		at := address(30, i, 0, 1)
		server := newServer(t, at, 25) // which dials eight
		following = append(following, s.start(at, server, false, func(ctx context.Context, node *peersample.Node) error { return geth.Follow(ctx, server, node) }))
	}
	for i := range discoverers {
		at := address(31, i, 0, 1)
		server := newServer(t, at, 25)
		server.NoDiscovery, server.Config.DiscoveryV5 = false, true
		discovering = append(discovering, s.start(at, server, false, nil))
	}
	began, churn, report := time.Now(), time.Tick(meanLife/(honestHosts-2)), time.Tick(time.Minute)
	for end := time.After(*duration + time.Second); ; {
		select {
		case <-churn:
			s.replaceOne()
		case <-report:
			t.Logf("%v: neighbours %v; discv5 %v", time.Since(began).Round(time.Second), tallyOf(following), tallyOf(discovering))
		case <-end:
			if got := tallyOf(following); got.share() > *limit || got.eclipsed > 0 || got.all < 6*len(following) {
				t.Errorf("in the end %v", got)
			}
			return
		}
	}
}
