//go:build linux

package world

import (
	"encoding/binary"
	"fmt"
	"log"
	"math"
	"os"
	"syscall"
	"time"
)

// What a daemon costs depends on its age: on the hosts that it remembers, and the keys that it has agreed with them.
// So it first lives for hours in virtual time, with real packets over its real socket. It is built with another
// clock for that (../ageing), which tells the world of each sleep, and goes on as soon as the world has played that span.

// newClockLine returns its two ends, which are nil if there is no age to reach.
func newClockLine(age time.Duration) (ours, theirs *os.File, err error) {
	if age == 0 {
		return nil, nil, nil
	}
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_SEQPACKET|syscall.SOCK_CLOEXEC|syscall.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, nil, err
	}
	return os.NewFile(uintptr(ends[0]), "clock"), os.NewFile(uintptr(ends[1]), "clock"), nil
}

// age returns once the daemon has its Age, or has ended.
func (w *world) age(line *os.File) {
	if line == nil {
		return
	}
	defer line.Close()
	w.ageing = true
	// The daemon is asleep when the line closes, so its clock makes no leap after that.
	for sleep := make([]byte, 8); ; {
		if _, err := line.Read(sleep); err != nil || w.now >= w.Age {
			break
		}
		w.read()
		w.pass(time.Duration(binary.LittleEndian.Uint64(sleep)))
		_, _ = line.Write(sleep[:1]) // the next read fails too
	}
	w.ageing = false
}

// Hits counts the daemon's challenges that a node has answered, by how that proved its key.
type Hits struct {
	// Kept needed no public-key work, and Agreed made a key or started a chain. The others were only signed.
	Kept, Agreed, All float64
}

// Add sums them.
func (h *Hits) Add(more Hits) {
	*h = Hits{h.Kept + more.Kept, h.Agreed + more.Agreed, h.All + more.All}
}

func (h Hits) String() string {
	return fmt.Sprintf("%.1f%% by a kept key, %.1f%% by a new one", 100*h.Kept/max(h.All, 1), 100*h.Agreed/max(h.All, 1))
}

func (h *Hits) add(f form, weight float64) {
	if h.All += weight; f.isShort() {
		h.Kept += weight
	} else if f != signed {
		h.Agreed += weight
	}
}

func (w *world) noteProof(f form) {
	w.hitsMu.Lock()
	defer w.hitsMu.Unlock()
	if w.Counting.Load() {
		w.counted.add(f, 1)
	}
	if w.latest.add(f, 1); w.Trace > 0 && w.now >= w.traced+w.Trace {
		log.Printf("until %v: %v", w.now.Truncate(w.Trace), w.latest)
		w.latest, w.traced = Hits{}, w.traced+w.Trace
	}
	if w.Life > 0 {
		w.lifelong.add(f, math.Exp(-float64(w.now)/float64(w.Life)))
	}
}

// Hits returns those that were counted, and those of the daemon's whole life, each weighted by the chance that a node gets so old.
// The latter are the network's mean if the daemon is several Lives old. A typical age is one at which the two agree.
func (w *world) Hits() (counted, lifelong Hits) {
	w.hitsMu.Lock()
	defer w.hitsMu.Unlock()
	return w.counted, w.lifelong
}
