package learn

import (
	"github.com/tessellate/peersample/internal/protocol/memory"
	"github.com/tessellate/peersample/internal/protocol/prefix"
)

// A capped AS's weight is spread over its dead prefixes too, and draws find only a few of those each minute.
// So where many of its draws are silent, a renewal drops prefixes that no list names, down to the cap.
// Lists name an AS's prefixes several times as often as it counts for, so that lowers no count.

const (
	// Each silent draw adds one to an AS's silence, and each answer takes off answerWorth. So it grows if over a quarter are silent.
	answerWorth = 1.0 / 3
	// The AS is deserted from desertedAt on, until none is left.
	desertedAt = 8
	// Fewer than leastLists could all be attackers'. A reading asks for twice as many.
	leastLists = 8
	// mostSilences is more ASes than can be at their caps under any sensible floor.
	mostSilences = 1024
)

// silence is what the draws say of one capped AS.
type silence struct {
	draws    float64
	deserted bool
}

// Missed notes a draw that no host has answered.
func (l *Learner) Missed(host prefix.Host) {
	if l.inOwnSector(host) {
		l.keeper.noteChanges(1)
	}
	as := l.memory.CappedAS(host)
	if as == 0 || !l.need.Serving {
		return
	}
	if len(l.silences) >= mostSilences {
		clear(l.silences)
	}
	s := l.silences[as]
	if s.draws = min(s.draws+1, desertedAt); s.draws == desertedAt {
		l.RenewAgain()
		l.renewal.again = l.renewal.again && s.deserted
		s.deserted = true
	}
	l.silences[as] = s
}

// noteWinner is Missed for a draw that was answered.
func (l *Learner) noteWinner(host prefix.Host) {
	l.noteLiving(host)
	if len(l.silences) == 0 {
		return
	}
	as := l.x.Rules.ASOf(host)
	if s := l.silences[as]; s.draws > answerWorth {
		l.silences[as] = silence{s.draws - answerWorth, s.deserted}
	} else {
		delete(l.silences, as)
	}
}

// noteLiving spares a host's prefix at the end of a renewal.
func (l *Learner) noteLiving(host prefix.Host) {
	if living := l.renewal.living; living != nil && len(living) < memory.Capacity && l.memory.CappedAS(host) != 0 {
		living[l.x.Rules.Of(host)] = true
	}
}

// noteNamed is noteLiving for the hosts of a list, once lists no longer name those who have left.
func (l *Learner) noteNamed(hosts []prefix.Host) {
	if r := &l.renewal; r.living != nil && r.read && len(hosts) > 0 {
		r.lists++
		for _, host := range hosts {
			l.noteLiving(host)
		}
	}
}

// forgetDeserters ends a reading. An AS with no sign of life may only be cut off, and its dead hide nobody, so it stays whole.
func (l *Learner) forgetDeserters() {
	living, enough := l.renewal.living, max(leastLists, int(l.memory.Population())/prefixesPerList/2)
	if l.renewal.living = nil; !l.need.Serving || l.renewal.lists < enough || len(living) == 0 {
		return
	}
	gone, alive := map[uint32][]prefix.Host{}, map[uint32]bool{}
	var order []uint32
	for cell := range l.memory.Cells() {
		var places [memory.Places]prefix.Host
		key, hosts := l.memory.Hosts(memory.Cell(cell), places[:0])
		for _, host := range hosts {
			switch as := l.memory.CappedAS(host); {
			case !l.silences[as].deserted:
			case !living[key]:
				gone[as] = append(gone[as], host)
			case !alive[as]:
				alive[as], order = true, append(order, as)
			}
		}
	}
	for _, as := range order {
		delete(l.silences, as)
		for _, host := range l.pick(gone[as], len(gone[as])) {
			if l.memory.CappedAS(host) == 0 {
				break // the rest take no weight from the living, and may return
			}
			l.memory.Forget(l.x.Rules.Of(host), host, false)
		}
	}
}
