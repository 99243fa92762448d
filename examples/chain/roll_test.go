package main

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/examples/chain/snowman"
)

// pollHosts has the first so many hosts of so many prefixes vote for the validator's chain, in turn.
func pollHosts(t *testing.T, v *validator, prefixes, hosts int) {
	pollHostsAhead(t, v, prefixes, hosts, 0)
}

// pollHostsAhead also has so many of each poll call height 2 final.
func pollHostsAhead(t *testing.T, v *validator, prefixes, hosts, ahead int) {
	_, chain, err := v.store.Read(0, maxIDs)
	must(t, err)
	for number := range 3 * snowman.Streak {
		votes := make([]snowman.Vote, snowman.PollSize)
		for i := range votes {
			ip := netip.AddrFrom4([4]byte{10, byte((number*len(votes) + i) % prefixes), byte(number % hosts), 1})
			prefix := peersample.Prefix{Range: netip.PrefixFrom(ip, 16).Masked()}
			votes[i].Branch, votes[i].Peer = chain, &peersample.Peer{Addr: netip.AddrPortFrom(ip, 1), Prefix: prefix, Age: time.Minute}
		}
		for i := range ahead {
			votes[i].Final = 2
		}
		_, err := v.ledger.record(votes, &facts{required: 16})
		must(t, err)
	}
}

func TestARestartAwaitsSuccessorsWhoCameJustBeforeIt(t *testing.T) {
	dir := t.TempDir()
	v := openValidator(t, dir)
	for _, prefixes := range []int{20, 40} {
		extend(t, v)
		pollHosts(t, v, prefixes, 1)
	}
	must(t, v.store.Close())
	v = openValidator(t, dir)
	extend(t, v)
	if pollHosts(t, v, 20, 1); v.ledger.final() != 2 || v.ledger.joined.Load() {
		t.Errorf("height %d is final, or it has joined", v.ledger.final())
	}
}

func TestARestartInASplitThroughThePrefixesFinalisesNothing(t *testing.T) {
	for _, down := range []time.Duration{time.Minute, 30 * 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			v := openValidator(t, dir)
			extend(t, v)
			pollHosts(t, v, 20, 2)
			must(t, v.store.Close())
			time.Sleep(down)
			v = openValidator(t, dir)
			extend(t, v)
			if pollHosts(t, v, 20, 1); v.ledger.final() != 1 {
				t.Errorf("after %v down, height %d is final", down, v.ledger.final())
			}
		})
	}
}

func TestAStrangerIsOneAfterARestart(t *testing.T) {
	dir := t.TempDir()
	v := openValidator(t, dir)
	_, err := v.ledger.record(nil, new(facts))
	must(t, err)
	must(t, v.store.Joined())
	must(t, v.store.Close())

	if v = openValidator(t, dir); v.ledger.joiner.New || !v.ledger.joiner.Stranger {
		t.Fatalf("after a restart the joiner is %+v", v.ledger.joiner)
	}
	v.ledger.joiner.Launch = true
	_, err = v.ledger.record(nil, new(facts))
	must(t, err)
	must(t, v.store.Close())
	if openValidator(t, dir).ledger.joiner.Stranger {
		t.Error("a restart has made it a stranger again")
	}
}

// The crowd is all that the validator knows. Some of it went later, and hold a block that the validator lacks.
func TestAValidatorThatWasLongAwayIsNotTheFirstToFinaliseIfTheChainWentOn(t *testing.T) {
	for name, c := range map[string]struct {
		down      time.Duration
		later     int
		finalises bool
	}{
		"some went later":        {time.Hour, 4, false},
		"most went later":        {3 * time.Minute, 14, false},
		"a quick restart":        {time.Minute, 14, true},
		"a restart of all":       {time.Hour, 0, true},
		"liars say that it went": {time.Hour, 2, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			v := openValidator(t, dir)
			extend(t, v)
			pollHosts(t, v, 20, 1)
			must(t, v.store.Close())
			time.Sleep(c.down)
			v = openValidator(t, dir)
			pollHostsAhead(t, v, 20, 1, c.later)
			extend(t, v)
			extend(t, v)
			pollHostsAhead(t, v, 20, 1, c.later)
			if final := v.ledger.final(); (final == 3) != c.finalises || final < 2 {
				t.Errorf("%s: height %d is final", name, final)
			}
		})
	}
}

func TestHostsThatComeWhileTheChainStandsStillAreMissedAfterARestart(t *testing.T) {
	for name, c := range map[string]struct{ prefixes, hosts int }{"in its prefixes": {20, 2}, "in others": {40, 1}} {
		synctest.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			v := openValidator(t, dir)
			extend(t, v)
			pollHosts(t, v, 20, 1)
			pollHosts(t, v, c.prefixes, c.hosts)
			must(t, v.store.Close())
			v = openValidator(t, dir)
			extend(t, v)
			if pollHosts(t, v, 20, 1); v.ledger.final() != 1 {
				t.Errorf("after hosts came %s, height %d is final without them", name, v.ledger.final())
			}
		})
	}
}
