package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/tessellate/peersample"
)

// A query is a nonce, padded to the size of a vote so that a forged source gains nothing.
// A vote is one byte of colour and a signature over the label, the nonce and that byte.
const (
	nonceSize  = 16
	packetSize = 1 + ed25519.SignatureSize
	voteLabel  = "snowball vote\x00"
)

func signedText(nonce []byte, c colour) []byte {
	return append(append([]byte(voteLabel), nonce...), byte(c))
}

// listen opens the port that takes queries, with a new service key.
func listen(addr netip.AddrPort, initial colour) (*voter, error) {
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return nil, err
	}
	v := &voter{conn: conn, key: key}
	v.preference.Store(uint32(initial))
	return v, nil
}

func (v *voter) addr() netip.AddrPort { return v.conn.LocalAddr().(*net.UDPAddr).AddrPort() }

func (v *voter) serviceKey() []byte { return v.key.Public().(ed25519.PublicKey) }

// serve answers queries until the connection is closed.
func (v *voter) serve() {
	query := make([]byte, packetSize+1)
	for {
		n, from, err := v.conn.ReadFromUDPAddrPort(query)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil || n != packetSize {
			continue
		}
		c := v.preferred()
		vote := append([]byte{byte(c)}, ed25519.Sign(v.key, signedText(query[:nonceSize], c))...)
		_, _ = v.conn.WriteToUDPAddrPort(vote, from) // a lost vote is a missing vote
	}
}

// poll asks each peer once, and counts the votes that arrive in time. Drawing
// again for a silent peer would favour whoever answers fastest: the attackers.
func (v *voter) poll(peers []peersample.Peer, timeout time.Duration) (votes [colours]int, err error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(v.addr().Addr(), 0)))
	if err != nil {
		return votes, err
	}
	defer conn.Close()
	if err := conn.SetDeadline(time.Now().Add(timeout)); err != nil {
		return votes, err
	}

	query := make([]byte, packetSize)
	nonce := query[:nonceSize]
	if _, err := rand.Read(nonce); err != nil {
		return votes, err
	}
	awaited := map[netip.AddrPort]ed25519.PublicKey{}
	for _, peer := range peers {
		addr, key := peer.ServiceAddr(), peer.ServiceKey.Bytes()
		if !addr.IsValid() || len(key) != ed25519.PublicKeySize {
			continue
		}
		if _, err := conn.WriteToUDPAddrPort(query, addr); err == nil {
			awaited[addr] = key
		}
	}

	vote := make([]byte, packetSize+1)
	for len(awaited) > 0 {
		n, from, err := conn.ReadFromUDPAddrPort(vote)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
		if err != nil {
			return votes, err
		}
		from = netip.AddrPortFrom(from.Addr().Unmap(), from.Port())
		key, c := awaited[from], colour(vote[0])
		if key != nil && n == packetSize && c < colours && ed25519.Verify(key, signedText(nonce, c), vote[1:n]) {
			votes[c]++
			delete(awaited, from)
		}
	}
	return votes, nil
}
