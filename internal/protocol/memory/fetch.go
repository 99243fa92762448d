package memory

import "github.com/tessellate/peersample/internal/protocol/prefix"

// fetchedTogether is about how many reads of main memory a processor can have under way.
const fetchedTogether = 32

// Fetch changes nothing, but brings what looking up these hosts will read into the processor's cache.
//
// After a sleep each look-up waits for main memory twice, for the index and then for the entry.
// Here no read waits for another host's, so they overlap (journal/sampler-and-floor.md).
func (p *Memory) Fetch(rules *prefix.Rules, hosts []prefix.Host) {
	// An AS costs more to look up than a wait, and few hosts are in a capped one.
	byLength := prefix.Rules{Bits4: rules.Bits4, Bits6: rules.Bits6}
	t := &p.table
	for len(hosts) > 0 {
		var homes [fetchedTogether]int
		var marks [fetchedTogether]uint16
		count, sum := min(len(hosts), fetchedTogether), uint16(0)
		for n, host := range hosts[:count] {
			homes[n], marks[n] = t.home(byLength.Of(host))
		}
		for _, i := range homes[:count] {
			sum += t.index[i]
		}
		// A wrong guess at a branch would hold up the reads behind it, so they get a loop of their own.
		entries := make([]*packed, 0, 2*fetchedTogether)
		for n, i := range homes[:count] {
			for ; t.index[i] != 0 && len(entries) < cap(entries); i = t.next(i) {
				if t.index[i]&^t.cellMask == marks[n] {
					entries = append(entries, t.at(t.cellAt(i)))
				}
			}
		}
		for _, entry := range entries {
			sum += uint16(entry.form)
		}
		p.fetched, hosts = sum, hosts[count:]
	}
}
