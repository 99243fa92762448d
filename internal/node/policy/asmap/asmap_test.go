package asmap

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// The encoder below works on strings of '0' and '1' and shares nothing with the decoder.

func number(v, least, narrow, widest int) string {
	out, width := "", narrow
	for v -= least; width < widest && v >= 1<<width; width++ {
		out, v = out+"1", v-1<<width
	}
	if width < widest {
		out += "0"
	}
	return out + fmt.Sprintf("%0*b", width, v)
}

func answer(as int) string           { return "0" + number(as, 1, 15, 24) }
func setDefault(as int) string       { return "111" + number(as, 1, 15, 24) }
func jumpBy(n int) string            { return "10" + number(n, 17, 5, 30) }
func branch(zero, one string) string { return jumpBy(len(zero)) + zero + one }

func match(want string) (out string) {
	for len(want) > 0 {
		n, pattern := min(8, len(want)), 1
		for _, c := range want[:n] {
			pattern = pattern<<1 | int(c-'0')
		}
		out, want = out+"110"+number(pattern, 2, 1, 8), want[n:]
	}
	return out
}

func addrBits(addr string) (out string) {
	for _, b := range netip.MustParseAddr(addr).As16() {
		out += fmt.Sprintf("%08b", b)
	}
	return out
}

func pack(code string) []byte {
	out := make([]byte, (len(code)+7)/8)
	for i, c := range code {
		out[i/8] |= byte(c-'0') << (i % 8)
	}
	return out
}

// smallMap has 10/8 with a hole punched in it, one IPv4 host, and 2001:db8::/32.
func smallMap() []byte {
	ten, host, six := addrBits("10.1.0.0"), addrBits("192.0.2.7"), addrBits("2001:db8::")
	four := match(ten[3:96]) + branch(
		match(ten[97:104])+setDefault(64500)+match(ten[104:112])+answer(7),
		match(host[97:])+answer(33_000_000))
	return pack(match("00") + branch(four, match(six[3:32])+answer(32769)))
}

func expect(t *testing.T, m *Map, want map[string]uint32) {
	t.Helper()
	for addr, as := range want {
		if got := m.Lookup(netip.MustParseAddr(addr)); got != as {
			t.Errorf("Lookup(%s) = %d, want %d", addr, got, as)
		}
	}
}

func TestSmallMap(t *testing.T) {
	m, err := Parse(smallMap())
	if err != nil {
		t.Fatal(err)
	}
	expect(t, m, map[string]uint32{
		"10.1.0.0": 7, "10.1.255.255": 7, "::ffff:10.1.2.3": 7,
		"10.0.255.255": 64500, "10.2.0.0": 64500, "11.1.0.0": 0,
		"192.0.2.7": 33_000_000, "192.0.2.6": 0,
		"2001:db8:ffff::1": 32769, "2001:db9::1": 0, "fe80::1%eth0": 0,
	})
	if got := m.Lookup(netip.Addr{}); got != 0 {
		t.Errorf("the zero address is in AS%d", got)
	}
	addr := netip.MustParseAddr("10.1.2.3")
	if n := testing.AllocsPerRun(10, func() { m.Lookup(addr) }); n != 0 {
		t.Errorf("Lookup allocates %v times", n)
	}
}

func TestBadFilesAreRefusedByName(t *testing.T) {
	for name, c := range map[string]struct {
		file  []byte
		cause string
	}{
		"empty":         {nil, "empty"},
		"huge":          {make([]byte, MaxSize+1), "larger than"},
		"zeros":         {make([]byte, 3), "same AS"},
		"trailing byte": {append(smallMap(), 0), "unexpected data"},
		"dirty padding": {pack(match("0") + answer(1) + "1"), "unexpected data"},
		"short jump":    {pack(jumpBy(17) + match("1") + answer(1) + answer(2)), "misses"},
		"far jump":      {pack(jumpBy(1<<30) + answer(1) + answer(2)), "misses"},
		"129 bits":      {pack(match(strings.Repeat("1", 128)) + branch(answer(1), answer(2))), "past the end"},
		"all ones":      {bytes.Repeat([]byte{0xff}, 100), "repeated default"},
		"text form":     {[]byte("1.0.0.0/24 AS13335\r\n1.0.4.0/22 AS38803\r\n"), "not an AS map"},
		"web page":      {[]byte("<!DOCTYPE html><html><body>404</body></html>"), "not an AS map"},
	} {
		path := filepath.Join(t.TempDir(), "map.dat")
		if err := os.WriteFile(path, c.file, 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := Load(path)
		if !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), c.cause) || !strings.Contains(err.Error(), path) {
			t.Errorf("%s: got %v, want the path and %q", name, err, c.cause)
		}
	}
	if _, err := Load(filepath.Join(t.TempDir(), "absent")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("absent file: %v", err)
	}
}

func TestEveryTruncationIsRefused(t *testing.T) {
	file := smallMap()
	for n := range file {
		if _, err := Parse(file[:n]); err == nil {
			t.Errorf("accepted the first %d of %d bytes", n, len(file))
		}
	}
}

func realMap(tb testing.TB) *Map {
	tb.Helper()
	m, err := Load("../../../../../shared/data/asmap-2025-12-04.dat")
	if errors.Is(err, fs.ErrNotExist) {
		tb.Skip("the real AS map is not in ../shared/data")
	}
	if err != nil {
		tb.Fatal(err)
	}
	return m
}

func TestRealMap(t *testing.T) {
	expect(t, realMap(t), map[string]uint32{
		"8.8.8.8": 15169, "1.1.1.1": 13335, "9.9.9.9": 19281, "10.0.0.1": 0,
		"2001:4860:4860::8888": 15169, "2606:4700:4700::1111": 13335,
	})
}

// FuzzParse holds Parse to its promise: lookups in a map that it accepts end, and stay inside it.
func FuzzParse(f *testing.F) {
	f.Add(smallMap(), []byte{10: 0xff, 0xff, 10, 1, 0, 1})
	f.Add(pack(branch(answer(1), setDefault(3)+match("101")+answer(2))), []byte{0xd0})
	f.Fuzz(func(t *testing.T, file, addr []byte) {
		m, err := Parse(file)
		if err != nil {
			if !errors.Is(err, ErrInvalid) {
				t.Fatalf("unmarked error: %v", err)
			}
			return
		}
		var raw [16]byte
		copy(raw[:], addr)
		// What follows the program must not matter to any lookup.
		dirty := Map{code: bytes.Clone(m.code), shortcuts: m.shortcuts}
		copy(dirty.code[len(file):], bytes.Repeat([]byte{0xff}, slack))
		if a := netip.AddrFrom16(raw); m.Lookup(a) != dirty.Lookup(a) {
			t.Fatalf("the lookup of %s read past the program", a)
		}
		for route, as := range m.Routes() {
			if !route.IsValid() || m.Lookup(route.Addr()) != as {
				t.Fatalf("%v is listed under AS%d", route, as)
			}
		}
	})
}

func BenchmarkLookup(b *testing.B) {
	m, rng := realMap(b), rand.New(rand.NewPCG(1, 2))
	for b.Loop() {
		v := rng.Uint32()
		m.Lookup(netip.AddrFrom4([4]byte{byte(v), byte(v >> 8), byte(v >> 16), byte(v >> 24)}))
	}
}

func BenchmarkLoad(b *testing.B) {
	for b.Loop() {
		realMap(b)
	}
}

func TestRoutesAgreeWithLookupOnTheRealMap(t *testing.T) {
	m, rng := realMap(t), rand.New(rand.NewPCG(1, 2))
	var last netip.Prefix
	covered := 0
	for route, as := range m.Routes() {
		if m.Lookup(route.Addr()) != as || route.Overlaps(last) {
			t.Fatalf("%v is listed under AS%d, after %v", route, as, last)
		}
		if last = route; route.Addr().Is4() {
			covered += 1 << (32 - route.Bits())
		}
	}
	const tries = 100_000
	known := 0
	for range tries {
		addr := prefix.V4(rng.Uint32(), 1).Addr()
		if m.Lookup(addr) != 0 {
			known++
		}
		if m.Lookup(addr) != m.Lookup(netip.AddrFrom16(addr.As16())) {
			t.Fatalf("the shortcut for %v leads astray", addr)
		}
	}
	if off := float64(covered)/(1<<32) - float64(known)/tries; off < -0.01 || off > 0.01 {
		t.Errorf("routes cover %d addresses, yet %d of %d random ones are known", covered, known, tries)
	}
}
