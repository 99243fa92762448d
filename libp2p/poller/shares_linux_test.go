package poller

import (
	"errors"
	"fmt"
	"net"
	"testing"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"

	"github.com/tessellate/peersample/internal/knownbug"
)

// caller books connections and streams with a host's manager, which only counts. No packet is sent.
type caller struct {
	t       *testing.T
	manager network.ResourceManager
	peers   int
	held    []network.ResourceScopeSpan
}

func (c *caller) handshake(ip string) (network.ConnManagementScope, error) {
	scope, err := c.manager.OpenConnection(network.DirInbound, false, quicAt(c.t, ip))
	if err == nil {
		c.held = append(c.held, scope)
	}
	return scope, err
}

func (c *caller) connect(ip string) (peer.ID, error) {
	scope, err := c.handshake(ip)
	if err != nil {
		return "", err
	}
	c.peers++
	id := peer.ID(fmt.Sprint(c.peers))
	return id, scope.SetPeer(id)
}

// stream stays without a protocol if it is given none.
func (c *caller) stream(id peer.ID, name protocol.ID) error {
	scope, err := c.manager.OpenStream(id, network.DirInbound)
	if err != nil {
		return err
	}
	if name != "" {
		if err := scope.SetProtocol(name); err != nil {
			scope.Done()
			return err
		}
	}
	c.held = append(c.held, scope)
	return nil
}

// poll is an honest caller's first, beside which identify may still run.
func (c *caller) poll(ip string) error {
	id, err := c.connect(ip)
	if err != nil {
		return err
	}
	return errors.Join(c.stream(id, ""), c.stream(id, "/poll"))
}

// idleHolds are the ways to take up places from an address. Each fails once that gets no further connection.
func idleHolds() map[string]func(*caller, string) error {
	streams := func(names ...protocol.ID) func(*caller, string) error {
		return func(c *caller, ip string) error {
			id, err := c.connect(ip)
			for _, name := range names {
				for full := err; full == nil; {
					full = c.stream(id, name)
				}
			}
			return err
		}
	}
	return map[string]func(*caller, string) error{
		"handshakes":        func(c *caller, ip string) error { _, err := c.handshake(ip); return err },
		"connections":       streams(),
		"unnamed streams":   streams(""),
		"polls":             streams("/poll"),
		"several protocols": streams("/a", "/b", "/c", "/d", "/e", "/f", "/g", "/h"),
	}
}

func TestWhatOneHolderLeavesIdleCostsOthersNothing(t *testing.T) {
	for holder, others := range map[string][]string{
		"198.18.0.%d":        {"198.18.1.1", "192.0.2.1"},
		"198.18.%d.1":        {"192.0.2.1"},
		"2001:db8:0:%x00::1": {"2001:db8:1::1", "3fff::1"},
	} {
		for name, hold := range idleHolds() {
			c := &caller{t: t, manager: newHost(t, 1, Limits()).Network().ResourceManager()}
			for i := range 200 {
				for range connsPerAddress {
					if hold(c, fmt.Sprintf(holder, i)) != nil {
						break
					}
				}
			}
			for _, ip := range others {
				if err := c.poll(ip); err != nil {
					t.Errorf("while %s holds idle %s, %s gets: %v", holder, name, ip, err)
				}
			}
			for _, scope := range c.held {
				scope.Done()
				scope.Done()
			}
			if s, ok := c.manager.(*shares); ok && s.conns.used+s.handshakes.used+s.streams.used+s.unnamed.used+len(s.protocols)+len(s.origins) != 0 {
				t.Errorf("after idle %s the accounts are not empty", name)
			}
		}
	}
}

// besieged returns a host's manager, of which a tenth of a large network's prefixes hold all that they can.
func besieged(t *testing.T, hold func(*caller, string) error) *caller {
	c := &caller{t: t, manager: newHost(t, 1, Limits()).Network().ResourceManager()}
	for prefix := range 1220 {
		for i := 0; i < 16 && hold(c, fmt.Sprintf("%d.%d.%d.1", 20+prefix/256, prefix%256, i)) == nil; {
			i++
		}
	}
	return c
}

func TestWhatManyPrefixesLeaveIdleCostsOthersNothing(t *testing.T) {
	for name, hold := range idleHolds() {
		c := besieged(t, hold)
		for prefix := range 250 {
			if err := c.poll(fmt.Sprintf("10.%d.0.1", prefix)); err != nil {
				t.Fatalf("beside idle %s, caller %d gets: %v", name, prefix, err)
			}
		}
	}
}

func TestACrowdCanCallAHostThatManyPrefixesBesiege(t *testing.T) {
	c := besieged(t, idleHolds()["handshakes"])
	var err error
	for i := 0; i < 8 && err == nil; i++ {
		_, err = c.handshake(fmt.Sprintf("10.0.%d.1", i))
	}
	knownbug.Shows(t, "many-prefixes-fill-adapter", err != nil, "one of eight callers in a prefix gets: %v", err)
}

func TestOnlyAProvenAddressGetsAShareOfTheHandshakes(t *testing.T) {
	from := &net.UDPAddr{IP: net.IPv4(10, 0, 0, 1), Port: 1}
	if newHost(t, 1, Limits()).Network().ResourceManager().VerifySourceAddress(from) {
		t.Error("an idle host costs its callers a round trip")
	}
	if !besieged(t, idleHolds()["handshakes"]).manager.VerifySourceAddress(from) {
		t.Error("a forger can take a prefix's places")
	}
}
