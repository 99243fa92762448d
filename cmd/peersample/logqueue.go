package main

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// logBacklog is hours of an ordinary log, which has a line for each change of state.
	logBacklog = 256
	// logPatience is how long a stalled reader may delay the exit.
	logPatience = time.Second
)

// logQueue never blocks its writers, so a reader that stalls (a full pipe, a
// paused terminal) costs lines of the log and does not stop the node.
type logQueue struct {
	lines   chan []byte
	lost    atomic.Uint64
	flushed chan struct{}
}

func newLogQueue(out io.Writer) *logQueue {
	q := &logQueue{lines: make(chan []byte, logBacklog), flushed: make(chan struct{})}
	go q.drain(out)
	return q
}

func (q *logQueue) Write(line []byte) (int, error) {
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.lost.Add(1)
	}
	return len(line), nil
}

func (q *logQueue) drain(out io.Writer) {
	direct := slog.New(slog.NewTextHandler(out, nil))
	for line := range q.lines {
		if len(q.lines) == 0 && q.lost.Load() > 0 {
			direct.Warn("the reader of the log was too slow", "lost", q.lost.Swap(0))
		}
		if line == nil {
			close(q.flushed)
			return
		}
		_, _ = out.Write(line) // there is nowhere to report it
	}
}

// flush writes what is queued, and ends the log.
func (q *logQueue) flush() {
	go func() { q.lines <- nil }()
	select {
	case <-q.flushed:
	case <-time.After(logPatience):
	}
}
