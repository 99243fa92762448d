package census

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/policy/floor"
	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// Equal counts prove nothing, since both sides of an even split have them. So a comparison asks whether
// nodes reach the same prefixes, by what each knows of those that have answered another (known.go).

const (
	// Churn between two censuses can make a node seem to miss up to churnShare. Nodes
	// reach the same prefixes if each surely misses less, and are split if one surely misses more.
	churnShare = 0.1
	// splitSigmas is more than a 95% interval has, since every pair of nodes is tested.
	splitSigmas = 3
	// MaxCompared bounds the work, which grows with the square.
	MaxCompared = 64
)

// The verdicts of a Comparison.
const (
	// Agree: the nodes reach the same prefixes, and all serve.
	Agree = "agree"
	// Loss: they reach the same prefixes, and some refuse or are pressed.
	Loss = "loss"
	// Split: one reaches prefixes that another does not.
	Split = "split"
	// Unsure: they have too few draws to tell, or may not see all that is live.
	Unsure = "unsure"
)

// Named is a report, and what to call it.
type Named struct {
	Name string
	Report
}

// Comparison is what the censuses of several nodes show together.
type Comparison struct {
	Verdict string `json:"verdict"`
	Advice  string `json:"advice"`
	// SuggestedMinPrefixes is the nodes' median. It is left out unless they reach the same prefixes, one can count both families,
	// and it ends a halt or hosts with only IPv4 can meet it.
	SuggestedMinPrefixes int        `json:"suggestedMinPrefixes,omitzero"`
	Nodes                []Compared `json:"nodes"`
}

// Compared is one node's part in a Comparison.
type Compared struct {
	Name         string `json:"name"`
	Serving      bool   `json:"serving"`
	LivePrefixes int    `json:"livePrefixes"`
	LiveError    int    `json:"liveError"`
	MinPrefixes  int    `json:"minPrefixes"`
	// Misses is the share that it does not reach of the prefixes of MissesOf, the node that it
	// most clearly differs from. That is empty if no other node has drawn any.
	Misses      float64 `json:"misses"`
	MissesError float64 `json:"missesError"`
	MissesOf    string  `json:"missesOf"`
}

// Compare tells a loss from a split. It fails unless the reports are of different nodes of one network, at about one time.
func Compare(reports []Named) (Comparison, error) {
	if err := checkComparable(reports); err != nil {
		return Comparison{}, err
	}
	all := make([]compared, len(reports))
	for i := range reports {
		outcomes, err := reports[i].Known.outcomes()
		if err != nil {
			return Comparison{}, fmt.Errorf("%s: %w", reports[i].Name, err)
		}
		all[i] = compared{&reports[i], outcomes}
	}
	var c Comparison
	sure := true
	for i := range reports {
		node, same := compareOne(&all[i], all)
		c.Nodes = append(c.Nodes, node)
		sure = sure && same && reports[i].firm()
	}
	c.judge(reports, sure)
	return c, nil
}

// compared is a census with what it knows unpacked.
type compared struct {
	*Named
	outcomes map[prefix.Key]outcome
}

// compareOne also reports whether the node surely reaches what each of the others does.
func compareOne(r *compared, reports []compared) (node Compared, same bool) {
	node = Compared{Name: r.Name, Serving: r.Serving, LivePrefixes: r.LivePrefixes, LiveError: r.LiveError, MinPrefixes: r.MinPrefixes}
	same = true
	for i := range reports {
		other := &reports[i]
		if other == r || other.prefixesDrawn() == 0 {
			continue
		}
		rival := node
		rival.MissesOf = other.Name
		rival.Misses, rival.MissesError = r.misses(other)
		if !other.firm() {
			rival.MissesError = 1 // it may still count prefixes that have just gone
		}
		same = same && rival.Misses+rival.MissesError < churnShare
		if node.MissesOf == "" || rival.surelyMisses() > node.surelyMisses() {
			node = rival
		}
	}
	return node, same && node.MissesOf != ""
}

func (r *Report) prefixesDrawn() int { return len(r.DrawnPrefixes) + len(r.DrawnASes) }

// chance is that with which the node has drawn a given prefix that it reaches.
func (r *Report) chance() float64 {
	return -math.Expm1(-float64(max(r.Draws, 1)) / float64(max(r.LivePrefixes, 1)))
}

// misses estimates the share of another node's prefixes that this one does not reach, and its error.
func (r *compared) misses(other *compared) (share, margin float64) {
	switch {
	case r.Draws == 0 || r.LivePrefixes == 0:
		return 1, 0
	case r.Known == nil || other.Known == nil:
		// One of them is learning the network anew.
		return 0, 1
	}
	share, margin = r.missesKnown(other)
	// A cut inside a capped AS may show only in the counts.
	live := float64(r.LivePrefixes)
	theirs := float64(max(other.LivePrefixes, 1))
	fewer, fewerMargin := 1-(live+1)/theirs, math.Hypot(float64(r.LiveError), float64(other.LiveError))/theirs
	if fewer > churnShare && fewer-fewerMargin > share-margin {
		return fewer, fewerMargin
	}
	return share, margin
}

func (n *Compared) surelyMisses() float64 { return n.Misses - n.MissesError*splitSigmas/z95 }

func (c *Comparison) judge(reports []Named, sure bool) {
	worst := slices.MaxFunc(c.Nodes, func(a, b Compared) int { return cmp.Compare(a.surelyMisses(), b.surelyMisses()) })
	if worst.surelyMisses() > churnShare {
		c.Verdict = Split
		c.Advice = fmt.Sprintf("Do not lower the floor, since %s misses %.0f%% of the prefixes that %s reaches: the network is split, or one of those nodes has a fault of its own.",
			worst.Name, 100*worst.Misses, worst.MissesOf)
		return
	}
	if !sure {
		c.Verdict = Unsure
		c.Advice = "Take all the censuses again in two minutes, at the same time, since these do not show whether the nodes reach the same prefixes."
		return
	}
	c.suggest(reports)
}

// suggest is for nodes that reach the same prefixes.
func (c *Comparison) suggest(reports []Named) {
	live, best := median(reports, func(r *Named) int { return r.LivePrefixes }), bestPlaced(reports)
	verdict := floor.Judge(median(reports, func(r *Named) int { return r.MinPrefixes }), live).
		AmongFamilies(median(reports, func(r *Named) int { return r.LiveIPv4 }), median(reports, func(r *Named) int { return r.LiveIPv6 }))
	verdict, unsure := atLeast(verdict, median(best, func(r *Named) int { return r.SuggestedMinPrefixes }), !best[0].Serving)
	c.Verdict = Agree
	if slices.ContainsFunc(reports, func(r Named) bool { return !r.Serving || r.Pressed }) {
		c.Verdict = Loss
	}
	switch right := core.RightFloor(live); {
	case c.Verdict == Loss && live < core.MinPeers:
		c.Advice, c.SuggestedMinPrefixes = floorAdvice(floor.Judge(core.MinPeers, live)), right
	case best[0].OneFamily && (c.Verdict == Loss || right < verdict.Floor):
		c.Advice = fmt.Sprintf("Add the census of a node on which both IPv4 and IPv6 work, since these can count only one family: their %d prefixes suggest min-prefixes = %d only if the network has no others.",
			live, right)
	case unsure:
		c.Verdict, c.Advice = Unsure, waitForEvidence(verdict)
	case verdict.Action == floor.Choose && best[0].Serving:
		c.Advice = floorAdvice(verdict)
	case c.Verdict == Loss:
		c.SuggestedMinPrefixes = verdict.Suggested
		c.Advice = fmt.Sprintf("These nodes all reach the same %d prefixes, so this is a loss unless they are all on one side of a split: "+
			"if the missing volunteers have really gone, publish min-prefixes = %d by giving these censuses to peersample network update.", live, verdict.Suggested)
		if verdict.Action == floor.Choose {
			c.Advice += fmt.Sprintf(" Hosts with only IPv4 reach too few for that floor, so then count only one family: %s.", chooseFamily(verdict))
		}
	default:
		c.Advice, c.SuggestedMinPrefixes = floorAdvice(verdict), verdict.Suggested
	}
}

// bestPlaced returns the censuses whose suggestions count. A node with one family suggests no lower floor, and one
// that serves none for an hour, so neither holds up the end of a halt.
func bestPlaced(reports []Named) []Named {
	for _, worse := range []func(Named) bool{func(r Named) bool { return r.OneFamily }, func(r Named) bool { return r.Serving }} {
		if rest := slices.DeleteFunc(slices.Clone(reports), worse); len(rest) > 0 {
			reports = rest
		}
	}
	return reports
}

// median takes the higher of two in the middle, since too high a floor costs only time.
func median(reports []Named, figure func(*Named) int) int {
	values := make([]int, len(reports))
	for i := range reports {
		values[i] = figure(&reports[i])
	}
	slices.Sort(values)
	return values[len(values)/2]
}

func checkComparable(reports []Named) error {
	if len(reports) < 2 || len(reports) > MaxCompared {
		return fmt.Errorf("a comparison takes the censuses of 2 to %d nodes, not %d", MaxCompared, len(reports))
	}
	times := make([]time.Time, len(reports))
	for i := range reports {
		r := &reports[i]
		var err error
		times[i], err = r.checkWhole()
		if err != nil {
			return fmt.Errorf("%s: %w", r.Name, err)
		}
		for j := range i {
			err = checkPair(&reports[j], r, times[i].Sub(times[j]).Abs())
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// checkWhole returns when the census was taken, or why it can't be compared.
func (r *Report) checkWhole() (time.Time, error) {
	switch {
	case r.Node == "":
		return time.Time{}, errors.New("this is not the output of peersample census --json")
	case min(r.LivePrefixes, r.LiveError, r.Draws, r.SuggestedMinPrefixes) < 0:
		return time.Time{}, errors.New("a count in this census is negative")
	case r.Draws > 0 && r.prefixesDrawn() == 0:
		return time.Time{}, errors.New("this census has no drawnPrefixes: save the whole output of peersample census --json")
	}
	taken, err := time.Parse(time.RFC3339, r.TakenAt)
	if err != nil {
		return time.Time{}, fmt.Errorf("takenAt is %q, which is not a time", r.TakenAt)
	}
	return taken, nil
}

func checkPair(a, b *Named, apart time.Duration) error {
	switch {
	case a.Network != b.Network:
		return fmt.Errorf("%s is of the network %q, but %s is of %q", a.Name, a.Network, b.Name, b.Network)
	case a.Node == b.Node:
		return fmt.Errorf("%s and %s are of the same node, which can't show a split: give each node once", a.Name, b.Name)
	case a.Grouping != b.Grouping:
		return fmt.Errorf("%s counts prefixes as %q, but %s as %q: compare nodes that have the same settings", a.Name, a.Grouping, b.Name, b.Grouping)
	case apart > Window:
		return fmt.Errorf("%s and %s were taken %v apart, by their nodes' clocks: take them within %.0f minutes of each other", a.Name, b.Name, apart, Window.Minutes())
	}
	return nil
}
