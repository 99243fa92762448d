package driver

import (
	"context"
	"time"

	"github.com/tessellate/peersample/internal/protocol/core"
	"github.com/tessellate/peersample/internal/protocol/prefix"
	"github.com/tessellate/peersample/internal/protocol/wire"
)

// summon is a presence.Summon.
func (d *Driver) summon(peers []prefix.Host, at prefix.Host) {
	d.Go(func(ctx context.Context) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		port, err := d.openPassingPort(ctx)
		if err != nil {
			d.TransportErrors.Add(1)
			return
		}
		asked := port.summon(peers, at)
		select {
		case <-ctx.Done():
		case <-time.After(probeWait):
			d.Do(func(c *core.Core, _ core.Instant) { c.NoteSummoned(asked) })
		}
	})
}

// summon asks each peer that replies in time to ping an address, and returns those.
func (p passingPort) summon(peers []prefix.Host, at prefix.Host) (asked []prefix.Host) {
	awaited := map[prefix.Host]wire.Nonce{}
	for _, peer := range peers {
		awaited[peer] = p.sendPing(peer)
	}
	p.await(func(from prefix.Host, reply *wire.Packet) bool {
		// Peers grant few pings to another IP address than they see.
		if nonce, ok := awaited[from]; ok && reply.Kind == wire.Cookie && reply.Nonce == nonce && reply.Host.AnyPort() == at.AnyPort() {
			delete(awaited, from)
			asked = append(asked, from)
			p.send(from, &wire.Packet{Kind: wire.Push, Flags: wire.Introduce, Cookie: reply.Cookie, Host: at})
		}
		return len(awaited) == 0
	})
	return asked
}
