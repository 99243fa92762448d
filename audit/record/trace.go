package record

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"unique"
)

const (
	batchLines = 32768
	parsers    = 4
	maxLine    = 1 << 20
)

// Load reads the events of every trace*.jsonl in dir, file by file.
func Load(dir string) ([]Event, error) {
	paths, err := filepath.Glob(filepath.Join(dir, "trace*.jsonl"))
	if err != nil {
		return nil, err
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("no trace*.jsonl in %s", dir)
	}
	var events []Event
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		events, err = appendTrace(events, file)
		file.Close()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return events, nil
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
			for i := w; i < len(lines); i += parsers {
				if len(bytes.TrimSpace(lines[i])) == 0 {
					continue
				}
				e, err := parseEvent(lines[i])
				if err != nil {
					errs[w] = fmt.Errorf("line %d: %w", first+i, err)
					return
				}
				for j := range e.Peers {
					e.Peers[j] = unique.Make(e.Peers[j]).Value()
				}
				for j := range e.IDs {
					e.IDs[j] = unique.Make(e.IDs[j]).Value()
				}
				events[i] = e
			}
		})
	}
	wg.Wait()
	return events, errors.Join(errs...)
}
