package measure

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// Health is what a real host saw of its own machine and links. It explains
// failures, and excuses none.
type Health struct {
	// Stall is the longest that a heartbeat came late, and StallAt when it was due.
	Stall, StallAt time.Duration
	// Standstill is the same by a pulse ten times as quick, which misses less of it.
	Standstill time.Duration
	// Queued is the most that a thread of a node waited for a core between two readings,
	// which are a second apart, and QueuedAt when that was read.
	Queued, QueuedAt time.Duration
	// Missed counts the rounds that its clients had in time, and came too late to use.
	Missed uint64
	Calls  Calls
	// Datagrams counts those that it sent to other hosts with gathered packets.
	Datagrams uint64
	// PeakCPU is how busy the host was in its busiest 10 s, which ended at PeakAt.
	PeakCPU float64
	PeakAt  time.Duration
	// Steal is the share of the time that a hypervisor kept from it.
	Steal float64
	// Drops counts what found a socket or a mailbox full.
	Drops uint64
	// Late counts the packets that the real network held up for over [Late].
	Late uint64
	// Links has an entry for each host.
	Links []Link
}

// Late is how long after its emulated arrival a packet counts as held up.
const Late = 500 * time.Millisecond

// Link counts the packets between this host's nodes and another's.
type Link struct{ Sent, Received uint32 }

// HostRow is one host's health in a summary.
type HostRow struct {
	Host         int     `json:"host"`
	CPU          float64 `json:"cpu"`
	PeakCPU      float64 `json:"peak_cpu"`
	PeakAt       float64 `json:"peak_at"`
	Steal        float64 `json:"steal"`
	StallSeconds float64 `json:"longest_stall_seconds"`
	StallAt      float64 `json:"stall_at"`
	Drops        uint64  `json:"kernel_drops"`
	Standstill   float64 `json:"longest_standstill_seconds"`
	Queued       float64 `json:"longest_wait_for_a_core_seconds"`
	QueuedAt     float64 `json:"wait_for_a_core_at"`
	Missed       uint64  `json:"rounds_missed_by_clients"`
	Datagrams    float64 `json:"datagrams_sent_per_second"`
	Calls        Calls   `json:"calls,omitzero"`
	// Sent is how many packets a second its nodes sent to other hosts.
	Sent float64 `json:"packets_sent_per_second"`
	// Loss is the share of the packets sent to it that never came.
	Loss float64 `json:"packets_lost"`
	// Late is the share of those that came which the real network had held up.
	Late float64 `json:"packets_late"`
	// Unheard are the hosts that wrote to it in vain, and Lossy those whose
	// packets it lost in good part.
	Unheard []int `json:"never_heard_from,omitempty"`
	Lossy   []int `json:"lossy_from,omitempty"`
}

// A link is lossy if it lost this share of its packets, and at least this many.
// A sound one loses those to nodes that are down, and those unread at the end.
const (
	lossyShare = 0.1
	lossyCount = 20
)

// HostLife is what one process of a host reported. A host that was restarted has several.
type HostLife struct {
	Host int
	CPU  float64
	Health
}

// HostRows adds up the lives of each host, which must be in order, in a run of that length on so many hosts.
func HostRows(lives []HostLife, hosts int, length time.Duration) (rows []HostRow) {
	links := make([][]Link, hosts)
	for _, h := range lives {
		index := h.Host
		if len(h.Links) != hosts {
			continue // simulated
		}
		if links[index] == nil {
			links[index], rows = make([]Link, hosts), append(rows, HostRow{Host: index})
		}
		row := &rows[len(rows)-1]
		row.CPU, row.Steal, row.Drops = max(row.CPU, h.CPU), max(row.Steal, h.Steal), row.Drops+h.Drops
		if h.PeakCPU > row.PeakCPU {
			row.PeakCPU, row.PeakAt = h.PeakCPU, h.PeakAt.Seconds()
		}
		if h.Stall.Seconds() > row.StallSeconds {
			row.StallSeconds, row.StallAt = h.Stall.Seconds(), h.StallAt.Seconds()
		}
		row.Standstill = max(row.Standstill, h.Standstill.Seconds())
		if h.Queued.Seconds() > row.Queued {
			row.Queued, row.QueuedAt = h.Queued.Seconds(), h.QueuedAt.Seconds()
		}
		row.Missed += h.Missed
		row.Calls.merge(h.Calls, index)
		row.Datagrams += Ratio(float64(h.Datagrams), length.Seconds())
		var received uint64
		for other, l := range h.Links {
			received += uint64(l.Received)
			row.Sent += Ratio(float64(l.Sent), length.Seconds())
			links[index][other].Sent += l.Sent
			links[index][other].Received += l.Received
		}
		row.Late = max(row.Late, Ratio(h.Late, received))
	}
	for i := range rows {
		rows[i].addLinks(links)
	}
	return rows
}

func (row *HostRow) addLinks(links [][]Link) {
	var allSent, allLost uint64
	for from := range links {
		if from == row.Host || links[from] == nil {
			continue
		}
		sent, received := links[from][row.Host].Sent, links[row.Host][from].Received
		lost := sent - min(sent, received)
		allSent, allLost = allSent+uint64(sent), allLost+uint64(lost)
		switch {
		case lost < lossyCount:
		case received == 0:
			row.Unheard = append(row.Unheard, from)
		case float64(lost) > lossyShare*float64(sent):
			row.Lossy = append(row.Lossy, from)
		}
	}
	row.Loss = Ratio(allLost, allSent)
}

// shownHosts is how many hosts are named for each kind of trouble.
const shownHosts = 3

// PrintHosts gives the median of each figure, and the hosts where it was worst.
func PrintHosts(w io.Writer, hosts []HostRow) {
	if len(hosts) == 0 {
		return
	}
	for _, figure := range []struct {
		name, format string
		of           func(HostRow) (value, at float64)
	}{
		{"CPU", "%.0f%%", func(h HostRow) (_, _ float64) { return 100 * h.CPU, 0 }},
		{"CPU over 10s", "%.0f%%", func(h HostRow) (_, _ float64) { return 100 * h.PeakCPU, h.PeakAt }},
		{"steal", "%.0f%%", func(h HostRow) (_, _ float64) { return 100 * h.Steal, 0 }},
		{"longest stall", "%.2fs", func(h HostRow) (_, _ float64) { return h.StallSeconds, h.StallAt }},
		{"standstill", "%.2fs", func(h HostRow) (_, _ float64) { return h.Standstill, 0 }},
		{"wait for a core", "%.2fs", func(h HostRow) (_, _ float64) { return h.Queued, h.QueuedAt }},
		{"rounds missed", "%.0f", func(h HostRow) (_, _ float64) { return float64(h.Missed), 0 }},
		{"kernel drops", "%.0f", func(h HostRow) (_, _ float64) { return float64(h.Drops), 0 }},
		{"packets sent", "%.0f/s", func(h HostRow) (_, _ float64) { return h.Sent, 0 }},
		{"datagrams sent", "%.0f/s", func(h HostRow) (_, _ float64) { return h.Datagrams, 0 }},
		{"packets lost", "%.1f%%", func(h HostRow) (_, _ float64) { return 100 * h.Loss, 0 }},
		{"packets late", "%.1f%%", func(h HostRow) (_, _ float64) { return 100 * h.Late, 0 }},
		{"hosts never heard", "%.0f", func(h HostRow) (_, _ float64) { return float64(len(h.Unheard)), 0 }},
		{"lossy links", "%.0f", func(h HostRow) (_, _ float64) { return float64(len(h.Lossy)), 0 }},
	} {
		value := func(h HostRow) float64 { v, _ := figure.of(h); return v }
		rows := slices.SortedStableFunc(slices.Values(hosts), func(a, b HostRow) int { return cmp.Compare(value(b), value(a)) })
		if value(rows[0]) == 0 {
			continue
		}
		fmt.Fprintf(w, "  hosts: %-17s median "+figure.format, figure.name, value(rows[len(rows)/2]))
		for _, h := range rows[:min(len(rows)/2, shownHosts)] {
			if v, at := figure.of(h); at > 0 {
				fmt.Fprintf(w, "; host %d "+figure.format+" at %.0fs", h.Host, v, at)
			} else if v > 0 {
				fmt.Fprintf(w, "; host %d "+figure.format, h.Host, v)
			}
		}
		fmt.Fprintln(w)
	}
	printCalls(w, hosts)
}

// A host that a hypervisor kept waiting for this share of the time, or for this long at once, can break a promise by itself.
const (
	unsoundSteal = 0.1
	unsoundStall = 0.25
)

// Sound is the hosts that had under a tenth stolen, and that by one measure never stood still.
type Sound struct {
	Measure string
	Hosts   map[int]bool
}

// SoundHosts returns them by each measure, the most lenient first. A run on one host has none.
func SoundHosts(hosts []HostRow) (all []Sound) {
	if len(hosts) <= 1 {
		return nil
	}
	for _, by := range []struct {
		name    string
		seconds func(HostRow) float64
	}{
		{"stall", func(h HostRow) float64 { return h.StallSeconds }},
		{"standstill", func(h HostRow) float64 { return max(h.StallSeconds, h.Standstill) }},
		{"standstill or wait for a core", func(h HostRow) float64 { return max(h.StallSeconds, h.Standstill, h.Queued) }},
	} {
		sound := Sound{by.name, map[int]bool{}}
		for _, h := range hosts {
			if h.Steal < unsoundSteal && by.seconds(h) < unsoundStall {
				sound.Hosts[h.Host] = true
			}
		}
		all = append(all, sound)
	}
	return all
}

// PrintSound says which failures fell on sound hosts. They are counted by kind and host.
func PrintSound(w io.Writer, hosts []HostRow, failures map[string]map[int]int) {
	for _, sound := range SoundHosts(hosts) {
		var found []string
		for _, kind := range slices.Sorted(maps.Keys(failures)) {
			count := 0
			for host := range sound.Hosts {
				count += failures[kind][host]
			}
			if count > 0 {
				found = append(found, fmt.Sprintf("%d %s", count, kind))
			}
		}
		fmt.Fprintf(w, "  hosts: %d of %d had under a tenth stolen and no %s of %gs; failures on those: %s\n",
			len(sound.Hosts), len(hosts), sound.Measure, unsoundStall, cmp.Or(strings.Join(found, ", "), "none"))
	}
}
