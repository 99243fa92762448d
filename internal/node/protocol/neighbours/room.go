package neighbours

import (
	"slices"

	"github.com/tessellate/peersample/internal/node/protocol/prefix"
	"github.com/tessellate/peersample/internal/node/protocol/quota"
)

// slotsBefore returns how many slots must come before an AS that holds so many may have another: 8, 24, 48.
// Its quota goes by the prefixes that it shows at one time, while a seed ranks all that it shows in turn.
// An honest AS at its cap seldom has more by chance.
func slotsBefore(held int) int { return 4 * held * (held + 1) }

// allowed appends the hosts of a prefix that may have a slot, which follows those before.
func (s *Set) allowed(sl *slot, key prefix.Key, before []slot, hosts []prefix.Host) []prefix.Host {
	return slices.DeleteFunc(s.memory.DrawPrefix(key, sl.lotOf(key), hosts), func(h prefix.Host) bool { return !s.hasRoom(sl, key, h, before) })
}

// hasRoom reports whether a host's AS may have that slot too.
func (s *Set) hasRoom(sl *slot, key prefix.Key, host prefix.Host, before []slot) bool {
	as := s.x.Rules.ASOf(host)
	if as == 0 {
		return true
	}
	var portion quota.Portion
	held := 0
	for i := range before {
		if other := before[i].holder; other != nil && before[i].as == as {
			held++
			portion.Add(s.memory.WeightOf(other.key, as))
		}
	}
	chance := portion.Chance(s.memory.Cap(), quota.Lot(s.lots.Sum(uint64(as), 0, 0)))
	return len(before) >= slotsBefore(held) && quota.Lot(sl.seed.Sum(uint64(key), 2, 0)) < chance
}
