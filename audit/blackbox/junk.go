package blackbox

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
)

// The packets of docs/protocol.md.
const (
	pingKind = 1 + iota
	cookieKind
	challengeKind
	answerKind
	pullKind
	peersKind
	pushKind

	maxPacket    = 1200
	cookieAt     = 9
	headerSize   = 17
	nonceSize    = 16
	oversizeSize = 60000
)

// wellFormed gives one packet of each kind, with no cookie or nonce yet. The
// only address that they name is the given one, which is the receiver's own.
func wellFormed(network string, own netip.AddrPort) [][]byte {
	digest := sha256.Sum256([]byte("peersample network\x00" + network))
	long, short := own.Addr().As16(), own.Addr().As4()
	host := binary.BigEndian.AppendUint16(long[:], own.Port())
	entry := binary.BigEndian.AppendUint16(short[:], own.Port())
	nonce := make([]byte, nonceSize)
	packet := func(kind byte, size int, body ...[]byte) []byte {
		p := slices.Concat([]byte{1, kind}, digest[:6], make([]byte, headerSize-8), slices.Concat(body...))
		return append(p, make([]byte, size-len(p))...)
	}
	const listed = 194
	return [][]byte{
		packet(pingKind, 51, nonce),
		packet(cookieKind, 51, nonce, host),
		packet(challengeKind, 214, nonce, host),
		packet(answerKind, 150, nonce, host, digest[:], digest[:], digest[:]),
		packet(pullKind, maxPacket, nonce),
		packet(peersKind, headerSize+nonceSize+1+listed*len(entry), nonce, []byte{listed}, slices.Repeat(entry, listed)),
		packet(pushKind, 35),
	}
}

// junkSender sends one daemon what it never asked for. It reads no replies.
type junkSender struct {
	conn     *net.UDPConn
	packets  [][]byte
	oversize []byte
	random   *rand.ChaCha8
	sent     int
}

// newJunkSender sends from a loopback prefix that no daemon has.
func newJunkSender(d *daemon, number int) (*junkSender, error) {
	source := &net.UDPAddr{IP: net.IPv4(127, byte(240+number), byte(d.index), 4)}
	conn, err := net.DialUDP("udp4", source, net.UDPAddrFromAddrPort(d.link.ports[d.index].inner))
	if err != nil {
		return nil, err
	}
	s := &junkSender{conn: conn, packets: wellFormed(networkName, netip.MustParseAddrPort(d.address)), oversize: make([]byte, oversizeSize)}
	s.random = rand.NewChaCha8([32]byte{byte(d.index), byte(number)})
	copy(s.oversize, s.packets[peersKind-1])
	return s, nil
}

func (s *junkSender) send(oversized, packets int) {
	for range oversized {
		s.write(s.oversize)
	}
	for range packets {
		p := s.packets[s.sent%len(s.packets)]
		end := headerSize + nonceSize
		if p[1] == pushKind {
			end = headerSize
		}
		_, _ = s.random.Read(p[cookieAt:end]) // never fails
		s.write(p)
	}
}

func (s *junkSender) write(p []byte) {
	_, _ = s.conn.Write(p) // refused until a newcomer has bound its port
	s.sent++
}
