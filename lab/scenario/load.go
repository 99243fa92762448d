package scenario

import (
	"bytes"
	"embed"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

//go:embed builtin/*.toml
var builtins embed.FS

// maxFileSize is enough for a layout of MaxNodes IPv6 addresses.
const maxFileSize = 64 << 20

// Builtins returns the names of the built-in scenarios, sorted.
func Builtins() []string {
	files, _ := builtins.ReadDir("builtin") // embedded, so it cannot fail
	names := make([]string, len(files))
	for i, f := range files {
		names[i] = strings.TrimSuffix(f.Name(), ".toml")
	}
	return names
}

// Source returns the TOML text of a built-in scenario.
func Source(name string) (text []byte, ok bool) {
	text, err := builtins.ReadFile("builtin/" + strings.ToLower(name) + ".toml")
	return text, err == nil
}

// Load returns the built-in scenario of that name, or else the one in that
// file, with the overrides applied.
func Load(name string, o Overrides) (*Scenario, error) {
	s, err := load(name, o)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", name, err)
	}
	return s, nil
}

func load(name string, o Overrides) (*Scenario, error) {
	text, builtin := Source(name)
	if !builtin {
		var err error
		if text, err = readFile(name); errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("no such file, and not built in (%s)", strings.Join(Builtins(), ", "))
		} else if err != nil {
			return nil, err
		}
	}
	s, err := Parse(text)
	if err != nil {
		return nil, err
	}
	s.Name, s.Builtin = name, builtin
	for _, file := range []*string{&s.LayoutFile, &s.ASMap} {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(filepath.Dir(name), *file)
		}
	}
	if err := s.apply(o); err != nil {
		return nil, err
	}
	return s, s.Validate()
}

// Parse reads and validates the text of a scenario file. It does not open the
// layout file that the text may name; Load does.
func Parse(text []byte) (*Scenario, error) {
	s := Default()
	text = bytes.TrimPrefix(text, []byte(byteOrderMark))
	if len(bytes.TrimSpace(text)) == 0 {
		return nil, errors.New("the file is empty")
	}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(s); err != nil {
		return nil, locate(err, string(text))
	}
	s.foldCase()
	if err := s.Validate(); err != nil {
		return nil, err
	}
	return s, nil
}

// foldCase lets the words of the format be written in any letter case, as its keys can.
func (s *Scenario) foldCase() {
	lower(&s.Attack.Placement)
	lower(&s.Attack.Dose)
	for i := range s.Attack.Tactics {
		lower(&s.Attack.Tactics[i])
	}
	for i := range s.Faults {
		lower(&s.Faults[i].Kind)
		lower(&s.Faults[i].Pick)
		lower(&s.Faults[i].Disk)
	}
}

func lower[T ~string](word *T) { *word = T(strings.ToLower(string(*word))) }

// formerKeys says why a key that older files may hold is refused.
var formerKeys = map[string]string{
	"node.late_min_prefixes": "every node now has the floor, which node.floor can make stale",
	"node.min_reach":         "a node always needs four fifths of its usual prefixes",
}

// locate adds the line and key that the decoder knows but does not print.
func locate(err error, text string) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := unknown.Errors[0]
		line, _ := first.Position()
		key := strings.Join(first.Key(), ".")
		if why, gone := formerKeys[strings.ToLower(key)]; gone {
			return fmt.Errorf("line %d: delete the key %q: %s", line, key, why)
		}
		return fmt.Errorf("line %d: unknown key %q", line, key)
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		return fmt.Errorf("line %d, %.60q: %w", line, strings.TrimSpace(strings.Split(text, "\n")[line-1]), err)
	}
	return err
}

func readFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	text, err := io.ReadAll(io.LimitReader(f, maxFileSize+1))
	if len(text) > maxFileSize {
		return nil, fmt.Errorf("%s is larger than %d MiB", path, maxFileSize>>20)
	}
	return text, err
}
