package baseline

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// model is a setting of the BASALT authors' simulator: n nodes of which some are
// byzantine, v slots, k of them reseeded every r steps, and force pushes from each
// attacker in each step. A message takes one step, and none is lost.
type model struct{ n, byzantine, v, k, r, force int }

// A node's step is a message to itself, and it reads its messages in the order
// of their senders, so some lists come before the step and some after.
type message struct {
	kind kind
	from int
	list []prefix.Host
}

type kind uint8

const (
	tick kind = iota
	pull
	push
)

func hostOf(id int) prefix.Host { return prefix.V4(uint32(id), 1) }

func idOf(h prefix.Host) int { return int(uint32(h.Lo)) }

// run returns the hostile percentage of slots over steps 151-200, and of
// samples over steps 101-200. The attackers are the first ids.
func (m model) run(random *rand.Rand) (slotPct, emittedPct float64) {
	some := func(among int) (hosts []prefix.Host) {
		for _, id := range random.Perm(among)[:min(m.v, among)] {
			hosts = append(hosts, hostOf(id))
		}
		return hosts
	}
	views := make([]*slots, m.n)
	for id := m.byzantine; id < m.n; id++ {
		views[id] = newSlots(m.v, ByAddress, random)
		for _, h := range some(m.n) {
			views[id].offer(h)
		}
	}
	listOf := func(id int) []prefix.Host {
		if id < m.byzantine {
			return some(m.byzantine)
		}
		return slices.Clone(views[id].hosts())
	}

	inboxes := make([][]message, m.n)
	for id := range inboxes {
		inboxes[id] = []message{{tick, id, nil}}
	}
	held, emitted := share{hostile: m.byzantine}, share{hostile: m.byzantine}
	for step := 1; step <= 200; step++ {
		arrived := inboxes
		inboxes = make([][]message, m.n)
		for id, v := range views {
			send := func(k kind, to int, list []prefix.Host) { inboxes[to] = append(inboxes[to], message{k, id, list}) }
			for _, msg := range arrived[id] {
				switch {
				case msg.kind == pull:
					send(push, msg.from, listOf(id))
				case msg.kind == tick && v == nil:
					for range m.force {
						send(push, random.IntN(m.n), listOf(id))
					}
				case msg.kind == tick:
					if (id+step)%m.r == 0 {
						emitted.add(step > 100, v.draw(nil, m.k)...)
					}
					send(pull, idOf(v.partner()), nil)
					send(push, idOf(v.partner()), listOf(id))
				case v != nil:
					for _, h := range append(msg.list, hostOf(msg.from)) {
						v.offer(h)
					}
				}
			}
			send(tick, id, nil)
			held.add(step > 150 && v != nil, listOf(id)...)
		}
	}
	return held.percent(), emitted.percent()
}

type share struct{ hostile, bad, all int }

func (s *share) add(counts bool, hosts ...prefix.Host) {
	if !counts {
		return
	}
	s.all += len(hosts)
	for _, h := range hosts {
		if idOf(h) < s.hostile {
			s.bad++
		}
	}
}

func (s *share) percent() float64 { return 100 * float64(s.bad) / float64(s.all) }

func TestBasaltMatchesItsAuthorsSimulator(t *testing.T) {
	text, err := os.ReadFile("../../../shared/data/basalt-reference.csv")
	if errors.Is(err, fs.ErrNotExist) {
		t.Skip("no reference figures:", err)
	} else if err != nil {
		t.Fatal(err)
	}
	rows, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	// Stable rows, far from collapse, whose slots are from 12% to 41% hostile.
	for _, m := range []model{
		{1000, 100, 25, 10, 20, 10},
		{1000, 100, 25, 10, 10, 10},
		{1000, 100, 50, 10, 20, 10},
		{1000, 100, 50, 10, 10, 10},
		{1000, 100, 50, 20, 5, 10},
		{1000, 300, 50, 10, 10, 10},
	} {
		t.Run(fmt.Sprint(m), func(t *testing.T) {
			t.Parallel()
			setting := fmt.Sprintf("basalt,%d,%d,%d,%d,%d,%.1f,%d,", m.n, m.byzantine, m.v, m.k, m.r, float64(m.k)/float64(m.r), m.force)
			at := slices.IndexFunc(rows, func(row []string) bool { return strings.HasPrefix(strings.Join(row, ","), setting) })
			if at < 0 {
				t.Fatalf("no row %s", setting)
			}
			slotPct, emittedPct := m.run(rand.New(rand.NewPCG(1, 2)))
			for column, got := range map[string]float64{"slot_pct": slotPct, "emitted_pct": emittedPct} {
				want, err := strconv.ParseFloat(rows[at][slices.Index(rows[0], column)], 64)
				t.Logf("%s is %.2f; the authors' simulator gives %.2f", column, got, want)
				if err != nil || math.Abs(got-want) > 1.5 {
					t.Errorf("%s is more than 1.5 points off (%v)", column, err)
				}
			}
		})
	}
}
