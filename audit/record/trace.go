package record

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

const (
	batchLines = 32768
	parsers    = 4
	maxLine    = 1 << 20
)

// Load reads the events of every trace*.jsonl and trace*.jsonl.gz in dir, file by file.
func Load(dir string) ([]Event, error) {
	paths, err := filepath.Glob(filepath.Join(dir, "trace*.jsonl*"))
	if err != nil {
		return nil, err
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("no trace*.jsonl in %s", dir)
	}
	var events []Event
	for _, path := range paths {
		if events, err = appendFile(events, path); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return events, nil
}

func appendFile(events []Event, path string) ([]Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var text io.Reader = file
	if filepath.Ext(path) == ".gz" {
		if text, err = gzip.NewReader(file); err != nil {
			return nil, err
		}
	}
	return appendTrace(events, text)
}

func appendTrace(events []Event, r io.Reader) ([]Event, error) {
	scanner := bufio.NewScanner(r)
	scanner.Buffer(nil, maxLine)
	for first := 1; ; first += batchLines {
		var lines [][]byte
		for len(lines) < batchLines && scanner.Scan() {
			lines = append(lines, bytes.Clone(scanner.Bytes()))
		}
		if len(lines) == 0 {
			return events, scanner.Err()
		}
		batch, err := parseLines(lines, first)
		if err != nil {
			return nil, err
		}
		for _, e := range batch {
			if e.Kind != "" {
				events = append(events, e)
			}
		}
	}
}

// parseLines works in parallel, since a trace has gigabytes. A blank line gives a zero Event.
func parseLines(lines [][]byte, first int) ([]Event, error) {
	events := make([]Event, len(lines))
	errs := make([]error, parsers)
	var wg sync.WaitGroup
	for w := range parsers {
		wg.Go(func() {
			texts := texts{}
			for i := w; i < len(lines); i += parsers {
				if len(bytes.TrimSpace(lines[i])) == 0 {
					continue
				}
				e, err := parseEvent(lines[i])
				if err != nil {
					errs[w] = fmt.Errorf("line %d: %w", first+i, err)
					return
				}
				texts.share(&e)
				events[i] = e
			}
		})
	}
	wg.Wait()
	return events, errors.Join(errs...)
}

// texts has one copy of each address, key and reply, since a record repeats them millions of times.
type texts map[string]string

func (t texts) one(places ...*string) {
	for _, s := range places {
		if first, ok := t[*s]; ok {
			*s = first
		} else {
			t[*s] = *s
		}
	}
}

// share makes an event small.
func (t texts) share(e *Event) {
	e.Peers, e.IDs = slices.Clone(e.Peers), slices.Clone(e.IDs)
	for i := range min(len(e.Peers), len(e.IDs)) {
		t.one(&e.Peers[i], &e.IDs[i])
	}
	if e.Call == nil {
		return
	}
	peer := func(p *Peer) { t.one(&p.ID, &p.Address, &p.Prefix, &p.ServiceAddress, &p.ServiceKey) }
	a := &e.Call.Answer
	a.Peers, a.Votes = slices.Clone(a.Peers), slices.Clone(a.Votes)
	for i := range a.Peers {
		peer(&a.Peers[i])
	}
	for i := range a.Votes {
		peer(&a.Votes[i].Peer)
	}
}
