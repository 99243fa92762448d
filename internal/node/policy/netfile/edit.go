package netfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// Next returns the file's next version, not signed: its own text, with a higher serial and some keys set.
func (f *File) Next(values map[string]any) ([]byte, error) { return f.next(values, topicsOf(values)) }

// Step is Next for the timer. Its floor and date give way to any floor that a person has published meanwhile.
func (f *File) Step(values map[string]any) ([]byte, error) { return f.next(values, []topic{stepTopic}) }

func (f *File) next(values map[string]any, set []topic) ([]byte, error) {
	if f.Serial == MaxSerial {
		return nil, errors.New("the file in force has the last serial; `peersample network rotate` starts them afresh")
	}
	all := map[string]any{"serial": f.Serial + 1, "proposal": nil}
	maps.Copy(all, values)
	return f.amend(f, all, set)
}

// Change is Next for a change of keys that Rotate has returned. Of the other settings it sets only those in values.
func (f *File) Change(change, values map[string]any) ([]byte, error) {
	all := maps.Clone(change)
	maps.Copy(all, values)
	return f.amend(f, all, topicsOf(values))
}

// ChangeFrom is Change with every setting from another file.
func (f *File) ChangeFrom(other *File, change, values map[string]any) ([]byte, error) {
	all := maps.Clone(change)
	maps.Copy(all, values)
	return f.amend(other, all, topicsOf(other.values()))
}

// amend returns the version after f that has the settings of base with some values, and is the origin of the topics in set.
func (f *File) amend(base *File, values map[string]any, set []topic) ([]byte, error) {
	body, err := base.edit(values)
	if err != nil {
		return nil, err
	}
	next, _ := Parse(body) // as Edit has done
	if !next.mapsLike(f) {
		set = append(set, floorTopic, stepTopic)
	}
	// On its date the serial stands for shrunk-at, and that must be news, or a lower cap would leave peers stating their old sizes.
	if next.ShrunkAt == next.Serial && next.Announces() && next.Turned().ASCap < next.ASCap && next.Turned().ASCap != 0 {
		if body, err = setKeys(body, map[string]any{"serial": next.Serial + 1}); err != nil {
			return nil, err
		}
	}
	origin := *f
	origin.basis = base.basisAfter(values, next)
	return origin.keeping(body, set), nil
}

// highestLeap is the highest serial that leaves enough for later files.
const highestLeap = MaxSerial - 1<<24

// spent reports whether a thief has left so few serials that the next change of keys starts them afresh.
func (f *File) spent() bool {
	const ample = 1 << 20
	return f.Serial > highestLeap-ample
}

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
	// A trusted file may be older than the last loss, whose sizes would then halt the network again.
	if f.ShrunkAt != 0 {
		values["shrunk-at"] = f.ShrunkAt
	}
	if f.UnitSince != "" {
		values["unit-since"] = f.UnitSince
	}
	if f.spent() {
		values["serial"], values["shrunk-at"] = 2, nil // serial 1 marks a new network
	}
	return values
}

// edit is Edit for the file as it stands, which may be turned.
func (f *File) edit(values map[string]any) ([]byte, error) {
	all := f.changesFrom(&cmp.Or(f.unturned, f).Settings)
	maps.Copy(all, f.lackingCap())
	maps.Copy(all, f.implied(values))
	return Edit([]byte(f.Text), all)
}

// Edit sets keys of a file, and takes its signatures off. A nil value removes its key, and a map gets a cap if it has none.
// Comments and order stay, except for a comment inside a list that is replaced.
func Edit(text []byte, values map[string]any) ([]byte, error) {
	body, _, err := Split(text)
	if err == nil {
		body, err = setKeys(bare(body), values)
	}
	if err != nil {
		return nil, err
	}
	f, _ := Parse(body) // as setKeys has done
	return setKeys(body, f.lackingCap())
}

// setKeys reads its result as a node would, and refuses one that does not say what was asked.
func setKeys(body []byte, values map[string]any) ([]byte, error) {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		line, err := toml.Marshal(map[string]any{key: values[key]})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", key, err)
		}
		at := entry{start: len(body), end: len(body)}
		for _, e := range entriesIn(body) {
			if e.key == key {
				at = e
			}
		}
		body = at.replace(body, line)
	}
	f, err := Parse(body)
	if err != nil {
		return nil, err
	}
	return body, f.checkSays(values)
}

// entry is where a key and its value stand in a text.
type entry struct {
	key        string
	start, end int
}

// entriesIn stops at a fault of syntax, which it leaves to Parse.
func entriesIn(body []byte) (entries []entry) {
	var parser unstable.Parser
	for parser.Reset(body); parser.NextExpression(); {
		if e := parser.Expression(); e.Kind == unstable.KeyValue {
			name := e.Key()
			name.Next()
			entries = append(entries, entry{strings.ToLower(string(name.Node().Data)), int(e.Raw.Offset), int(e.Raw.Offset + e.Raw.Length)})
		}
	}
	return entries
}

// replace puts a line in the entry's place. An empty one removes it.
func (e entry) replace(body, line []byte) []byte {
	switch {
	case e.start == e.end:
	case len(line) > 0:
		line = bytes.TrimSuffix(line, []byte("\n"))
	case body[e.end] == '\n':
		e.end++
	}
	return slices.Concat(body[:e.start], line, body[e.end:])
}

// dropRepeats keeps the last entry of each key, by which nodes go that have stored such a file.
func dropRepeats(body []byte) []byte {
	seen := map[string]bool{}
	for _, e := range slices.Backward(entriesIn(body)) {
		if seen[e.key] {
			body = e.replace(body, nil)
		}
		seen[e.key] = true
	}
	return body
}
