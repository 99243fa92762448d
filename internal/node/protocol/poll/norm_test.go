package poll

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/limit"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
)

// electorate is a network as a node sees it that is alone in its prefix. Its first tenth of the prefixes are the
// attackers', the next has a crowd of voters, and the other voters are spread evenly.
type electorate struct{ prefixes, voters, crowd int }

var electorates = []electorate{{24, 22, 1}, {24, 60, 20}, {100, 300, 50}, {400, 1500, 100}, {livePrefixes, 50_000, 2500}}

func (e electorate) hostile() int { return e.prefixes / 10 }

func (e electorate) voter(i int) prefix.Host {
	group, host := e.hostile(), i
	if others := e.prefixes - group - 1; i >= e.crowd {
		group, host = group+1+i%others, (i-e.crowd)/others
	}
	h := public(group)
	h.Lo += uint64(host)
	return h
}

// trouble is what a voter is up against.
type trouble struct {
	// flood is in queries a second. As in the lab, 64 addresses take turns, and 12 are replaced each second.
	flood int
	// An application, or a node that is behind, has time for the honest queries and 1,000 more a second.
	application, behind bool
	// Every step of a node that is also late begins long after it was due.
	late bool
	// The first voter asks as often as eager more would.
	eager int
}

// voteAmong returns the shares of the crowd's and the others' queries that get a reply within a third of a second,
// without a repeat, and how many hostile ones do each second.
func voteAmong(t *testing.T, e electorate, rounds int, against trouble) (crowd, others, hostile float64) {
	const warmUp, span = 2 * limit.QuotaPeriod, 3 * limit.QuotaPeriod
	w := newWorld(t)
	n := w.start(public(livePrefixes))
	var flooders [64]prefix.Host
	for i := range flooders {
		flooders[i] = e.flooder(w.random)
	}
	n.config.Witnesses = func(count int) (drawn []prefix.Host) {
		for range count {
			if group := w.random.IntN(e.prefixes); group < e.hostile() {
				drawn = append(drawn, flooders[w.random.IntN(len(flooders))])
			} else {
				drawn = append(drawn, public(group))
			}
		}
		return drawn
	}

	const ofCrowd, ofOthers, ofAttackers = 0, 1, 2
	var asked, served [3]float64
	type question struct {
		kind int
		at   time.Duration
	}
	open, counted := map[wire.Nonce]question{}, w.now+warmUp
	w.carry = func(d datagram) {
		if q, honest := open[parse(t, d).Nonce]; honest && q.at >= counted && q.at < counted+span && w.now-q.at <= longestPatience {
			served[q.kind]++
		} else if !honest && w.now >= counted {
			served[ofAttackers]++
		}
	}
	inStep := func(rate float64) int { return int(rate*GatherTime.Seconds() + w.random.Float64()) }
	honestRate := float64(e.voters*20*rounds) / float64(e.prefixes)
	for answers := 0.0; w.now < counted+span+longestPatience; w.now += GatherTime {
		for range inStep(12) {
			flooders[w.random.IntN(len(flooders))] = e.flooder(w.random)
		}
		due := w.now
		if against.late {
			due -= 2 * lateTime
		}
		if against.behind {
			n.BeginStep(w.now-WorkTime, due) // no query is answered as it is read
		}
		rate := honestRate + float64(against.flood)
		for range inStep(rate) {
			if w.random.Float64() >= honestRate/rate {
				d := n.queryFrom(flooders[w.random.IntN(len(flooders))])
				n.Receive(w.now, d.from, n.host, d.data)
				continue
			}
			voter := max(0, w.random.IntN(e.voters+against.eager)-against.eager)
			d, kind := n.queryFrom(e.voter(voter)), min(voter/e.crowd, ofOthers)
			if open[parse(t, d).Nonce] = (question{kind, w.now}); w.now >= counted && w.now < counted+span {
				asked[kind]++
			}
			n.Receive(w.now, d.from, n.host, d.data)
		}
		answers += (honestRate + 1000) * GatherTime.Seconds()
		for ; against.behind && answers >= workBatch; answers -= workBatch {
			n.BeginStep(w.now, due)
			n.Work(w.now)
		}
		if against.behind {
			n.EndStep(w.now)
		}
		for ; against.application && answers >= mostTaken; answers -= mostTaken {
			for _, query := range n.Take(w.now) {
				n.Answer(w.now, query.ID, nil, false)
			}
		}
	}
	return served[ofCrowd] / asked[ofCrowd], served[ofOthers] / asked[ofOthers], served[ofAttackers] / (span + longestPatience).Seconds()
}

// flooder returns a hostile address. Two in three are in the first five prefixes.
func (e electorate) flooder(random *rand.Rand) prefix.Host {
	groups := e.hostile()
	if random.IntN(3) > 0 {
		groups = min(groups, 5)
	}
	return inPrefix(random, random.IntN(groups), 65_000)
}

func TestVotesArriveAtAnyPaceInANetworkOfAnySize(t *testing.T) {
	if testing.Short() {
		t.Skip("millions of packets are slow under the race detector")
	}
	for name, against := range map[string]trouble{
		"no flood":                       {},
		"a flood":                        {flood: 40_000},
		"a flood at an application":      {flood: 40_000, application: true},
		"a flood at a node that lags":    {flood: 40_000, behind: true},
		"a flood at a node that is late": {flood: 40_000, behind: true, late: true},
	} {
		for _, e := range electorates {
			for _, rounds := range []int{4, 20, 50} {
				t.Run(fmt.Sprint(name, e, rounds), func(t *testing.T) {
					t.Parallel()
					crowd, others, hostile := voteAmong(t, e, rounds, against)
					t.Logf("%s, %v, %2d rounds: served %.1f%% of the crowd, %.1f%% of the others, and %.0f hostile queries a second", name, e, rounds, 100*crowd, 100*others, hostile)
					leastOfCrowd := 0.99
					if rounds == 50 && (against.application || against.behind) {
						leastOfCrowd = 0.5 // it wants more than an even share of the 1,000 a second that are left
					}
					if against.late {
						leastOfCrowd = min(0.99, sureAddresses/float64(e.crowd)) // it answers only what a prefix is sure of
					}
					if others < 0.99 || crowd < leastOfCrowd {
						t.Errorf("want %v of the crowd, and 0.99 of the others", leastOfCrowd)
					}
				})
			}
		}
	}
}

func TestAVoterThatAsksFourTimesAsOftenAsTheRestGetsItsVotes(t *testing.T) {
	for _, rounds := range []int{4, 20, 50} {
		if eager, others, _ := voteAmong(t, electorate{24, 60, 1}, rounds, trouble{eager: 3}); min(eager, others) < 0.99 {
			t.Errorf("at %d rounds it gets %.3f of its votes, and the others %.3f", rounds, eager, others)
		}
	}
}

func TestOnlyMostOfTheDrawnPeersCanRaiseTheQuota(t *testing.T) {
	for loud, want := range map[int]uint32{Witnesses / 2: leastQuota, Witnesses/2 + 1: mostQuota} {
		config := Config{Witnesses: func(count int) (drawn []prefix.Host) {
			for i := range count {
				drawn = append(drawn, public(i))
			}
			return drawn
		}}
		p := newNorm(0)
		for now := time.Duration(0); now <= limit.QuotaPeriod; now += time.Millisecond {
			for i := range 100 {
				if i < loud || i >= Witnesses {
					p.note(now, public(i), &config)
				}
			}
		}
		if p.quota != want {
			t.Errorf("with %d loud witnesses the quota is %d, want %d", loud, p.quota, want)
		}
		if p.note(time.Minute, public(0), &config); p.quota != leastQuota {
			t.Errorf("after a silence the quota is still %d", p.quota)
		}
	}
}
