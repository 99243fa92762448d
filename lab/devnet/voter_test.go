package devnet

import (
	"crypto/ed25519"
	"net"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/lab/machine"
)

func TestTheBuiltinVoterSignsWithItsServiceKey(t *testing.T) {
	ip := netip.MustParseAddr("127.0.0.1")
	v, err := startBuiltinVoter(ip)
	if err != nil {
		t.Fatal(err)
	}
	defer v.stop()
	s, _ := v.service(t.Context())
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, s.Port)))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	packet := make([]byte, 65)
	copy(packet, "0123456789abcdef")
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	_, _ = conn.Write(packet)
	if _, err := conn.Read(packet); err != nil || packet[0] != 0 || !ed25519.Verify(s.Key, []byte("snowball vote\x000123456789abcdef\x00"), packet[1:]) {
		t.Errorf("got %x, %v", packet, err)
	}
}

func TestAProgramIsToldItsNodeAndSaysWhereItListens(t *testing.T) {
	for script, fault := range map[string]string{
		"echo use --service-port {index}{listen} --service-key {api}; sleep 600": "",
		"echo --service-port 70000 --service-key ab; sleep 600":                  "out of range",
		"echo no disk; exit 3": "(exit status 3): no disk",
	} {
		v, err := startProgramVoter([]string{"sh", "-c", script}, 4, &machine.Daemon{Listen: "9", API: "6869"}, filepath.Join(t.TempDir(), "log"))
		if err != nil {
			t.Fatal(err)
		}
		s, err := v.service(t.Context())
		v.stop()
		if fault == "" && (err != nil || s.Port != 49 || string(s.Key) != "hi") || fault != "" && (err == nil || !strings.Contains(err.Error(), fault)) {
			t.Errorf("%s: got %v, %v", script, s, err)
		}
	}
}
