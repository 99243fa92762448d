package main

import (
	"fmt"
	"io"
	"os"
	"time"
)

// logEvery is how often progress is written where lines pile up.
const logEvery = 10 * time.Second

// progressLine rewrites one line on a terminal, and adds one now and then to a log.
type progressLine struct {
	w        io.Writer
	terminal bool
	shown    time.Time
}

func newProgressLine(w io.Writer) *progressLine {
	line := &progressLine{w: w}
	if file, ok := w.(*os.File); ok {
		info, err := file.Stat()
		line.terminal = err == nil && info.Mode()&os.ModeCharDevice != 0
	}
	return line
}

func (l *progressLine) show(text string) {
	switch {
	case l.terminal:
		fmt.Fprintf(l.w, "\r\x1b[K%s", text)
	case time.Since(l.shown).Round(time.Second) >= logEvery:
		fmt.Fprintln(l.w, text)
	default:
		return
	}
	l.shown = time.Now()
}

func (l *progressLine) end() {
	if l.terminal && !l.shown.IsZero() {
		fmt.Fprint(l.w, "\r\x1b[K")
	}
}
