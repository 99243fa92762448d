package sim

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/wire"
	"github.com/tessellate/peersample/lab/adversary"
	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/plan"
	"github.com/tessellate/peersample/lab/scenario"
	"github.com/tessellate/peersample/lab/standin"
)

var (
	stageNodes = flag.Int("stage.nodes", 1000, "honest nodes around each node that keeps neighbours")
	stageRuns  = flag.Int("stage.runs", 3, "how many such nodes to run")
	stageHours = flag.Int("stage.hours", 3, "for how long")
	stageSeed  = flag.Uint64("stage.seed", 1, "the seed of the first")
)

// stage is one real node under the attack of the scenario liars. The honest nodes are scripted,
// so that a day takes minutes. They have the plan's prefixes and links, and churn as the plan's do.
type stage struct {
	plan   *plan.Plan
	random *rand.Rand
	wire   *wire.Network
	now    time.Duration
	node   *core.Core
	self   *plan.Node
	agent  *adversary.Agent
	// gossip counts the honest packets that the flood multiplies.
	gossip       uint64
	sent, coming []stagePacket

	// addrs has each honest node's present address, at the inverse, and homes the nodes of each prefix.
	addrs  []prefix.Host
	at     map[prefix.Host]int
	homes  [][]int
	homeOf map[prefix.Key]int
	// movers are the nodes that have moved to a new prefix, the latest last.
	movers []int
}

type stagePacket struct {
	peer    prefix.Host
	data    []byte
	arrival time.Duration
}

func newStage(t *testing.T, seed uint64) *stage {
	setting, err := scenario.Load("liars", scenario.Overrides{Nodes: *stageNodes})
	if err != nil {
		t.Fatal(err)
	}
	setting.Seed = seed
	p := planOf(t, setting)
	s := &stage{
		plan: p, random: rand.New(rand.NewPCG(seed, 0)), wire: wire.NewNetwork(networkName),
		self: &p.Nodes[setting.Nodes-1], at: map[prefix.Host]int{}, homeOf: map[prefix.Key]int{},
	}
	for i := range setting.Nodes - 1 {
		addr := p.Nodes[i].Addr
		key := plan.PrefixOf(addr)
		if _, known := s.homeOf[key]; !known {
			s.homeOf[key], s.homes = len(s.homes), append(s.homes, nil)
		}
		s.addrs, s.at[addr], s.homes[s.homeOf[key]] = append(s.addrs, addr), i, append(s.homes[s.homeOf[key]], i)
	}
	config := core.Config{Network: networkName, Scheme: standin.Scheme{}, Advertise: s.self.Addr, MinPrefixes: p.Floors.At(0), Seeds: s.self.Seeds}
	binary.LittleEndian.PutUint64(config.Entropy[:], seed)
	config.Signer = standin.Scheme{}.Signer(config.Entropy)
	s.node, s.agent = core.New(config, 0), adversary.New(p, networkName, standin.Scheme{}).Agent(setting.Nodes-1, 0)
	return s
}

func (s *stage) Send(_, to prefix.Host, packet []byte) {
	s.sent = append(s.sent, stagePacket{peer: to, data: bytes.Clone(packet)})
}

// stageDoor takes what is sent to the real node.
type stageDoor struct{ *stage }

func (s stageDoor) Send(from, _ prefix.Host, packet []byte, delay time.Duration) {
	s.coming = append(s.coming, stagePacket{from, bytes.Clone(packet), s.now + delay})
}

func (s *stage) step() {
	pause := s.node.Pause()
	s.now += pause
	for range int(s.plan.Scenario.Churn*float64(len(s.addrs))*pause.Minutes() + s.random.Float64()) {
		s.replace(s.plan.Founders + s.random.IntN(len(s.addrs)-s.plan.Founders))
	}
	s.agent.Step(s.now, s.gossip, stageDoor{s})
	s.coming = slices.DeleteFunc(s.coming, func(p stagePacket) bool {
		if p.arrival <= s.now {
			s.node.Receive(s.now, p.peer, s.self.Addr, p.data, s)
		}
		return p.arrival <= s.now
	})
	s.node.Advance(s.now, s)
	for _, p := range s.sent {
		switch i, honest := s.at[p.peer]; {
		case honest:
			s.agent.Overhear(s.now, p.peer, s.self.Addr, p.data, stageDoor{s})
			s.answer(i, p.data)
		case s.plan.IsFake(p.peer):
			s.agent.Respond(s.now, p.peer, s.self.Addr, p.data, stageDoor{s})
		default:
			s.agent.Stray(s.now, p.peer, s.self.Addr, p.data, stageDoor{s})
		}
	}
	s.sent = s.sent[:0]
}

// replace gives a node a new address, in a new prefix if it was alone in its own.
func (s *stage) replace(i int) {
	old := s.addrs[i]
	home := s.homeOf[plan.PrefixOf(old)]
	alone := len(s.homes[home]) == 1
	for s.addrs[i] == old {
		next := prefix.V4(s.random.Uint32(), old.Port)
		if !alone {
			next.Lo = old.Lo&^0xffff | next.Lo&0xffff
		}
		_, used := s.at[next]
		_, settled := s.homeOf[plan.PrefixOf(next)]
		if next.Scope() == prefix.Public && !used && settled != alone && !s.plan.InHostilePrefix(next) {
			s.addrs[i] = next
		}
	}
	delete(s.at, old)
	delete(s.homeOf, plan.PrefixOf(old))
	s.at[s.addrs[i]], s.homeOf[plan.PrefixOf(s.addrs[i])] = i, home
	if alone {
		s.movers = append(s.movers, i)
	}
}

// answer plays an honest node. Half of their prefixes are split off for 45 s in every third hour.
func (s *stage) answer(i int, data []byte) {
	from, links := s.addrs[i], network.Model{}
	out, arrives := links.Fate(s.now, s.self.Link, s.plan.Nodes[i].Link, s.random.Uint64())
	back, returns := links.Fate(s.now, s.plan.Nodes[i].Link, s.self.Link, s.random.Uint64())
	split := (s.now+90*time.Minute)%(3*time.Hour) < 45*time.Second && s.homeOf[plan.PrefixOf(from)]%2 == 0
	var request wire.Packet
	if !arrives || !returns || split || s.wire.Parse(data, &request) != nil {
		return
	}
	reply := wire.Packet{Nonce: request.Nonce, Host: s.self.Addr, Cookie: 1}
	switch request.Kind {
	case wire.Ping:
		reply.Kind = wire.Cookie
	case wire.Pull:
		reply.Kind, reply.Tips = wire.Peers, s.list(request.Flags&wire.Crawl != 0)
		s.gossip += 2 // a real node is pulled as often as it pulls
	case wire.Challenge:
		var signer standin.Signer
		binary.LittleEndian.PutUint64(signer[:], from.Lo)
		reply.Kind, reply.Key = wire.Answer, signer.Key()
		reply.Signature = signer.Sign(s.wire.AppendTranscript(nil, &reply, from))
	default:
		return
	}
	rest := time.Duration(s.random.Int64N(int64(core.Rest)))
	stageDoor{s}.Send(from, s.self.Addr, s.wire.AppendMarshal(nil, &reply), out+rest+back)
}

// list names fair draws. One in eight of a gossip list is instead one of the last two minutes' movers.
func (s *stage) list(crawl bool) wire.Tips {
	hosts := make([]prefix.Host, 160)
	news := s.movers[max(0, len(s.movers)-int(float64(len(s.movers))*2/s.now.Minutes())):]
	for n := range hosts {
		switch pick := s.random.IntN(len(s.homes) + len(s.plan.HostilePrefixes)); {
		case !crawl && n%8 == 0 && len(news) > 0:
			hosts[n] = s.addrs[news[s.random.IntN(len(news))]]
		case pick < len(s.homes):
			hosts[n] = s.addrs[s.homes[pick][s.random.IntN(len(s.homes[pick]))]]
		default:
			fakes := s.plan.HostilePrefixes[pick-len(s.homes)]
			hosts[n] = s.plan.Fakes[fakes.First+s.random.IntN(fakes.Count)].Addr
		}
	}
	tips, _ := wire.AppendList(nil, hosts, wire.TipRoom, true)
	return tips
}

// hostility counts peers, at every step.
type hostility struct{ hostile, all float64 }

func (h *hostility) add(hostile bool) {
	if h.all++; hostile {
		h.hostile++
	}
}

func (h hostility) percent() float64 { return 100 * h.hostile / h.all }

// stageHour has the neighbours, the samples, and as many samples that are kept until they leave.
type stageHour struct {
	neighbours, samples, kept hostility
	steps, halted, dials      float64
}

func (s *stage) play(hours []stageHour) {
	var (
		user          core.Client
		before, peers []core.Peer
		kept          []prefix.Host
		refusal       *core.Refusal
	)
	s.node.KeepNeighbours(core.MaxNeighbours)
	for s.step(); s.now < time.Duration(len(hours))*time.Hour; s.step() {
		hour := &hours[s.now/time.Hour]
		hour.steps++
		before, peers = peers, before
		if peers, refusal = s.node.Neighbours(s.now, core.MaxNeighbours, peers); refusal != nil {
			hour.halted++
		}
		for _, p := range peers {
			hour.neighbours.add(s.plan.IsFake(p.Host))
			if !slices.ContainsFunc(before, func(b core.Peer) bool { return b.Host == p.Host }) {
				hour.dials++
			}
		}
		kept = slices.DeleteFunc(kept, func(h prefix.Host) bool { _, lives := s.at[h]; return !lives && !s.plan.IsFake(h) })
		round, _ := s.node.Sample(s.now, core.Request{Count: scenario.RoundSize, Client: &user}, nil)
		for _, p := range round.Peers {
			if hour.samples.add(s.plan.IsFake(p.Host)); len(kept) < core.MaxNeighbours {
				kept = append(kept, p.Host)
			}
		}
		for _, h := range kept {
			hour.kept.add(s.plan.IsFake(h))
		}
	}
}

func TestNeighboursStayFairWhileKeptSamplesDrift(t *testing.T) {
	if testing.Short() {
		t.Skip("hours of one thread")
	}
	t.Parallel()
	runs := make([][]stageHour, *stageRuns)
	t.Run("seed", func(t *testing.T) {
		for i := range runs {
			runs[i] = make([]stageHour, *stageHours)
			seed := *stageSeed + uint64(i)
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				newStage(t, seed).play(runs[i])
			})
		}
	})
	judge := func(from, to int) (kept float64) {
		count := float64(len(runs) * (to - from))
		mean := func(of func(stageHour) float64) (sum float64) {
			for _, run := range runs {
				for _, hour := range run[from:to] {
					sum += of(hour) / count
				}
			}
			return sum
		}
		got, kept := mean(func(h stageHour) float64 { return h.neighbours.percent() }), mean(func(h stageHour) float64 { return h.kept.percent() })
		filled := mean(func(h stageHour) float64 { return h.neighbours.all / h.steps })
		// A slot makes at least one independent draw in an hour.
		standardError := 100 * math.Sqrt(0.1*0.9/(count*core.MaxNeighbours))
		t.Logf("hours %d to %d: hostile are %.2f%% ± %.2f of %.1f neighbours, %.2f%% of samples and %.1f%% of kept ones; %.0f dials an hour; halted %.2f%%",
			from, to, got, standardError, filled, mean(func(h stageHour) float64 { return h.samples.percent() }), kept,
			mean(func(h stageHour) float64 { return h.dials }), mean(func(h stageHour) float64 { return 100 * h.halted / h.steps }))
		if limit := max(1, 3.5*standardError); !(math.Abs(got-10) <= limit) || filled < 0.97*core.MaxNeighbours {
			t.Errorf("want nearly all slots filled, and within %.1f points of 10%%", limit)
		}
		return kept
	}
	for span, from := max(1, *stageHours/4), 0; from+span <= *stageHours; from += span {
		judge(from, from+span)
	}
	if kept := judge(0, *stageHours); kept < 15 {
		t.Errorf("the churn is too weak to show a drift")
	}
}
