package main

import (
	"testing"

	"github.com/tessellate/peersample"
)

func TestEveryRepeatHasItsLine(t *testing.T) {
	round, want := peersample.Round{Distinct: 3}, ""
	for i := range 8 {
		peer := peersample.Peer{ID: peersample.ID{byte(i % round.Distinct)}}
		round.Peers = append(round.Peers, peer)
		want += string(peerLine(&peer))
	}
	if got := string(roundLines(round)); got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
}
