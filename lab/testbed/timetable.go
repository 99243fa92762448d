package testbed

// timetable says in which of the uplink's ticks a letter leaves for its next host.
//
// A datagram costs far more than a byte, so each neighbour should get as few as the longest
// wait allows. If both hops of a relayed letter waited alike, each would have half of it.
// So a host writes to its whole column in one burst, and tells its neighbours when the next is.
// Its row aims at that burst, and the second hop then hardly waits. No clocks need agree.
type timetable struct {
	// tick counts the host's own ticks.
	tick int
	// period is the time between bursts, and relayWait the longest that a letter waits at
	// a relay. That is zero if none is relayed.
	period, relayWait int
	// aims has, for each host, a tick at which to write to it. So is every period after it.
	aims []int
}

// lead is how many ticks before a burst the letters for it are sent: one since the
// news of it may have lain in the socket, and one for their way.
const lead = 2

// newTimetable shares out a wait of so many ticks. The last host adds one more.
func newTimetable(hosts, ticks int, relay bool) timetable {
	t := timetable{period: max(1, ticks), aims: make([]int, hosts)}
	if relay {
		t.relayWait = 1 + ticks/3
		t.period = ticks + 1 - t.relayWait
	}
	return t
}

// next returns the first tick, from a given one on, that is whole periods from aim.
func (t *timetable) next(from, aim int) int { return from + ((aim-from)%t.period+t.period)%t.period }

func (t *timetable) burst() int { return t.next(t.tick, 0) }

// hear notes that a host's next burst was so many ticks away when it wrote.
func (t *timetable) hear(host, ticks int) { t.aims[host] = t.tick + ticks - lead }

// own returns when a letter of this host's nodes leaves for a host in its row, or else in its column.
func (t *timetable) own(host int, inRow bool, lastSent int) int {
	latest := t.tick + t.period - 1
	switch {
	case t.relayWait == 0:
		return latest
	case inRow:
		// An aim wavers by a tick, which must not cost a datagram.
		return min(latest, t.next(max(t.tick, lastSent+2), t.aims[host]))
	}
	return t.burst()
}

// relayed returns when another host's letter leaves. Those that missed a burst share a second one.
func (t *timetable) relayed() int { return min(t.burst(), t.next(t.tick, -t.relayWait)) }
