package main

import (
	"encoding/json"
	"time"

	"github.com/tessellate/peersample/examples/backing"
	"github.com/tessellate/peersample/examples/chain/snowman"
)

// The roll is saved once in rollEvery, and sooner if it has grown by an eighth.
const rollEvery = 30 * time.Second

// savedRoll keeps a validator that restarts in a split from taking its side for the whole.
type savedRoll struct {
	Hosts []backing.Host
	// Stranger is as in snowman.Joiner.
	Stranger bool
	// Kept is when it was saved, if that is known.
	Kept time.Time
}

func (l *ledger) restoreRoll() {
	var saved savedRoll
	if json.Unmarshal(l.store.Roll, &saved) != nil {
		return
	}
	l.joiner.Stranger = saved.Stranger
	l.joiner.Outdated = !saved.Kept.IsZero() && time.Since(saved.Kept) > snowman.RollLasts
	l.joiner.Await(saved.Hosts)
	for _, host := range saved.Hosts {
		l.state.Roll().Enter(host)
	}
}

// rollIsDue is for when the node is level with the chain, even one that stands still, or has finalised a block.
func (l *ledger) rollIsDue() bool {
	return !l.joiner.Awaits() && (time.Since(l.rollKept) >= rollEvery || l.state.Roll().Len() > l.hostsKept+l.hostsKept/8)
}

func (l *ledger) keepRoll() error {
	hosts := l.state.Roll().Hosts()
	l.rollKept, l.hostsKept = time.Now(), len(hosts)
	data, err := json.Marshal(savedRoll{hosts, l.joiner.Stranger, l.rollKept})
	if err != nil {
		return err
	}
	return l.store.KeepRoll(data)
}
