package record

import (
	"fmt"
	"net/netip"
	"strings"
)

// Attackers gives the attackers' ranges in a layout file. The honest nodes are
// taken from the trace instead, because churn replaces them.
func Attackers(layout string) ([]netip.Prefix, error) {
	var ranges []netip.Prefix
	for i, line := range strings.Split(strings.TrimPrefix(layout, "\ufeff"), "\n") {
		line, _, _ = strings.Cut(line, "#")
		switch words := strings.Fields(strings.ToLower(line)); {
		case len(words) == 0, len(words) == 2 && words[0] == "honest":
		case len(words) == 3 && words[0] == "attacker":
			r, err := netip.ParsePrefix(words[1])
			if err != nil {
				return nil, fmt.Errorf("layout line %d: %w", i+1, err)
			}
			ranges = append(ranges, r.Masked())
		default:
			return nil, fmt.Errorf("layout line %d: want \"honest IP:PORT\" or \"attacker RANGE COUNT\"", i+1)
		}
	}
	return ranges, nil
}
