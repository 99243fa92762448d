package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxConfigBytes stops a wrong path, such as a device, from filling the memory.
const maxConfigBytes = 1 << 20

// readFiles fills in, from the config files, the settings that no flag gave.
func (s *settings) readFiles(flags *pflag.FlagSet) error {
	given := *s
	given.Seeds = slices.Clone(s.Seeds)
	for _, path := range s.files {
		text, err := readText(path)
		if err == nil {
			err = s.decode(text)
		}
		if err != nil {
			return fmt.Errorf("config %s: %w", path, err)
		}
	}
	for field, value := range reflect.ValueOf(s).Elem().Fields() {
		if flags.Changed(flagOf(field.Tag.Get("toml"))) {
			value.Set(reflect.ValueOf(given).FieldByIndex(field.Index))
		}
	}
	return nil
}

func flagOf(key string) string {
	if key == "seeds" {
		return "seed"
	}
	return key
}

func readText(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxConfigBytes+1))
	if len(text) > maxConfigBytes {
		return nil, fmt.Errorf("the file is larger than %d bytes", maxConfigBytes)
	}
	return text, err
}

func (s *settings) decode(text []byte) error {
	if err := checkSyntax(text); err != nil {
		return err
	}
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(s)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := &unknown.Errors[0]
		return atLine(first, fmt.Sprintf("unknown key %q; the keys are %s", strings.Join(first.Key(), "."), strings.Join(keys(), ", ")))
	}
	// The syntax is good, so a value is of the wrong type.
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		for field := range reflect.TypeFor[settings]().Fields() {
			if key := field.Tag.Get("toml"); len(bad.Key()) > 0 && strings.EqualFold(key, bad.Key()[0]) {
				return atLine(bad, key+" must be "+kinds[field.Type.Kind()])
			}
		}
		return atLine(bad, bad.Error())
	}
	return err
}

var kinds = map[reflect.Kind]string{
	reflect.String:  "text in quotes",
	reflect.Int:     "a whole number, without quotes",
	reflect.Float64: "a number, without quotes",
	reflect.Bool:    "true or false, without quotes",
	reflect.Slice:   `a list, such as ["a:7946", "b:7946"]`,
}

// checkSyntax also refuses a key that comes twice in different letter case,
// since case is ignored and one of the two would be lost.
func checkSyntax(text []byte) error {
	var values map[string]any
	err := toml.Unmarshal(text, &values)
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		return atLine(bad, strings.TrimPrefix(bad.Error(), "toml: ")+"\n"+bad.String())
	}
	seen := map[string]bool{}
	for key := range values {
		if key = strings.ToLower(key); seen[key] {
			return fmt.Errorf("the key %q is given twice", key)
		}
		seen[key] = true
	}
	return err
}

func atLine(at *toml.DecodeError, problem string) error {
	line, _ := at.Position()
	return fmt.Errorf("line %d: %s", line, problem)
}

func keys() []string {
	var names []string
	for field := range reflect.TypeFor[settings]().Fields() {
		if name := field.Tag.Get("toml"); name != "" {
			names = append(names, name)
		}
	}
	return names
}
