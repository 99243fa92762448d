package advice

import (
	"log/slog"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/presence"
)

const (
	// slowJoin is how long a node may refuse before that is worth a warning.
	slowJoin = 30 * time.Second
	// repeatAfter keeps a warning that comes and goes from filling the log.
	repeatAfter = time.Hour
	// A count also falls as a cut begins, and when a few seconds of answers are lost. A floor is too high only if that lasts for nearTime.
	nearTime = time.Minute
)

// Log writes a line when a node's state changes. It is for one goroutine other than
// the driver's loop, so that a slow log never delays a packet or a sample.
type Log struct {
	log  *slog.Logger
	id   string
	last *Facts
	// seen is when each warning last held.
	seen map[string]core.Instant
	// roomy is when the node last did not serve just over its floor.
	roomy core.Instant
}

// NewLog returns the log of a node that has just started.
func NewLog(log *slog.Logger, id string) *Log {
	return &Log{log: log, id: id, last: &Facts{Status: core.Status{Offered: true, Refusal: &core.Refusal{}}}, seen: map[string]core.Instant{}}
}

// Note writes what has changed since the last call.
func (l *Log) Note(s *Facts) {
	l.logService(l.last, s)
	l.logVisibility(l.last, s)
	l.logWarnings(s)
	l.last = s
}

func (l *Log) logService(last, s *Facts) {
	switch {
	case s.Refusal == nil && last.Refusal != nil:
		l.log.Info("serving samples", "live_prefixes", s.Live)
	case s.Refusal == nil:
	case last.Refusal == nil:
		l.log.Warn("refusing samples", "reason", s.Refusal.Error(), "advice", s.Advice())
	case last.Now-last.Since < slowJoin && s.Now-s.Since >= slowJoin:
		l.log.Warn("still refusing samples", "reason", s.Refusal.Error(), "advice", s.Advice())
	}
}

func (l *Log) logVisibility(last, s *Facts) {
	if s.Address != last.Address && !s.Address.IsZero() {
		l.log.Info("own address known", "address", s.Address.AddrPort())
	}
	switch s.Probation {
	case last.Probation, presence.Pending:
	case presence.Confirmed:
		l.log.Info("a call that tests this node's address has got through")
	case presence.Unconfirmed:
		l.log.Warn("peers have not lately confirmed this node's address; open or forward its UDP port", "port", s.Port, "port_rewritten", s.PortRewritten)
	}
	if s.Offered != last.Offered {
		l.log.Info("changed whether others may return this node", "offered", s.Offered)
	}
}

func (l *Log) logWarnings(s *Facts) {
	warn := func(holds bool, message string, args ...any) {
		if !holds {
			return
		}
		if at, ok := l.seen[message]; !ok || s.Now-at >= repeatAfter {
			l.log.Warn(message, args...)
		}
		l.seen[message] = s.Now
	}
	warn(s.lacksPrivate(), "ignoring private addresses; a private network needs the setting private (--private)")
	warn(s.behindProxy(), "dropping callers with private addresses; a proxy seems to hide their own")
	warn(s.recent().duplicateKey > 0, "another node has this node's key; was the state directory copied?", "id", l.id)
	verdict := s.JudgeFloor()
	warn(verdict.TooLow, "min-prefixes is under 70% of the live prefixes", "floor", s.Floor, "live_prefixes", s.Live)
	if !verdict.TooHigh || s.Refusal != nil {
		l.roomy = s.Now
	}
	warn(s.Now-l.roomy >= nearTime, "min-prefixes is over 90% of the live prefixes", "floor", s.Floor, "live_prefixes", s.Live)
	warn(s.Pressed, "too few prefixes answer, so the node draws more to stay fair", "required", s.Required)
	warn(s.FileApart, fileApartWarning)
	warn(s.Signals.Flood, "the node is being flooded")
	warn(s.Signals.SuddenGrowth, "the network has grown suddenly; see peersample census")
	warn(s.Signals.LargeHolder, "one holder gets over 5% of the samples; see peersample census")
}
