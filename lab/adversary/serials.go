package adversary

import (
	"bytes"
	"time"

	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/scenario"
)

// Attackers never pass on a network's file. Under the tactic FalseSerials each also says
// that it has another one, and they offer it to every node.

const (
	// offersPerSecond is fifty times what a node follows up.
	offersPerSecond = 50
	// stallTime is about the longest that a request waits.
	stallTime = 3 * time.Second
)

// The ways to lie about a file. Each identity keeps to one.
const (
	holdBack   = iota // say that there is nothing newer
	fallSilent        // never say which file
	forge             // give a genuine file with a higher serial
	giveJunk          // give as many bytes as a file may have
	stall             // the same, slowly
	fileLies
)

var (
	highest = wire.Rank{Rotation: wire.MaxRotation, Edition: wire.Edition{Serial: netfile.MaxSerial}}
	junk    = bytes.Repeat([]byte("#\n"), netfile.MaxSize/2)
)

// forgeFile returns the plan's last file, edited, or nil. Its signatures name the true
// keys, so that a node has to check one.
func (a *Army) forgeFile(network string) []byte {
	files, err := a.plan.Files(network)
	if err != nil || files.Local == nil {
		return nil
	}
	genuine := files.Published[len(files.Published)-1].Signed
	return bytes.Replace(genuine, []byte("serial = "), []byte("serial = 99"), 1)
}

func (g *Agent) liesOfSerials(now time.Duration) bool {
	return g.army.forgery != nil && g.uses(now, scenario.FalseSerials)
}

// fileFlags returns those of an answer to a challenge.
func (g *Agent) fileFlags(now time.Duration) wire.Flags {
	if g.liesOfSerials(now) {
		return wire.HasFile
	}
	return 0
}

// givePiece answers a Fetch.
func (g *Agent) givePiece(now time.Duration, fake, victim prefix.Host, fetch *wire.Packet, out Outbox) {
	if !g.liesOfSerials(now) {
		return
	}
	asked := wire.ReadFetch(fetch.Flags, fetch.Body)
	rank, file, delay := highest, junk, time.Duration(0)
	switch (fake.Lo + uint64(fake.Port)) % fileLies {
	case holdBack:
		rank, file = asked.Rank, nil
	case fallSilent:
		return
	case forge:
		file = g.army.forgery
	case stall:
		delay = stallTime
	}
	rest := file[min(asked.Offset, len(file)):]
	piece := wire.PieceBody{Rank: rank, Size: len(file), Bytes: rest[:min(asked.Room, len(rest))]}
	out.Send(fake, victim, g.encode(&wire.Packet{Kind: wire.Piece, Flags: rank.Flags(), Nonce: fetch.Nonce, Body: piece.Marshal()}), delay)
}

// offerFiles has callers, with their cookies, claim the highest serial.
func (g *Agent) offerFiles(now time.Duration, seconds float64, out Outbox) {
	if !g.liesOfSerials(now) {
		return
	}
	packet := g.encode(&wire.Packet{Kind: wire.Fetch, Flags: highest.Flags(), Nonce: g.nonce(purposeNoise), Body: wire.FetchBody{Rank: highest}.Marshal()})
	for range g.random.round(offersPerSecond * seconds) {
		from, to, cookie := g.nextCaller()
		stampCookie(packet, cookie)
		out.Send(from, to, packet, 0)
	}
}
