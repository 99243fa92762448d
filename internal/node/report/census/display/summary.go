// Package display lays out a census for people: a table for the terminal, and a page with plots.
package display

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tessellate/peersample/internal/node/policy/floor"
	"github.com/tessellate/peersample/internal/node/report/census"
)

// A fact is one line of the summary that both forms begin with.
type fact struct{ name, value, note string }

func facts(r *census.Report) []fact {
	live := fact{"Live prefixes", count(r.LivePrefixes, r.LiveError), ""}
	next := fact{"Floor to publish", fmt.Sprint(r.SuggestedMinPrefixes), fmt.Sprintf("min-prefixes is now %d", r.MinPrefixes)}
	if v := r.Verdict(); v.Action == floor.Choose && r.Serving || v.TooLow && r.SuggestedMinPrefixes == r.MinPrefixes {
		next.value = "none"
	}
	if r.Draws == 0 {
		return []fact{live, next}
	}
	live.note = fmt.Sprintf("IPv4 %s, IPv6 %s", count(r.LiveIPv4, r.IPv4Error), count(r.LiveIPv6, r.IPv6Error))
	return []fact{live, next,
		{"Appeared lately", count(r.Appeared, r.AppearedError), fmt.Sprintf("live now, and unknown %.0f minutes ago", census.Lately.Minutes())},
		{"New in an hour", fmt.Sprint(r.NewPrefixes), "live now, and unknown an hour ago"},
		{"Recent draws", fmt.Sprint(r.Draws), fmt.Sprintf("in the last %v; the figures rest on these", time.Duration(r.WindowSeconds)*time.Second)},
	}
}

func warnings(r *census.Report) (list []string) {
	s := r.Signals
	if !r.Serving {
		list = append(list, "This node is not serving. The figures are of what answers it now, which may be only part of the network.")
	}
	if r.Pressed {
		list = append(list, "This node reaches fewer prefixes than it requires, and serves by drawing more. It may see only part of the network.")
	}
	if r.HiddenPrefixes > 0 {
		list = append(list, fmt.Sprintf("The count may be up to %d too low, since lost packets or hosts that have left can hide live prefixes. The floor to publish allows for that.", r.HiddenPrefixes))
	}
	if s.LargeHolder {
		list = append(list, fmt.Sprintf("%s got %s of the recent samples. The promises hold while attackers have at most 10%%.", s.Holder, percent(s.HolderShare)))
	}
	if s.SuddenGrowth {
		list = append(list, fmt.Sprintf("The live prefixes have suddenly grown by %s. See who holds the new ones, since they could halt the network by leaving.", percent(s.Growth)))
	}
	if s.Flood {
		list = append(list, fmt.Sprintf("This node is flooded: %.0f packets a second come unasked.", s.UnaskedPerSecond))
	}
	return list
}

// fileName says in words which answer about the network's file a share is for.
func fileName(f census.FileShare) string {
	// Eight digits tell two honest files apart.
	file := fmt.Sprintf("serial %d (%.8s)", f.Serial, cmp.Or(f.Digest, "unsigned"))
	switch f.Kind {
	case census.Own:
		return file + ", as here"
	case census.Newer, census.Older:
		return file + ", " + f.Kind
	case census.None:
		return "no publishers, or an old release"
	case census.Silent:
		return "another, and did not say which"
	}
	return "all other answers"
}

// A listing is the largest holders of one kind.
type listing struct {
	title   string
	holders []census.Holder
}

// listings leaves out those that are empty.
func listings(r *census.Report) []listing {
	all := []listing{{"Largest ASes", r.TopAS}, {"Most hosts", r.MostHosts}, {newest, r.Newest}, {largestBlocks, r.TopBlocks}}
	if len(r.TopAS) == 0 {
		all[0], all[3] = all[3], all[0]
	}
	return slices.DeleteFunc(all, func(l listing) bool { return len(l.holders) == 0 })
}

const largestBlocks, newest = "Largest blocks", "Most new prefixes"

// holderColumns are the headings of holderCells.
var holderColumns = []string{"Prefixes", "Uncapped", "Hosts", "New", "Samples"}

func holderCells(h census.Holder) []string {
	uncapped := fmt.Sprint(h.UncappedPrefixes)
	if h.KnownPrefixes > h.UncappedPrefixes {
		uncapped += fmt.Sprint(" to ", h.KnownPrefixes)
	} else if h.KnownPrefixes == 0 && h.PrefixesError > 0 {
		uncapped += "+"
	}
	return []string{count(h.Prefixes, h.PrefixesError), uncapped, fmt.Sprint(h.Hosts), fmt.Sprint(h.NewPrefixes), share(h.Share, h.ShareError)}
}

const (
	noMap     = "No holder is known by AS. One holder can span many blocks: give --asmap a map that covers these addresses."
	hearsay   = "Files are as peers named them in the last minute. Liars in a tenth of the prefixes can move a share by 10 points."
	columns   = "Hosts and Uncapped count those that answered these draws, and a range ends at all that the node has heard of. New is within the last hour."
	intervals = "Each ± is a 95% interval."
)

func footnotes(r *census.Report) []string {
	list := []string{intervals}
	if r.Draws > 0 {
		list = append(list, columns)
	}
	if len(r.Files) > 0 {
		list = append(list, hearsay)
	}
	if len(r.TopAS) == 0 && r.Draws > 0 {
		list = append(list, noMap)
	}
	return list
}

func count(n, margin int) string {
	if margin == 0 {
		return fmt.Sprint(n)
	}
	return fmt.Sprintf("%d ± %d", n, margin)
}

func percent(share float64) string { return fmt.Sprintf("%.1f%%", 100*share) }

func share(part, margin float64) string {
	return fmt.Sprintf("%s ± %.1f", percent(part), 100*margin)
}
