package census

import "fmt"

// largestCloud is the number of /16s in which AS16509 has addresses, by the asmap-data map of 2025-12-04.
const largestCloud = 2875

// mapAdvice tells the publishers of a network that has yet to choose an AS map what is at stake.
func (r *Report) mapAdvice() string {
	share := largestCloud / float64(largestCloud+r.LivePrefixes)
	return fmt.Sprintf(`The network's file has chosen no AS map, so one cloud account can rent %d%% of all samples: ship a map and name it by asmap-sha256, or accept that with asmap-sha256 = "none".`,
		int(100*share))
}
