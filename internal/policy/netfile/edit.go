package netfile

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// Next returns the file's next version, not signed: its own text, with a higher serial and some keys set.
func (f *File) Next(values map[string]any) ([]byte, error) {
	if f.Serial == MaxSerial {
		return nil, errors.New("the file in force has the last serial; `peersample network rotate` starts them afresh")
	}
	all := map[string]any{"serial": f.Serial + 1, "proposal": nil}
	maps.Copy(all, values)
	return Edit([]byte(f.Text), all)
}

// highestLeap is the highest serial to which nodes of 0.6.0 leap.
const highestLeap = MaxSerial - 1<<24

// CheckLeap finds fault with a serial that is so high that it is surely a slip.
func (f *File) CheckLeap() error {
	if f.Serial > highestLeap {
		return fmt.Errorf("serial %d would leave too few for later files; keep it under %d, or start the serials afresh with `peersample network rotate`", f.Serial, int64(highestLeap))
	}
	return nil
}

// Keys says who may sign.
type Keys struct {
	Publishers, Timers []string
	MinSignatures      int
}

// Rotate returns the values that make a text the change from f's keys to others. Proposal is the public half of the key that is to sign last.
func (f *File) Rotate(to Keys, proposal string) map[string]any {
	values := map[string]any{
		"rotation": f.Rotation + 1, "proposal": proposal, "serial": f.Serial + 1, "publishers-at": nil,
		"publishers": to.Publishers, "min-signatures": to.MinSignatures, "timers": to.Timers,
	}
	if f.ShrunkAt != 0 {
		values["shrunk-at"] = f.ShrunkAt
	}
	// Nodes of earlier releases go by serials alone, so those go on rising unless a thief has left too few.
	if f.Serial >= highestLeap {
		values["serial"], values["shrunk-at"] = 2, nil // serial 1 marks a new network
	} else if f.PublishersAt != 0 {
		values["publishers-at"] = f.Serial + 1 // those nodes demand it once a file has had it
	}
	return values
}

// Edit sets keys of a file, and takes its signatures off. A nil value removes its key.
// Comments and order stay, except for a comment inside a list that is replaced.
func Edit(text []byte, values map[string]any) ([]byte, error) {
	body, _, err := Split(text)
	if err != nil {
		return nil, err
	}
	body = sealLine.ReplaceAll(bytes.TrimPrefix(tidy(body), []byte(Heading)), nil)
	if f, err := Parse(body); err == nil { // the values may yet mend a fault
		if _, next, err := setKeys(body, values); err == nil {
			values = f.forMoved(next, values)
		}
	}
	body, _, err = setKeys(body, values)
	return body, err
}

func setKeys(body []byte, values map[string]any) (_ []byte, f *File, err error) {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if body, err = setKey(body, key, values[key]); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", key, err)
		}
	}
	f, err = Parse(body)
	return body, f, err
}

func setKey(body []byte, key string, value any) ([]byte, error) {
	line, marshalErr := toml.Marshal(map[string]any{key: value})
	start, end, findErr := findKey(body, key)
	switch {
	case start == end:
	case value != nil:
		line = bytes.TrimSuffix(line, []byte("\n"))
	case body[end] == '\n':
		end++
	}
	return slices.Concat(body[:start], line, body[end:]), errors.Join(marshalErr, findErr)
}

// findKey returns where a key and its value stand, or else the end of the text.
func findKey(body []byte, key string) (start, end int, err error) {
	var parser unstable.Parser
	for parser.Reset(body); parser.NextExpression(); {
		e := parser.Expression()
		if name := e.Key(); e.Kind == unstable.KeyValue && name.Next() && strings.EqualFold(string(name.Node().Data), key) {
			return int(e.Raw.Offset), int(e.Raw.Offset + e.Raw.Length), nil
		}
	}
	return len(body), len(body), parser.Error()
}
