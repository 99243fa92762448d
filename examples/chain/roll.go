package main

import (
	"encoding/json"
	"time"

	"github.com/tessellate/peersample/examples/backing"
)

// The roll is saved once in rollEvery. After rollLasts too many of its hosts may have gone for good.
const rollEvery, rollLasts = 30 * time.Second, time.Hour

// savedRoll keeps a validator that restarts in a split from taking its side for the whole.
type savedRoll struct {
	At    time.Time
	Hosts []backing.Host
}

func (l *ledger) restoreRoll() {
	var saved savedRoll
	if json.Unmarshal(l.store.Roll, &saved) != nil || time.Since(saved.At) > rollLasts {
		return
	}
	for _, host := range saved.Hosts {
		l.state.Roll().Enter(host)
	}
}

// keepRoll is for when the roll has backed a block, and so is not out of date.
func (l *ledger) keepRoll() error {
	if time.Since(l.rollKept) < rollEvery {
		return nil
	}
	l.rollKept = time.Now()
	data, err := json.Marshal(savedRoll{l.rollKept, l.state.Roll().Hosts()})
	if err != nil {
		return err
	}
	return l.store.KeepRoll(data)
}
