// Package display lays out a census for people: a table for the terminal, and a page with plots.
package display

import (
	"fmt"
	"time"

	"github.com/tessellate/peersample/internal/census"
)

// A fact is one line of the summary that both forms begin with.
type fact struct{ name, value, note string }

func facts(r *census.Report) []fact {
	live := fact{"Live prefixes", count(r.LivePrefixes, r.LiveError), ""}
	floor := fact{"Floor to publish", fmt.Sprint(r.SuggestedMinPrefixes), fmt.Sprintf("min-prefixes is now %d", r.MinPrefixes)}
	if r.Draws == 0 {
		return []fact{live, floor}
	}
	live.note = fmt.Sprintf("IPv4 %s, IPv6 %s", count(r.LiveIPv4, r.IPv4Error), count(r.LiveIPv6, r.IPv6Error))
	list := []fact{live, floor}
	if f, ok := r.SuggestedFamilyFloor(); ok {
		note := fmt.Sprintf("%s; a tenth of the network, all in %s, gets %s of such a host's samples, and %s at this floor",
			f.Setting, f.Family, percent(f.AttackerShare), percent(f.ShareAtFloor))
		list = append(list, fact{"Floor for " + f.Family + " alone", fmt.Sprint(f.Floor), note})
	}
	return append(list,
		fact{"Appeared lately", count(r.Appeared, r.AppearedError), fmt.Sprintf("live now, and unknown %.0f minutes ago", census.Lately.Minutes())},
		fact{"Recent draws", fmt.Sprint(r.Draws), fmt.Sprintf("in the last %v; the shares rest on these", time.Duration(r.WindowSeconds)*time.Second)},
	)
}

func warnings(r *census.Report) (list []string) {
	s := r.Signals
	if !r.Serving {
		list = append(list, "This node is not serving, so it may see only part of the network. Take a floor from nodes that serve, or from several that agree.")
	}
	if s.LargeHolder {
		list = append(list, fmt.Sprintf("%s got %s of the recent samples. The promises hold while attackers have at most 10%%.", s.Holder, percent(s.HolderShare)))
	}
	if s.SuddenGrowth {
		list = append(list, fmt.Sprintf("The live prefixes have suddenly grown by %s. The floor to publish leaves that out.", percent(s.Growth)))
	}
	if s.Flood {
		list = append(list, fmt.Sprintf("This node is flooded: %.0f packets a second come unasked.", s.UnaskedPerSecond))
	}
	return list
}

// A listing is the largest holders of one kind.
type listing struct {
	title   string
	holders []census.Holder
}

func listings(r *census.Report) (list []listing) {
	if len(r.TopAS) > 0 {
		list = append(list, listing{"Largest ASes", r.TopAS})
	}
	if len(r.TopBlocks) > 0 {
		list = append(list, listing{"Largest blocks", r.TopBlocks})
	}
	return list
}

const (
	noMap     = "No holder is known by AS. One holder can span many blocks: give --asmap a map that covers these addresses."
	intervals = "Each ± is a 95% interval."
)

func footnotes(r *census.Report) []string {
	if len(r.TopAS) == 0 && r.Draws > 0 {
		return []string{intervals, noMap}
	}
	return []string{intervals}
}

func count(n, margin int) string {
	if margin == 0 {
		return fmt.Sprint(n)
	}
	return fmt.Sprintf("%d ± %d", n, margin)
}

func percent(share float64) string { return fmt.Sprintf("%.1f%%", 100*share) }

func share(h census.Holder) string {
	return fmt.Sprintf("%s ± %.1f", percent(h.Share), 100*h.ShareError)
}
