package main

import (
	"net/netip"
	"testing"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/lab/snowball"
)

func TestOneSideOfASplitDecidesNothing(t *testing.T) {
	var d decision
	poll := func(first, prefixes int) {
		var o outcome
		for i := range snowball.PollSize {
			peer := peersample.Peer{Prefix: peersample.Prefix{AS: uint32(1 + (first+i)%prefixes)}, Age: time.Hour}
			o.count(peer, []byte{byte(snowball.Blue)}, nil)
		}
		d.record(o, func() int { return 80 })
	}
	for i := range 200 {
		poll(i, 55)
	}
	if d.Final {
		t.Fatal("55 prefixes of 100 have decided")
	}
	for i := range snowball.Streak {
		poll(i*snowball.PollSize, 100)
	}
	if !d.Final || d.Preferred != snowball.Blue {
		t.Errorf("after the heal: %+v", d.State)
	}
}

func TestAVoterThatStartsInASplitGoesByItsDaemonsCensus(t *testing.T) {
	ip := func(prefix, half int) netip.Addr { return netip.AddrFrom4([4]byte{10, byte(prefix), byte(half), 1}) }
	var drawn peersample.Census
	for i := range 2 * snowball.PollSize {
		drawn.Sightings = append(drawn.Sightings, peersample.Sighting{Addr: ip(i/2, i%2), Draws: 5})
	}
	var d decision
	poll := func(halves int, err error) {
		for number := range 100 {
			var o outcome
			for i := range snowball.PollSize {
				addr := ip(i, number%halves)
				peer := peersample.Peer{Addr: netip.AddrPortFrom(addr, 1), Prefix: peersample.Prefix{Range: netip.PrefixFrom(addr, 16).Masked()}}
				o.count(peer, []byte{byte(snowball.Blue)}, nil)
			}
			d.consult(&o, number, func() (peersample.Census, error) { return drawn, err })
			d.record(o, func() int { return 16 })
		}
	}
	for _, err := range []error{peersample.ErrClosed, nil} {
		if poll(1, err); d.Final {
			t.Fatalf("half has decided, and the census gave %v", err)
		}
	}
	if poll(2, nil); !d.Final {
		t.Error("all have not decided")
	}
}
