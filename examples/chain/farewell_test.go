package main

import (
	"context"
	"iter"
	"net/netip"
	"testing"

	"github.com/tessellate/peersample"
)

// courier takes the query of a schedule, and then delivers it from some addresses.
type courier struct {
	sampler
	query []byte
	from  []netip.Addr
}

func (c *courier) Polls(_ context.Context, schedule peersample.PollSchedule) iter.Seq2[peersample.PollEvent, error] {
	c.query = schedule.Query
	return func(func(peersample.PollEvent, error) bool) {}
}

func (c *courier) TakeQueries(context.Context, []peersample.Answer) (queries []peersample.Query, err error) {
	if len(c.from) == 0 {
		return nil, peersample.ErrClosed
	}
	for _, ip := range c.from {
		queries = append(queries, peersample.Query{From: netip.AddrPortFrom(ip, 7), Data: c.query})
	}
	c.from = nil
	return queries, nil
}

// Of three hosts in each prefix two go, and are never polled during their leave.
func TestALeaverThatNobodyPollsIsNotMissed(t *testing.T) {
	for name, c := range map[string]struct {
		hosts []byte
		final uint64
	}{"both say so": {[]byte{1, 2}, 2}, "one says so": {[]byte{1}, 1}, "strangers say so": {[]byte{8, 9}, 1}} {
		post := new(courier)
		stop, leave := context.WithCancel(t.Context())
		leave()
		must(t, (&validator{sampler: post}).bidFarewell(t.Context(), stop))
		for prefix := range byte(20) {
			for _, host := range c.hosts {
				post.from = append(post.from, netip.AddrFrom4([4]byte{10, prefix, host, 1}))
			}
		}
		v := openValidator(t, t.TempDir())
		v.sampler = post
		v.node.Store(new(facts))
		extend(t, v)
		pollHosts(t, v, 20, 3)
		_ = v.answer(t.Context()) // it ends when the queries do
		extend(t, v)
		if pollHosts(t, v, 20, 1); v.ledger.final() != c.final {
			t.Errorf("%s: height %d is final", name, v.ledger.final())
		}
	}
}
