package main

import (
	"encoding/json"
	"time"

	"github.com/tessellate/peersample/examples/backing"
)

// The roll is saved once in rollEvery.
const rollEvery = 30 * time.Second

// savedRoll keeps a validator that restarts in a split from taking its side for the whole.
type savedRoll struct {
	Hosts []backing.Host
	// Stranger is as in snowman.Joiner.
	Stranger bool
}

func (l *ledger) restoreRoll() {
	var saved savedRoll
	if json.Unmarshal(l.store.Roll, &saved) != nil {
		return
	}
	l.joiner.Stranger = saved.Stranger
	l.joiner.Await(saved.Hosts)
	for _, host := range saved.Hosts {
		l.state.Roll().Enter(host)
	}
}

func (l *ledger) keepRoll() error {
	l.rollKept = time.Now()
	data, err := json.Marshal(savedRoll{l.state.Roll().Hosts(), l.joiner.Stranger})
	if err != nil {
		return err
	}
	return l.store.KeepRoll(data)
}
