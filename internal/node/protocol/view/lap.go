package view

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/keyed"
	"github.com/tessellate/peersample/internal/node/protocol/memory"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// A pressed node draws in laps, which leave less to luck. Each lap has a fresh secret, which gives every prefix a place, and each
// draw takes the next. So no prefix gets two turns in a lap, however it is forgotten and learned again, and a silent one has had
// its turn. A lap waits while the node is not pressed, since attackers could otherwise end each one when they are ahead.

const (
	// The memory is searched for the next prefixes once for each of lapParts, or when it has grown by one part in regrowth.
	lapParts, regrowth = 64, 32
	partSpan           = math.MaxUint64/lapParts + 1
	// Attackers know which of their prefixes have had a turn, and can trade those while the lap waits. So it waits for at most
	// longestWait. It is dropped after longestLap too, and no window depends on what they held over 15 minutes before its end.
	longestWait, longestLap = 30 * time.Second, 10 * time.Minute
)

type placed struct {
	place  uint64
	key    prefix.Key
	weight float64
}

type lap struct {
	secret keyed.Hash
	// began is the time of its first draw, and drawn that of its latest.
	began, drawn time.Duration
	// passed is the place up to which the lap has come. Next has the prefixes from there to searched, the nearest last.
	passed, searched uint64
	next             []placed
	// held is the memory's length at the last search, or zero before the first. Ahead weighs its prefixes that have yet to be passed.
	held  int
	ahead float64
	// whole is what the lap would weigh, if all of it were like the rest. The dead that it has passed
	// are forgotten, so the memory's size times the share that answers would count too few.
	whole float64
	// lots has the latest of each capped AS.
	lots map[uint32]float64
}

// pick is a prefix that a lap has come to at some time, with its lot and the seed that ranks its hosts.
type pick struct {
	key  prefix.Key
	lot  uint64
	seed keyed.Hash
	at   time.Duration
}

// hosts fills an empty list with those that the lot allows, best first.
func (p pick) hosts(m *memory.Memory, hosts []prefix.Host) []prefix.Host {
	hosts = m.DrawPrefix(p.key, p.lot, hosts)
	slices.SortFunc(hosts, memory.Order{Seed: p.seed}.Compare)
	return hosts
}

// draw returns the lap's next prefix, and fills an empty list with its hosts. The memory must not be empty.
func (l *lap) draw(now time.Duration, m *memory.Memory, random *rand.Rand, seed keyed.Hash, hosts []prefix.Host) (p pick, _ []prefix.Host) {
	if now-l.drawn > longestWait || now-l.began > longestLap {
		*l = lap{}
	}
	for len(hosts) == 0 {
		for len(l.next) == 0 || m.Len() > l.held+l.held/regrowth {
			l.search(now, m, random)
		}
		turn := l.next[len(l.next)-1]
		l.next, l.passed, l.ahead = l.next[:len(l.next)-1], turn.place, l.ahead-turn.weight
		p = pick{turn.key, l.lot(m, random, turn.key), seed, now}
		hosts = p.hosts(m, hosts)
	}
	l.drawn = now
	return p, hosts
}

// lot steps by a prefix's weight from its AS's last one. Each is as random as a fresh one, but the AS wins just its cap in a lap.
func (l *lap) lot(m *memory.Memory, random *rand.Rand, key prefix.Key) uint64 {
	var hosts [memory.Places]prefix.Host
	for _, host := range m.AppendHosts(hosts[:0], key) {
		if as := m.CappedAS(host); as != 0 {
			last, found := l.lots[as]
			if !found {
				last = random.Float64()
			}
			_, l.lots[as] = math.Modf(last + m.WeightOf(key, as))
			return uint64(l.lots[as]*(1<<53)) << 11
		}
	}
	return random.Uint64()
}

// search finds the prefixes of the lap's next part, or begins another lap.
func (l *lap) search(now time.Duration, m *memory.Memory, random *rand.Rand) {
	if len(l.next) == 0 {
		l.passed = l.searched
	}
	if l.passed == math.MaxUint64 || l.held == 0 {
		*l = lap{secret: keyed.New(random), began: now, next: l.next, lots: map[uint32]float64{}}
	}
	l.next, l.searched, l.held = l.next[:0], l.passed+min(partSpan, math.MaxUint64-l.passed), m.Len()
	ahead := 0.0
	for key, weight := range m.Weights {
		if place := l.secret.Sum(uint64(key), 0, 0); place > l.passed {
			if ahead += weight; place <= l.searched {
				l.next = append(l.next, placed{place, key, weight})
			}
		}
	}
	slices.SortFunc(l.next, func(a, b placed) int { return cmp.Compare(b.place, a.place) })
	left := float64(max(math.MaxUint64-l.passed, partSpan)) / math.MaxUint64
	l.whole, l.ahead = max(l.whole+(ahead-l.ahead)/left, ahead, 1), ahead
}

// nextPrefix draws for a slot, and returns how many prefixes the draw is from.
func (v *View) nextPrefix(ranking *Ranking, hosts []prefix.Host) (key prefix.Key, _ []prefix.Host, population float64) {
	l := &v.lap
	if v.gate.Close() {
		l = &v.soundings.lap
	} else if !v.gate.Pressed() {
		if key, hosts = v.drawSounded(hosts); len(hosts) == 0 {
			key, hosts = ranking.Next(v.memory, hosts)
		}
		return key, hosts, v.memory.Population()
	}
	p, hosts := l.draw(v.x.Now(), v.memory, v.x.Random, ranking.seed, hosts)
	return p.key, hosts, l.whole / v.memory.Held()
}
