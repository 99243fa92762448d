package poller

import (
	"fmt"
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

func TestWhatOneHolderLeavesIdleCostsOthersNothing(t *testing.T) {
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
	holds := map[string]func(*caller, string) error{
		"handshakes":        func(c *caller, ip string) error { _, err := c.handshake(ip); return err },
		"connections":       streams(),
		"unnamed streams":   streams(""),
		"polls":             streams("/poll"),
		"several protocols": streams("/a", "/b", "/c", "/d", "/e", "/f", "/g", "/h"),
	}
	for holder, others := range map[string][]string{
		"198.18.0.%d":        {"198.18.1.1", "192.0.2.1"},
		"198.18.%d.1":        {"192.0.2.1"},
		"2001:db8:0:%x00::1": {"2001:db8:1::1", "3fff::1"},
	} {
		for name, hold := range holds {
			c := &caller{t: t, manager: newHost(t, 1, Limits()).Network().ResourceManager()}
			for i := range 200 {
				for range connsPerAddress {
					if hold(c, fmt.Sprintf(holder, i)) != nil {
						break
					}
				}
			}
			for _, ip := range others {
				id, err := c.connect(ip)
				if err == nil {
					err = c.stream(id, "/poll")
				}
				if err != nil {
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

func TestWhatManyPrefixesLeaveIdleCostsOthersNothing(t *testing.T) {
	c := &caller{t: t, manager: newHost(t, 1, Limits()).Network().ResourceManager()}
	var err error
	prefixes := 0
	for ; err == nil && prefixes < 256; prefixes++ {
		_, err = c.handshake(fmt.Sprintf("10.%d.0.1", prefixes))
		for i, full := 2, err; full == nil; i++ {
			_, full = c.handshake(fmt.Sprintf("10.%d.0.%d", prefixes, i%256))
		}
	}
	knownbug.Shows(t, "many-prefixes-fill-adapter", err != nil, "prefix %d gets: %v", prefixes, err)
}
