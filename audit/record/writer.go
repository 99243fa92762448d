package record

import (
	"bufio"
	"compress/gzip"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// The settings of the black-box run that its judge must know.
const (
	ServicePort    = 9651
	Slots          = 16 // of neighbours
	StreamInterval = 250 * time.Millisecond
	PollInterval   = 250 * time.Millisecond
)

// Service gives the service address and key of the black-box daemon at an IP:PORT.
func Service(daemon string) (address, key string) {
	host, _ := netip.ParseAddrPort(daemon) // a bad address matches no reply
	return netip.AddrPortFrom(host.Addr(), ServicePort).String(), hex.EncodeToString(host.Addr().AsSlice())
}

// Writer writes a trace. It is safe for concurrent use.
type Writer struct {
	start time.Time
	file  *os.File

	mu     sync.Mutex
	buffer *bufio.Writer
	out    io.Writer // the buffer, or a compressor in front of it
	err    error
}

// Create starts a trace whose times count from start. It is compressed if its name ends in .gz.
func Create(path string, start time.Time) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w := &Writer{start: start, file: file, buffer: bufio.NewWriterSize(file, 1<<16)}
	if w.out = w.buffer; filepath.Ext(path) == ".gz" {
		w.out, err = gzip.NewWriterLevel(w.buffer, gzip.BestSpeed)
	}
	return w, err
}

// Now gives the trace's time.
func (w *Writer) Now() float64 { return time.Since(w.start).Seconds() }

// Write stamps an event under the lock, which keeps the file in time order.
func (w *Writer) Write(e Event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	e.T = now.Sub(w.start).Seconds()
	if e.Call != nil {
		e.Call.Wall = float64(now.UnixMicro()) / 1e6
	}
	if w.err == nil {
		w.err = json.NewEncoder(w.out).Encode(e)
	}
}

// Close reports the first error of any write.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if compressor, ok := w.out.(io.Closer); ok {
		w.err = errors.Join(w.err, compressor.Close())
	}
	return errors.Join(w.err, w.buffer.Flush(), w.file.Close())
}
