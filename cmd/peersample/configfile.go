package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tessellate/peersample/internal/node/host/store"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
)

// maxConfigBytes stops a wrong path, such as a device, from filling the memory.
const maxConfigBytes = 1 << 20

func readText(path string) ([]byte, error) {
	file, err := store.OpenFile(path)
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

func (s *settings) decode(text []byte, allowed []setting) error {
	given, err := netfile.KeysIn(text)
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		return atLine(bad, syntaxProblem(text, bad))
	}
	if err != nil {
		return err
	}
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(s)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := &unknown.Errors[0]
		return atLine(first, fmt.Sprintf("unknown key %q; the keys are %s", strings.Join(first.Key(), "."), listKeys(allowed)))
	}
	// The syntax is good, so a value is of the wrong type.
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		for _, k := range allSettings {
			if len(bad.Key()) > 0 && strings.EqualFold(k.key, bad.Key()[0]) {
				return atLine(bad, k.key+" must be "+kinds[k.kind])
			}
		}
		return atLine(bad, bad.Error())
	}
	for key := range given {
		if !slices.ContainsFunc(allowed, func(k setting) bool { return k.key == key }) {
			return fmt.Errorf("%s belongs in the node's own settings; this file may give only %s", key, listKeys(allowed))
		}
	}
	return err
}

var kinds = map[reflect.Kind]string{
	reflect.String:  "text in quotes",
	reflect.Int:     "a whole number, without quotes",
	reflect.Int64:   "a whole number, without quotes",
	reflect.Float64: "a number, without quotes",
	reflect.Bool:    "true or false, without quotes",
	reflect.Slice:   `a list, such as ["a:7946", "b:7946"]`,
}

func atLine(at *toml.DecodeError, problem string) error {
	line, _ := at.Position()
	return fmt.Errorf("line %d: %s", line, problem)
}

func listKeys(some []setting) string {
	var keys []string
	for _, k := range some {
		keys = append(keys, k.key)
	}
	return strings.Join(keys, ", ")
}
