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
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(s)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := &unknown.Errors[0]
		line, _ := first.Position()
		return fmt.Errorf("line %d: unknown key %q; the keys are %s", line, strings.Join(first.Key(), "."), strings.Join(keys(), ", "))
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		return fmt.Errorf("line %d: %s\n%s", line, strings.TrimPrefix(bad.Error(), "toml: "), bad.String())
	}
	return err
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
