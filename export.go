package peersample

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/core"
	"github.com/tessellate/peersample/internal/prefix"
)

// exporter turns the core's peers into the caller's. It masks addresses while
// they are still numbers, which is several times faster than netip's way. A test
// holds it to prefix.Rules.Range.
type exporter struct {
	bits4, bits6   int
	mask4          uint32
	maskHi, maskLo uint64
	// spelt is scratch space, with an entry for each distinct peer.
	spelt []struct{ addr, masked [16]byte }
}

func newExporter(rules *prefix.Rules) exporter {
	bits4, bits6 := rules.Range(prefix.V4(1, 1)).Bits(), rules.Range(prefix.Host{Hi: 1}).Bits()
	return exporter{
		bits4: bits4, bits6: bits6,
		mask4:  math.MaxUint32 << (32 - bits4),
		maskHi: math.MaxUint64 << max(0, 64-bits6),
		maskLo: math.MaxUint64 << (128 - bits6),
	}
}

// fill overwrites peers with the distinct peers of a round, over and over.
func (e *exporter) fill(peers []Peer, distinct []*core.Peer, serviceKeys []string, now core.Instant, wall time.Time) {
	e.spell(distinct)
	age, expiresAt := time.Duration(-1), wall
	for i, from := range distinct {
		// Neighbours were mostly challenged in the same step.
		if now-from.Challenged != age {
			age = now - from.Challenged
			expiresAt = wall.Add(core.Validity - age)
		}
		to := &peers[i]
		to.ID = ID(from.Key)
		if host := &from.Host; host.Is4() {
			to.Addr = netip.AddrPortFrom(addr4(uint32(host.Lo)), host.Port)
			to.Prefix.Range = netip.PrefixFrom(addr4(uint32(host.Lo)&e.mask4), e.bits4)
		} else {
			to.Addr = netip.AddrPortFrom(netip.AddrFrom16(e.spelt[i].addr), host.Port)
			to.Prefix.Range = netip.PrefixFrom(netip.AddrFrom16(e.spelt[i].masked), e.bits6)
		}
		if to.Prefix.AS = from.Prefix.AS(); to.Prefix.AS != 0 {
			to.Prefix.Range = netip.Prefix{}
		}
		to.Age, to.ExpiresAt = age, expiresAt
		to.ServicePort = from.ServicePort
		to.ServiceKey = ServiceKey{serviceKeys[i]}
	}
	for filled := len(distinct); filled < len(peers); {
		filled += copy(peers[filled:], peers[:filled])
	}
}

func addr4(a uint32) netip.Addr {
	return netip.AddrFrom4([4]byte{byte(a >> 24), byte(a >> 16), byte(a >> 8), byte(a)})
}

// spell writes out the IPv6 addresses of a round. It is a pass of its own because
// a processor stalls on reading as one piece what it has just written as two.
func (e *exporter) spell(distinct []*core.Peer) {
	e.spelt = slices.Grow(e.spelt[:0], len(distinct))[:len(distinct)]
	for i, from := range distinct {
		if host, to := &from.Host, &e.spelt[i]; !host.Is4() {
			binary.BigEndian.PutUint64(to.addr[:8], host.Hi)
			binary.BigEndian.PutUint64(to.addr[8:], host.Lo)
			binary.BigEndian.PutUint64(to.masked[:8], host.Hi&e.maskHi)
			binary.BigEndian.PutUint64(to.masked[8:], host.Lo&e.maskLo)
		}
	}
}
