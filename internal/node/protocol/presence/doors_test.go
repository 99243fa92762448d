package presence

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

func TestStrangerAtOneLocalAddressDoesNotOpenAnother(t *testing.T) {
	l, temporary := newLine(t, 12_000, none), exchange.Contact{Host: peer6, Observed: own6, Direct: true}
	temporary.Observed.Lo++
	l.run(10 * time.Minute)
	for age := time.Duration(0); age < 5*time.Minute; age += time.Second {
		l.Greet(temporary, false)
		l.arrive(prefix.Host{Hi: 0x2a03 << 48, Lo: l.random.Uint64(), Port: port}, own6, own6)
		l.wantOutcome(own6, Confirmed)
		if announced := l.PullFlags(temporary) == wire.Announce; announced != (age < probationTime) {
			t.Fatalf("%v after the closed address came, it is announced: %v", age, announced)
		}
		l.run(time.Second)
	}
}

func TestAPingWithoutATargetOpensNothing(t *testing.T) {
	for _, direct := range []bool{false, true} {
		l := newLine(t, 12_000, none)
		l.outside, l.direct = home, direct
		l.run(promised)
		l.arrive(other, none, l.localAddress())
		l.wantOutcome(home, Unconfirmed)
	}
}

// A Transport may carry packets between the families, as the lab's does.
func TestPeersCanVoteForAnIPv6Address(t *testing.T) {
	for _, peers := range sizes {
		l := newLine(t, peers, none)
		l.outside, l.forwarded = own6, own6
		l.run(promised)
		l.wantSampled(own6)
	}
}

func TestStrangerCannotOpenAnAddressByWhichItCannotHaveCome(t *testing.T) {
	l, temporary := newLine(t, 12_000, none), exchange.Contact{Host: peer6, Observed: own6, Direct: true}
	temporary.Observed.Lo++
	for range promised / time.Second {
		l.Greet(temporary, false)
		l.run(time.Second)
	}
	for _, closed := range []prefix.Host{home, temporary.Observed} {
		l.arrive(prefix.Host{Hi: 0x2a03 << 48, Lo: 1, Port: port}, closed, own6)
		l.wantOutcome(home, Unconfirmed)
	}
}
