package prefix

import (
	"net/netip"
	"testing"
)

func parse(t *testing.T, text string) Host {
	t.Helper()
	h, err := Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return h
}

func TestScope(t *testing.T) {
	for scope, hosts := range map[Scope][]string{
		Public:  {"8.8.8.8:1", "100.128.0.1:1", "172.32.0.1:1", "192.0.1.1:1", "198.20.0.1:1", "223.255.255.1:1", "[2a00::1]:1", "[3028:b3de::1]:1", "[2001:200::1]:1"},
		Private: {"10.1.2.3:1", "100.64.0.1:1", "127.9.0.1:1", "172.31.0.1:1", "192.168.0.1:1", "198.19.0.1:1", "[::1]:1", "[fd00::1]:1", "[::ffff:10.0.0.1]:1"},
		Unusable: {
			"8.8.8.8:0", "0.1.2.3:1", "169.254.169.254:80", "192.0.2.1:1", "224.0.0.1:1", "240.0.0.1:1", "255.255.255.255:1",
			"[::]:1", "[fe80::1%eth0]:1", "[ff02::1]:1", "[2001:db8::1]:1", "[4000::1]:1",
		},
	} {
		for _, text := range hosts {
			if got := parse(t, text).Scope(); got != scope {
				t.Errorf("%s has scope %d, want %d", text, got, scope)
			}
		}
	}
}

func TestNoSpecialRangeIsSkipped(t *testing.T) {
	for _, s := range special {
		if got := From(netip.AddrPortFrom(s.Addr(), 1)).Scope(); got != s.scope {
			t.Errorf("%v has scope %d, want %d", s.Prefix, got, s.scope)
		}
	}
}

func TestShortcutsAgreeWithTheListForEverySlash24(t *testing.T) {
	step := uint32(1)
	if testing.Short() {
		step = 61
	}
	for slash24 := uint32(0); slash24 < 1<<24; slash24 += step {
		h, want := V4(slash24<<8|1, 1), Public
		for i, addr := 0, h.Addr(); special[i].Addr().Is4(); i++ {
			if special[i].Contains(addr) {
				want = special[i].scope
			}
		}
		if got := h.Scope(); got != want || new(Rules).Admits(h) != (want == Public) {
			t.Fatalf("%v has scope %d, want %d", h, got, want)
		}
	}
}

func TestFieldCase03SpellingsOfIPv4EarnNoPrefix(t *testing.T) {
	if plain, mapped := parse(t, "8.8.8.8:53"), parse(t, "[::ffff:8.8.8.8]:53"); plain != mapped || mapped.String() != "8.8.8.8:53" {
		t.Errorf("%v and %v differ", plain, mapped)
	}
	rules := Rules{Private: true}
	for _, text := range []string{"[2002:808:808::1]:53", "[2001:0:808:808::f7f7:f7f7]:53", "[64:ff9b::808:808]:53", "[64:ff9b:1::808:808]:53", "[::808:808]:53"} {
		if rules.Admits(parse(t, text)) {
			t.Errorf("%s is admitted", text)
		}
	}
}

func TestGrouping(t *testing.T) {
	byAS := func(a netip.Addr) uint32 {
		if a.Is4() && a.As4()[0] < 10 {
			return 64496
		}
		return 0
	}
	for _, c := range []struct {
		rules Rules
		a, b  string
		same  bool
	}{
		{Rules{}, "8.8.0.1:1", "8.8.255.1:2", true},
		{Rules{}, "8.8.0.1:1", "8.9.0.1:1", false},
		{Rules{}, "[2a00:1::1]:1", "[2a00:1:ffff:1::1]:1", true},
		{Rules{}, "[2a00:f::1]:1", "[2a00:10::1]:1", false},
		{Rules{Bits4: 32}, "10.0.0.1:1", "10.0.0.2:1", false},
		{Rules{Bits4: 32}, "10.0.0.1:1", "10.0.0.1:2", true},
		{Rules{Bits6: 64}, "[fd00:0:0:1::1]:1", "[fd00:0:0:1::2]:1", true},
		{Rules{Bits6: 64}, "[fd00:0:0:1::1]:1", "[fd00:0:0:2::1]:1", false},
		{Rules{Bits6: 128}, "[fd00::1]:1", "[fd00::2]:1", false},
		{Rules{AS: byAS}, "8.8.0.1:1", "9.9.0.1:1", false},
		{Rules{AS: byAS}, "11.8.0.1:1", "11.9.0.1:1", false},
	} {
		a, b := c.rules.Of(parse(t, c.a)), c.rules.Of(parse(t, c.b))
		if a == b != c.same || a == 0 || a>>KeyBits != 0 {
			t.Errorf("%s is in %x and %s in %x; want the same: %v", c.a, a, c.b, b, c.same)
		}
	}
}

func TestIPv6AllocationsAreNotCheap(t *testing.T) {
	prefixes := func(bits int) int {
		keys := map[Key]bool{}
		for slash32 := range uint64(1) << (32 - bits) {
			keys[new(Rules).Of(Host{Hi: (0x2a0c1000 + slash32) << 32, Lo: 1, Port: 1})] = true
		}
		return len(keys)
	}
	if n := prefixes(29); n != 1 {
		t.Errorf("a /29 counts %d times", n)
	}
	if share := float64(prefixes(20)) / 12000; share > 0.025 {
		t.Errorf("a /20 gets %.1f%% of 12,000 prefixes", 100*share)
	}
}

func TestSlash16IsTheDefaultKey(t *testing.T) {
	for high := range uint32(1 << 16) {
		if h := V4(high<<16|0x1234, 1); new(Rules).Of(h) != Slash16(uint16(high)) {
			t.Fatalf("%v has another key", h)
		}
	}
}

func BenchmarkOf(b *testing.B) {
	var rules Rules
	for i := uint32(0); b.Loop(); i++ {
		rules.Of(V4(i*0x9e3779b9, 1))
	}
}
