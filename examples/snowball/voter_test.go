package main

import (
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
