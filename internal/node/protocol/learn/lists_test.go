package learn

import (
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/exchange"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// find gives the learner a full ring of finds.
func (r *rig) find() {
	for _, h := range hosts(0, foundRoom, 0) {
		r.lister.found.add(h, r.now)
	}
}

func TestSettledNodeGivesAPrefixOneCrawlList(t *testing.T) {
	for _, settled := range []bool{false, true} {
		r := newRig(t)
		if settled {
			r.settle()
		}
		r.find()
		first, second, stranger := r.names(host(500, 0), wire.Crawl), r.names(host(500, 1), wire.Crawl), r.names(host(501, 0), wire.Crawl)
		if len(first) != foundRoom || len(stranger) != foundRoom || len(second) < foundRoom != settled {
			t.Errorf("settled (%v), it names %d, then %d, and %d to another prefix", settled, len(first), len(second), len(stranger))
		}
	}
}

func TestGossipShrinksUnderAFloodAndGrowsAgain(t *testing.T) {
	r := newRig(t)
	r.find()
	usual := len(r.names(host(500, 0), 0))
	r.pass(2 * listLife)
	const pulls = 1000
	bytes := 0
	for range pulls {
		bytes += len(r.List(host(500, 0), wire.Long))
	}
	if least := len(r.names(host(500, 0), 0)); least < 12 || bytes > 8*gossipBytes+pulls*leastRoom {
		t.Errorf("a sudden flood gets %d bytes, and the next caller %d hosts", bytes, least)
	}
	for range 2 {
		r.pass(listLife)
		r.names(host(500, 0), 0)
	}
	if again := len(r.names(host(500, 0), 0)); usual < 160 || again != usual {
		t.Errorf("it names %d hosts before the flood, and %d after", usual, again)
	}
}

func TestHostIsNamedOnlyForAMinute(t *testing.T) {
	r := newRig(t)
	r.find()
	r.pass(time.Minute)
	if named := r.names(host(500, 0), wire.Crawl); len(named) > 0 {
		t.Errorf("it names %d hosts", len(named))
	}
}

// That is how a network that is starting hears of its newest prefixes.
func TestCallerInANewPrefixIsAFindUntilTheNodeServes(t *testing.T) {
	for _, serving := range []bool{false, true} {
		r := newRig(t)
		r.needs.Met, r.needs.Serving = serving, serving
		r.pass(step)
		r.Announced(exchange.Contact{Host: host(1, 0)}, 0)
		if named := r.names(host(500, 0), wire.Crawl); len(named) == 0 != serving {
			t.Errorf("serving (%v), it names %v", serving, named)
		}
	}
}

// Short lists would leave every memory incomplete, and loudness would have moved a share.
func TestFloodOfPullsShortensNoOtherPrefixsGossip(t *testing.T) {
	r := newRig(t)
	r.settle()
	r.find()
	for range 1000 {
		r.List(host(500, 0), wire.Long)
	}
	if named := len(r.names(host(501, 0), 0)); named < 160 {
		t.Errorf("it names %d hosts to a prefix that has not asked before", named)
	}
}
