// Package trace writes a run's events as JSON lines, so that anyone can check
// the run without trusting package check. lab/docs/judging.md lists the events.
package trace

import (
	"bufio"
	"encoding/hex"
	"encoding/json"
	"errors"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/tessellate/peersample/internal/node/protocol/core"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// Writer writes one trace file. It is safe for concurrent use. The first
// error stops the writing, and Close returns it.
type Writer struct {
	// mu is held from begin to end.
	mu   sync.Mutex
	file *os.File
	out  *bufio.Writer
	line []byte
}

// Create starts a trace file.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &Writer{file: file, out: bufio.NewWriterSize(file, 1<<16)}, nil
}

// Close writes what is buffered, and closes the file.
func (w *Writer) Close() error { return errors.Join(w.out.Flush(), w.file.Close()) }

// Network writes "split" or "heal".
func (w *Writer) Network(t time.Duration, event string) { w.end(w.begin(t, event)) }

// Life writes "up", "down", "pause" or "resume".
func (w *Writer) Life(t time.Duration, event string, node prefix.Host) {
	w.end(w.beginNode(t, event, node))
}

// Handshake writes that peer's answer reached node at t, for a challenge that left at sent.
func (w *Writer) Handshake(t time.Duration, node, peer prefix.Host, sent time.Duration) {
	b := appendHost(append(w.beginNode(t, "handshake", node), `,"peer":`...), peer)
	w.end(appendTime(append(b, `,"sent":`...), sent))
}

// Round writes the peers that node's client received.
func (w *Writer) Round(t time.Duration, node prefix.Host, peers []*core.Peer) {
	b := append(w.beginNode(t, "round", node), `,"peers":[`...)
	for i, p := range peers {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendHost(b, p.Host)
	}
	b = append(b, `],"ids":[`...)
	for i, p := range peers {
		if i > 0 {
			b = append(b, ',')
		}
		b = append(hex.AppendEncode(append(b, '"'), p.Key[:]), '"')
	}
	w.end(append(b, ']'))
}

// Refusal writes that node refused its client.
func (w *Writer) Refusal(t time.Duration, node prefix.Host, reason string) {
	quoted, _ := json.Marshal(reason) // any string can be marshalled
	w.end(append(append(w.beginNode(t, "refusal", node), `,"reason":`...), quoted...))
}

func (w *Writer) begin(t time.Duration, event string) []byte {
	w.mu.Lock()
	b := appendTime(append(w.line[:0], `{"t":`...), t)
	return append(append(append(b, `,"event":"`...), event...), '"')
}

func (w *Writer) beginNode(t time.Duration, event string, node prefix.Host) []byte {
	return appendHost(append(w.begin(t, event), `,"node":`...), node)
}

func (w *Writer) end(b []byte) {
	defer w.mu.Unlock()
	w.line = append(b, "}\n"...)
	_, _ = w.out.Write(w.line) // bufio keeps the error for Flush
}

// appendTime writes seconds, to the millisecond.
func appendTime(b []byte, t time.Duration) []byte {
	ms := t.Milliseconds()
	if ms < 0 {
		b, ms = append(b, '-'), -ms
	}
	return append(strconv.AppendInt(b, ms/1000, 10), '.', byte('0'+ms/100%10), byte('0'+ms/10%10), byte('0'+ms%10))
}

func appendHost(b []byte, h prefix.Host) []byte {
	return append(h.AddrPort().AppendTo(append(b, '"')), '"')
}
