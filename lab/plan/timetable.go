package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/tessellate/peersample/lab/network"
	"github.com/tessellate/peersample/lab/scenario"
)

// maxActions bounds the memory of a plan.
const maxActions = 10_000_000

// state is where a lineage stands while the timetable is played through.
// Faults may overlap, so it counts those in force, and reconcile emits the
// events that make the process match.
type state struct {
	node          int
	kills, pauses int
	throttles     []*scenario.Fault
	disk          scenario.Disk // for the next start

	up, paused bool
	cpu        float64
}

type verb uint8

const (
	start verb = iota
	churn
	strike
	relent
)

type action struct {
	at      time.Duration
	verb    verb
	lineage int
	fault   *scenario.Fault
}

// runTimetable plays starts, churn and faults in time order, making the nodes
// and their events.
func (b *builder) runTimetable() error {
	actions, err := b.actions()
	if err != nil {
		return err
	}
	for i := range b.lineages {
		b.addNode(i, b.lineages[i].first, b.lineages[i].start)
	}
	for _, a := range actions {
		b.play(a)
	}
	b.live = b.Reach(network.Link{})
	return nil
}

func (b *builder) actions() ([]action, error) {
	mortals := len(b.lineages) - b.Founders
	perMinute := b.s.Churn * float64(len(b.lineages))
	total := perMinute * b.Duration.Minutes()
	for i, f := range b.s.Faults {
		if _, onNetwork := effectOf(f); !onNetwork {
			total += 2 * float64(len(b.victims[i])*len(b.strikes(f)))
		}
	}
	if err := tooBig("replacements and fault events", total, maxActions); err != nil {
		return nil, err
	}

	var actions []action
	for i, l := range b.lineages {
		actions = append(actions, action{at: l.start, verb: start, lineage: i})
		if f := l.joiner; f != nil && f.For.Duration > 0 && l.start+f.For.Duration < b.Duration {
			actions = append(actions, action{l.start + f.For.Duration, strike, i, &scenario.Fault{Kind: scenario.Kill}})
		}
	}
	// One replacement falls in each equal stretch, so every minute gets its share.
	for k := 0.0; mortals > 0 && k < perMinute*b.Duration.Minutes(); k++ {
		if minutes := (k + b.rng.Float64()) / perMinute; minutes < b.Duration.Minutes() {
			at := time.Duration(minutes * float64(time.Minute)).Truncate(time.Millisecond)
			actions = append(actions, action{at: at, verb: churn, lineage: b.Founders + b.rng.IntN(mortals)})
		}
	}
	for i := range b.s.Faults {
		actions = b.appendFault(actions, &b.s.Faults[i], b.victims[i])
	}
	slices.SortStableFunc(actions, func(x, y action) int { return cmp.Compare(x.at, y.at) })
	return actions, nil
}

func (b *builder) appendFault(actions []action, f *scenario.Fault, victims []int) []action {
	if _, onNetwork := effectOf(*f); onNetwork {
		return actions
	}
	for _, first := range b.strikes(*f) {
		for k, v := range victims {
			at := first + stagger(*f, k, len(victims))
			if at <= b.lineages[v].start || at >= b.Duration {
				continue
			}
			actions = append(actions, action{at, strike, v, f})
			if end := at + f.For.Duration; end > at && end < b.Duration {
				actions = append(actions, action{end, relent, v, f})
			}
		}
	}
	return actions
}

func (b *builder) play(a action) {
	l := &b.lineages[a.lineage]
	switch a.verb {
	case start:
	case churn:
		// A node that is not running cannot be seen to vanish.
		if !l.up || l.paused || b.Nodes[l.node].Start == a.at {
			return
		}
		old := l.node
		b.emit(l, Event{At: a.at, Kind: Down})
		b.Nodes[old].Leave = a.at
		b.addNode(a.lineage, b.nextAddress(l, b.Nodes[old].Addr), a.at)
	case strike:
		b.strike(l, a)
	case relent:
		switch a.fault.Kind {
		case scenario.Kill:
			l.kills, l.disk = l.kills-1, cmp.Or(a.fault.Disk, scenario.GoodDisk)
		case scenario.Pause:
			l.pauses--
		default:
			i := slices.Index(l.throttles, a.fault)
			l.throttles = slices.Delete(l.throttles, i, i+1)
		}
	}
	b.reconcile(l, Event{At: a.at, Outside: a.fault != nil && a.fault.Outside})
}

func (b *builder) strike(l *lineage, a action) {
	running := l.up && !l.paused
	switch f := a.fault; {
	case f.Kind == scenario.Kill:
		l.kills++
		if n := &b.Nodes[l.node]; f.For.Duration == 0 {
			n.Leave = min(n.Leave, a.at)
		}
	case f.Kind == scenario.Pause:
		l.pauses++
	case f.Kind == scenario.Starve:
		l.throttles = append(l.throttles, f)
	case f.Kind == scenario.ClockStep && running:
		b.emit(l, Event{At: a.at, Kind: ClockStep, Step: f.Step.Duration})
	case f.Kind == scenario.Move && running:
		old := l.node
		b.emit(l, Event{At: a.at, Kind: Move, Other: len(b.Nodes)})
		moved := b.Nodes[old]
		moved.Addr, moved.Start, moved.Events = b.nextAddress(l, moved.Addr), a.at, nil
		b.Nodes[old].Leave = a.at
		l.node, b.Nodes = len(b.Nodes), append(b.Nodes, moved)
		b.emit(l, Event{At: a.at, Kind: Arrive, Other: old})
	}
}

// reconcile emits the events, modelled on e, that the faults in force call for.
func (b *builder) reconcile(l *lineage, e Event) {
	emit := func(kind EventKind, disk scenario.Disk, cpu float64) {
		e.Kind, e.Disk, e.CPU = kind, disk, cpu
		b.emit(l, e)
	}
	if l.kills > 0 {
		if l.up {
			emit(Down, "", 0)
		}
		return
	}
	if !l.up {
		emit(Up, l.disk, 0)
	}
	if l.paused && l.pauses == 0 {
		emit(Resume, "", 0)
	}
	cpu := 1.0
	for _, f := range l.throttles {
		cpu = min(cpu, f.CPU)
	}
	if !l.paused && l.cpu != cpu {
		emit(Throttle, "", cpu)
	}
	if !l.paused && l.pauses > 0 {
		emit(Pause, "", 0)
	}
}

// emit records an event, and its effect on the process.
func (b *builder) emit(l *lineage, e Event) {
	n := &b.Nodes[l.node]
	n.Events = append(n.Events, e)
	switch e.Kind {
	case Up, Arrive:
		l.up, l.paused, l.cpu = true, false, 1
	case Down, Move:
		l.up = false
	case Pause, Resume:
		l.paused = e.Kind == Pause
	case Throttle:
		l.cpu = e.CPU
	case ClockStep:
	}
}
