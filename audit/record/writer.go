package record

import (
	"bufio"
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/netip"
	"os"
	"sync"
	"time"
)

// The settings of the black-box run that its judge must know.
const (
	ServicePort    = 9651
	StreamInterval = 500 * time.Millisecond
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

	mu  sync.Mutex
	out *bufio.Writer
	err error
}

// Create starts a trace whose times count from start.
func Create(path string, start time.Time) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &Writer{start: start, file: file, out: bufio.NewWriterSize(file, 1<<16)}, nil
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
	return errors.Join(w.err, w.out.Flush(), w.file.Close())
}
