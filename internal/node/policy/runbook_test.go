package policy

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tessellate/peersample/internal/node/policy/asmap"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/reach"
	"github.com/tessellate/peersample/internal/node/report/census"
)

var runbooks = flag.Uint64("runbooks", 24, "how many random runs of the operator's manual to judge")

// A node serves down to so much of what it requires.
const leastOfRequired = 0.96

// volunteer has a node's real settings, files and sizes. Only its count is modelled.
type volunteer struct {
	local Local
	chain *netfile.Chain
	size  reach.Size
	// late says that he has not installed the last announcement.
	late bool
}

// realm is a network whose publishers follow the manual, with slips. The first node is theirs.
type realm struct {
	t      *testing.T
	random *rand.Rand
	now    time.Time
	// prefixes is the true size, in IPv4 and without a map.
	prefixes         float64
	maps             map[string]*asmap.Map
	hashes           []string
	publisher, timer string
	nodes            []*volunteer
	log              []string
	done             map[string]int
}

// live is the true count in a unit. A third of the network is in five clouds.
func (r *realm) live(u netfile.Unit) int {
	all := r.prefixes * map[prefix.Family]float64{0: 1.05, prefix.IPv4: 1, prefix.IPv6: 0.6}[u.Family]
	if u.Mapped() {
		all = all*2/3 + 5*min(all/15, u.Cap)
	}
	return int(all)
}

func (r *realm) must(err error) {
	if r.t.Helper(); err != nil {
		r.t.Fatalf("%v\n%s", err, strings.Join(r.log, "\n"))
	}
}

func (r *realm) newKey() (secret, public string) {
	secret, public, err := netfile.NewKey(rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, r.random.Uint64()))))
	r.must(err)
	return secret, public
}

func (r *realm) sign(text []byte, secrets ...string) *netfile.File {
	for _, secret := range secrets {
		var err error
		text, err = netfile.Sign(text, secret)
		r.must(err)
	}
	return parsed(r.t, string(text))
}

// look applies what is in force at a node, lets its size hold, and returns its count.
func (r *realm) look(n *volunteer) (f InForce, live int, serves bool) {
	f = Decide(&n.local, n.chain.InForce(), r.now)
	unit := f.Counting.Unit()
	unit.Cap = f.Rules.Cap
	n.size.SetWallClock(r.now)
	n.size.SetUnit(f.Rules.Unit)
	if live = r.live(unit); f.Barred {
		return f, live, false
	}
	n.size.SetCap(f.Counting.Unit().Cap)
	n.size.SetFloors(f.Floors)
	if serves = float64(live) >= leastOfRequired*n.size.Required(); serves && float64(live) > n.size.Usual() {
		kept := n.size.Lasting()
		kept.Sizes = append(kept.Sizes, reach.Seen{Prefixes: float64(live), Word: reach.Word{Serial: f.Floors.Serial, ShrunkAt: f.Floors.ShrunkAt, Confirmed: f.Floors.Confirmed.Unix()}})
		n.size, n.local.LastTag = reach.NewSize(f.Floors, reach.FloorShare, kept, 0), f.Rules.Unit
	}
	return f, live, serves
}

func (r *realm) install(n *volunteer, f *netfile.File) {
	var kept [][]byte
	if n.chain != nil {
		kept = n.chain.Signed()
	}
	lastTag := n.local.LastTag
	n.local, n.late = installing(f, r.maps), false
	n.local.LastTag, n.chain = lastTag, n.local.Chain(kept, func() time.Time { return r.now })
}

// spread gives each node the publishers' newest file, after those that it rests on.
func (r *realm) spread() {
	own := r.nodes[0].chain
	for _, n := range r.nodes[1:] {
		for next := own.Next(n.chain.Rank()); next != nil; next = own.Next(n.chain.Rank()) {
			for nth := 1; own.Merged(nth) != nil && n.chain.Clone().Take(next) != nil; nth++ {
				_ = n.chain.Take(own.Merged(nth))
			}
			r.must(n.chain.Take(next))
		}
	}
}

// harmless demands that something stops no node that served, but a late volunteer. After a cure all others must serve.
func (r *realm) harmless(what string, isCure bool, do func() error) bool {
	served := make([]bool, len(r.nodes))
	for i, n := range r.nodes {
		_, _, served[i] = r.look(n)
	}
	err := do()
	r.log = append(r.log, fmt.Sprintf("%s, among %.0f: %s: %v", netfile.DateOf(r.now), r.prefixes, what, err))
	if err != nil {
		r.done["refused"]++
		return false
	}
	r.done[strings.Fields(what)[0]]++
	r.spread()
	for i, n := range r.nodes {
		if f, live, serves := r.look(n); (served[i] || isCure) && !serves && (!n.late || !f.Barred) {
			r.must(fmt.Errorf("node %d counts %d, and requires %.0f. %s\n%s", i, live, n.size.Required(), f.Lacks, f.File.Text))
		}
	}
	return true
}

// inForce is what the commands start from.
func (r *realm) inForce() *netfile.File {
	return parsed(r.t, r.nodes[0].chain.InForce().Text).At(r.now)
}

// publish is the daemon's, without force.
func (r *realm) publish(text []byte, err error, secrets ...string) error {
	if err != nil {
		return err
	}
	own, f := r.nodes[0], r.sign(text, secrets...)
	standing, live, serves := r.look(own)
	former, unit := r.inForce(), standing.Counting.Unit()
	s := Sight{
		Floor: former.Floor(), Confirmed: former.Confirmed, ShrunkAt: former.ShrunkAt, Now: r.now, Live: live, Unit: unit,
		Refusing: !serves, Pressed: serves && float64(live) < own.size.Required(), UnderUsual: float64(live) < own.size.Backstop(),
		ByFamily: ByFamily{cmp.Or(unit.Family, prefix.IPv4): live},
	}
	if unit.Family == 0 {
		s.ByFamily = ByFamily{prefix.IPv4: live * 100 / 105, prefix.IPv6: live * 5 / 105}
	}
	if err := errors.Join(own.chain.CheckPublish(f), own.chain.DoubtList(f), Judge(&own.local, own.chain.InForce(), own.chain.Outcome(f), s)); err != nil {
		return err
	}
	return own.chain.Publish(f)
}

func (r *realm) set(values map[string]any) error {
	text, err := r.inForce().Next(values)
	return r.publish(text, err, r.publisher)
}

func (r *realm) rightFloor() int {
	_, live, _ := r.look(r.nodes[0])
	return core.RightFloor(live)
}

// update is `network update` with censuses. It may not be refused, since it is the cure of every halt.
func (r *realm) update() {
	r.harmless("update", true, func() error {
		r.must(r.set(map[string]any{"min-prefixes": r.rightFloor(), "confirmed": netfile.DateOf(r.now), "shrunk-at": r.inForce().Serial + 1}))
		return nil
	})
}

func (r *realm) runTimer() error {
	own, f := r.nodes[0], r.inForce()
	_, live, serves := r.look(own)
	report := census.Report{
		Serving: serves, Pressed: float64(live) < own.size.Required(), LivePrefixes: live, QuietPrefixes: live, MinPrefixes: f.Floor(), Draws: 6000, WindowSeconds: 300,
	}
	step, err := report.Step(int(own.size.Usual()))
	if err != nil {
		return err
	}
	values := map[string]any{"min-prefixes": step.Floor}
	if report.MinPrefixes = f.Basis(); f.Basis() != f.Floor() {
		basis, _ := report.Step(int(own.size.Usual()))
		values[netfile.BasisKey] = basis.Floor
	}
	if step.Confirmed {
		values["confirmed"] = netfile.DateOf(r.now)
	}
	text, err := f.Step(values)
	return r.publish(text, err, r.timer)
}

// announce changes one part of the unit, with the right floor. Most volunteers then install the file.
func (r *realm) announce() {
	f, values := r.inForce(), map[string]any{"next-date": netfile.DateOf(r.now.AddDate(0, 0, 2+r.random.IntN(8)))}
	if f.Announces() && r.random.IntN(2) == 0 {
		r.harmless("postpone", false, func() error { return r.set(values) })
		return
	}
	unit := f.Turned().WholeUnit()
	switch r.random.IntN(4) {
	case 0:
		unit.Family = []prefix.Family{prefix.IPv4, prefix.IPv6}[r.random.IntN(2)]
		values["next-family"] = unit.Family.String()
	case 1:
		unit.Map = r.hashes[r.random.IntN(len(r.hashes))]
		values["next-asmap-sha256"] = unit.Map
		fallthrough
	case 2:
		if unit.Mapped() {
			unit.Cap = netfile.UsualCap(int(r.prefixes * (0.1 + 0.4*r.random.Float64())))
			values["next-as-cap"] = unit.Cap
		}
	}
	values["next-min-prefixes"] = core.RightFloor(r.live(unit))
	if _, _, serves := r.look(r.nodes[0]); serves {
		values[netfile.BasisKey] = r.rightFloor()
	}
	if !r.harmless(fmt.Sprint("announce ", values), false, func() error { return r.set(values) }) {
		return
	}
	r.harmless("install", false, func() error {
		for i, n := range r.nodes {
			switch {
			case i == 0 || r.random.IntN(3) > 0:
				r.install(n, r.nodes[0].chain.Newest())
			case !f.Announces() || r.inForce().Turned().Unit() != f.Turned().Unit():
				n.late = true
			}
		}
		return nil
	})
}

// rotate replaces the timer's key. With the launch's file she first answers no question, and may give a wrong unit.
func (r *realm) rotate(launch *netfile.File) error {
	f, values := r.inForce(), map[string]any{}
	proposer, proposal := r.newKey()
	secret, public := r.newKey()
	change := f.Rotate(netfile.Keys{Publishers: f.Publishers, Timers: []string{public}, MinSignatures: 1}, proposal)
	text, err := f.Change(change, values)
	switch r.random.IntN(3) {
	case 0:
		values = map[string]any{"min-prefixes": r.rightFloor(), "confirmed": netfile.DateOf(r.now)}
		text, err = f.ChangeFrom(launch, change, values)
		err = cmp.Or(launch.DoubtStandIn(f, values), err)
	case 1:
		text, err = f.Change(change, map[string]any{"family": []string{"ipv4", "ipv6"}[r.random.IntN(2)]})
	}
	if err = r.publish(f.Replacing(text), err, r.publisher, proposer); err == nil {
		r.timer = secret
	}
	return err
}

// launch writes a first file with new keys, which all install.
func (r *realm) launch(floor int, unit string) *netfile.File {
	var publisher, timer string
	r.publisher, publisher = r.newKey()
	r.timer, timer = r.newKey()
	first := r.sign(fmt.Appendf(nil, "network = 'n'\nserial = 1\nrotation = 1\npublishers = [%q]\ntimers = [%q]\nseeds = ['seed.example.org:7946']\n%sconfirmed = %q\nmin-prefixes = %d\n",
		publisher, timer, unit, netfile.DateOf(r.now), floor), r.publisher)
	for _, n := range r.nodes {
		r.install(n, first)
	}
	return first
}

func (r *realm) run() {
	// A first file of release 0.8 has a map and no cap, and any may have been outgrown.
	unit := []string{"family = 'ipv4'\nasmap-sha256 = 'none'\n", "asmap-sha256 = 'none'\n", fmt.Sprintf("family = 'ipv4'\nasmap-sha256 = %q\n", r.hashes[0])}[r.random.IntN(3)]
	first := r.launch(int(r.prefixes*(0.3+0.3*r.random.Float64())), unit)
	for range 40 {
		r.now = r.now.Add(time.Minute)
		switch f := r.inForce(); r.random.IntN(14) {
		case 0:
			r.prefixes *= 1 + r.random.Float64()
		case 1:
			r.prefixes = math.Max(100, r.prefixes*(0.3+0.7*r.random.Float64()))
		case 2, 3:
			r.update()
		case 4, 5:
			r.announce()
		case 6:
			r.harmless("call off", false, func() error { return r.set(map[string]any{"next-date": nil}) })
		case 7:
			key, slip := []string{"min-prefixes", "next-min-prefixes"}[r.random.IntN(2)], 3*f.Floor()+3*r.rightFloor()
			if key == "min-prefixes" || f.Announces() && f.Turned().Unit() == f.Unit() {
				r.harmless("slip "+key, false, func() error { return r.set(map[string]any{key: slip}) })
			}
		case 8:
			r.harmless("rotate", false, func() error { return r.rotate(first) })
		case 9:
			r.harmless("init", false, func() error {
				first = r.launch(r.rightFloor(), fmt.Sprintf("family = %q\nasmap-sha256 = %q\nas-cap = %v\n", f.Counted.String(), f.ASMapSHA256, f.WholeUnit().Cap))
				return nil
			})
		default:
			for range 1 + r.random.IntN(3) {
				r.harmless("wait a day", false, func() error { r.now = r.now.AddDate(0, 0, 1); return nil })
				r.harmless("timer", false, r.runTimer)
			}
		}
	}
}

func TestNoCommandOfTheManualThatSucceedsStopsANode(t *testing.T) {
	maps, hashes := twoMaps(t)
	done := map[string]int{}
	for seed := range *runbooks {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := &realm{t: t, random: rand.New(rand.NewPCG(seed, 88)), now: epoch, prefixes: 1000, maps: maps, hashes: append(hashes[:2:2], netfile.NoMap), done: done}
			for range 3 {
				r.nodes = append(r.nodes, &volunteer{size: reach.NewSize(reach.Floors{}, reach.FloorShare, reach.Usual{}, 0)})
			}
			r.run()
		})
	}
	t.Log(done)
	for _, command := range strings.Fields("update announce postpone call rotate init timer refused") {
		if done[command] == 0 {
			t.Errorf("no run has got to %s", command)
		}
	}
}
