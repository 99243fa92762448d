package blackbox

import "testing"

func TestADyingSeedSendsOneListAndNothingAfter(t *testing.T) {
	seed, newcomer, other := new(port), new(port), new(port)
	sent := (&link{ports: []*port{seed, newcomer}}).silenceAfterList(0, 1)
	list, answer := []byte{1, peersKind}, []byte{1, answerKind}
	if !seed.passes(other, list) || !seed.passes(newcomer, answer) || !seed.passes(newcomer, list) {
		t.Fatal("it fell silent too soon")
	}
	<-sent
	if seed.passes(newcomer, list) || seed.passes(other, answer) {
		t.Error("it was heard after its list")
	}
}

func TestACutStopsOnlyItsPacketsUntilTheHeal(t *testing.T) {
	from, hidden, other := new(port), new(port), new(port)
	l := &link{ports: []*port{from, hidden, other}}
	l.cut(0, []int{1})
	if from.passes(hidden, nil) || !from.passes(other, nil) {
		t.Error("the wrong packets were stopped")
	}
	l.cut(0, nil)
	if !from.passes(hidden, nil) {
		t.Error("the cut outlasted its heal")
	}
}
