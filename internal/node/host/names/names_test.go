package names

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

type fixedResolver []netip.Addr

func (r fixedResolver) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) {
	return r, nil
}

func TestNameIsLookedUpOftenOnlyWhileItIsNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var needed atomic.Bool
		var lookups atomic.Int32
		go Follow(t.Context(), fixedResolver{netip.IPv6Loopback()}, Target{Name: "a.test", Port: 1}, needed.Load,
			func([]prefix.Host, error) { lookups.Add(1) })
		for _, c := range []struct {
			needed      bool
			span        time.Duration
			least, most int32
		}{{false, time.Hour, 6, 7}, {true, 16 * time.Second, 1, 2}, {true, time.Hour, 239, 241}, {false, time.Hour, 5, 6}} {
			needed.Store(c.needed)
			time.Sleep(c.span)
			if got := lookups.Swap(0); got < c.least || got > c.most {
				t.Errorf("%+v: %d look-ups", c, got)
			}
		}
	})
}

// slowResolver answers after a time, or with an error until it is up.
type slowResolver struct {
	takes time.Duration
	up    time.Time
}

func (r slowResolver) LookupNetIP(ctx context.Context, _, _ string) ([]netip.Addr, error) {
	down := time.Now().Before(r.up)
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(r.takes):
	}
	if down {
		return nil, errors.New("no name server answered")
	}
	return []netip.Addr{netip.IPv6Loopback()}, nil
}

// firstAnswer returns how long it takes until a name has an address, and until the first report of any kind.
func firstAnswer(t *testing.T, resolver Resolver) (answered, reported time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	began := time.Now()
	Follow(ctx, resolver, Target{Name: "a.test", Port: 1}, func() bool { return true }, func(hosts []prefix.Host, _ error) {
		if reported = cmp.Or(reported, time.Since(began)); len(hosts) > 0 {
			cancel()
		}
	})
	return time.Since(began), reported
}

func TestASlowLookUpIsReportedAndItsAnswerTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, takes := range []time.Duration{5 * time.Second, 10 * time.Second, 35 * time.Second, 2 * time.Minute} {
			if answered, reported := firstAnswer(t, slowResolver{takes: takes}); answered != takes || reported != min(takes, patience) {
				t.Errorf("a look-up of %v: reported after %v, and answered after %v", takes, reported, answered)
			}
		}
	})
}

// wakingResolver is silent to questions that come before it is up, and answers others at once.
type wakingResolver struct{ up time.Time }

func (r wakingResolver) LookupNetIP(ctx context.Context, network, name string) ([]netip.Addr, error) {
	if time.Now().Before(r.up) {
		return slowResolver{takes: 10 * time.Second, up: r.up}.LookupNetIP(ctx, network, name)
	}
	return []netip.Addr{netip.IPv6Loopback()}, nil
}

func TestANameServerThatComesBackIsAskedWithinTheRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for down := time.Second; down < 3*time.Minute; down += time.Second {
			if answered, _ := firstAnswer(t, wakingResolver{time.Now().Add(down)}); answered > down+slowestRetry {
				t.Fatalf("down for %v, and answered after %v", down, answered)
			}
		}
	})
}

func TestLongAnswerIsCutButKeepsBothFamilies(t *testing.T) {
	var addrs []netip.Addr
	for i := range 200 {
		addrs = append(addrs, netip.AddrFrom4([4]byte{127, 0, 0, byte(i / 2)}))
	}
	hosts := alternate(append(addrs, netip.IPv6Loopback()), 1)
	if len(hosts) != perFamily+1 || hosts[1].Is4() || hosts[0] == hosts[2] {
		t.Fatal(hosts)
	}
}

func FuzzParse(f *testing.F) {
	for _, text := range []string{"seed.test:7946", "[::ffff:127.0.0.1]:1", "[fe80::1%eth0]:65535", "1.2.3:0", " "} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		got, err := Parse(text)
		if err == nil && got != (Target{}) && (got.Port == 0 || (got.Name == "") == got.Host.IsZero() || strings.ContainsAny(got.Name, " \x00\n/:")) {
			t.Fatalf("%q gave %+v", text, got)
		}
	})
}

// halvedResolver has an address in each family, until it has a fault. That hides the first, as in Go's resolver.
type halvedResolver struct {
	addrs []netip.Addr
	fault error
}

func (r *halvedResolver) LookupNetIP(_ context.Context, network, _ string) ([]netip.Addr, error) {
	switch {
	case r.fault == nil:
		return r.addrs, nil
	case network == "ip":
		return r.addrs[1:], nil
	}
	return nil, r.fault
}

func TestAFamilyWhoseLookUpFailsKeepsItsAddressUntilItsRecordIsGone(t *testing.T) {
	four, six := netip.MustParseAddr("127.0.0.1"), netip.IPv6Loopback()
	for _, addrs := range [][]netip.Addr{{four, six}, {six, four}} {
		synctest.Test(t, func(t *testing.T) {
			gone := &net.DNSError{IsNotFound: true}
			faults := []error{&net.DNSError{IsTemporary: true}, &net.DNSError{IsTimeout: true}, nil, gone, gone, nil}
			r := &halvedResolver{addrs: addrs}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			Follow(ctx, r, Target{Name: "a.test", Port: 1}, func() bool { return true }, func(hosts []prefix.Host, err error) {
				if isGone := errors.Is(r.fault, gone); (len(hosts) == 1) != isGone || (err != nil) != (r.fault != nil && !isGone) {
					t.Errorf("under %#v it reports %v and %v", r.fault, hosts, err)
				}
				if r.fault, faults = faults[0], faults[1:]; len(faults) == 0 {
					cancel()
				}
			})
		})
	}
}

func TestTheSecondQuestionBringsNoNewAddress(t *testing.T) {
	six, wildcard := []netip.Addr{netip.IPv6Loopback()}, fixedResolver{netip.MustParseAddr("127.0.0.2")}
	if got, err := complete(t.Context(), wildcard, "a.test", six, []netip.Addr{netip.MustParseAddr("127.0.0.1")}, func() {}); len(got) != 1 || err != nil {
		t.Error(got, err)
	}
}
