package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/tessellate/peersample/internal/node/host/names"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
)

const sourcesHelp = `Each flag is also a key of a TOML file, and a variable of the environment:
--min-prefixes is min-prefixes and PEERSAMPLE_MIN_PREFIXES; --seed is seeds and PEERSAMPLE_SEEDS.
Seeds add up. For any other setting the last of these wins: each --config in turn,
the --network-file, the environment, flags.
A file that the network's publishers have signed replaces the floor, however that was set.`

// sources are the places that settings come from.
type sources struct {
	configs     []string
	networkFile string
	flags       *pflag.FlagSet
	flagged     settings
}

func newSources(flags *pflag.FlagSet) *sources {
	from := &sources{flags: flags}
	flags.SortFlags = false
	flags.StringVar(&from.networkFile, "network-file", "", "the TOML `FILE` that the network publishes; it cannot touch this node's own settings")
	flags.StringArrayVar(&from.configs, "config", nil, "TOML `FILE` of any settings (repeatable)")
	from.flagged.bind(flags)
	return from
}

// load starts from the defaults each time, so that a key which has left a file is forgotten.
func (from *sources) load() (configuration, error) {
	var s settings
	parser := pflag.NewFlagSet("", pflag.ContinueOnError)
	s.bind(parser)

	var seeds, ownSeeds []string
	var shipped layer
	var noFloor error
	for _, file := range from.files() {
		l, err := s.readLayer(file.path, file.allowed)
		if err == nil && file.flag == "network-file" {
			if err = netfile.CheckEnd(l.text, false); len(l.text) == 0 {
				err = fmt.Errorf("%w: it is empty", netfile.ErrCutShort)
			}
			if l.given.MinPrefixes == 0 {
				noFloor = fmt.Errorf("%s %s: %w", file.flag, file.path, netfile.ErrNoFloor)
			}
		}
		if err != nil {
			return configuration{}, fmt.Errorf("%s %s: %w", file.flag, file.path, err)
		}
		for path, given := range map[*string]string{&s.ASMap: l.given.ASMap, &s.NextASMap: l.given.NextASMap} {
			if file.flag == "network-file" && given != "" && !filepath.IsAbs(given) {
				*path = filepath.Join(filepath.Dir(file.path), given)
			}
		}
		if l.given.numbered() {
			ownSeeds, shipped = append(ownSeeds, shipped.given.Seeds...), l
		} else {
			ownSeeds = append(ownSeeds, s.Seeds...)
		}
		seeds, s.Seeds = append(seeds, s.Seeds...), nil
	}
	if err := s.readEnvironment(parser); err != nil {
		return configuration{}, err
	}
	given := slices.Concat(s.Seeds, from.flagged.Seeds)
	for _, k := range allSettings {
		if from.flags.Changed(k.flag()) {
			k.in(&s).Set(k.in(&from.flagged))
		}
	}
	if noFloor != nil && s.Private && s.MinPrefixes == 0 {
		return configuration{}, noFloor
	}
	s.Seeds = names.SplitList(append(seeds, given...))
	return s.check(shipped, names.SplitList(append(ownSeeds, given...)))
}

type settingsFile struct {
	flag, path string
	allowed    []setting
}

// files puts the network's file last, so that a copy of an old floor among the
// node's own settings does not outlive the network's new one.
func (from *sources) files() (files []settingsFile) {
	configs := from.configs
	if configs == nil {
		configs = filepath.SplitList(os.Getenv(variable("config")))
	}
	for _, path := range configs {
		files = append(files, settingsFile{"config", path, allSettings})
	}
	if path := cmp.Or(from.networkFile, os.Getenv(variable("network-file"))); path != "" {
		files = append(files, settingsFile{"network-file", path, networkSettings()})
	}
	return files
}

// networkSettings are those that a network's file may give.
func networkSettings() []setting {
	return slices.DeleteFunc(slices.Clone(allSettings), func(k setting) bool { return !k.network })
}

func variable(key string) string {
	return "PEERSAMPLE_" + strings.ToUpper(strings.ReplaceAll(key, "-", "_"))
}

// readEnvironment takes an empty variable as unset, as templates leave them.
// The parser must be bound to s.
func (s *settings) readEnvironment(parser *pflag.FlagSet) error {
	if os.Getenv(variable("service-host")) != "" {
		return errors.New("PEERSAMPLE_SERVICE_HOST is set, so Kubernetes has also put the port of a Service named peersample in PEERSAMPLE_SERVICE_PORT: give the pod enableServiceLinks: false")
	}
	for _, k := range allSettings {
		name := variable(k.key)
		if err := checkVariable(name); err != nil {
			return err
		}
		value := strings.TrimSpace(os.Getenv(name))
		if value == "" {
			continue
		}
		if err := parser.Set(k.flag(), value); err != nil {
			return fmt.Errorf("%s=%q: must be %s", name, value, kinds[k.kind])
		}
	}
	return nil
}

// strayText finds a comment, which an environment file leaves in the value before it, or a space that is not a plain one.
var strayText = regexp.MustCompile(`(^|\s)#|[\x{a0}\x{2000}-\x{200b}\x{202f}\x{2060}\x{feff}]`)

// checkVariable refuses a value with which the node would join another network, or make a new key in another folder.
func checkVariable(name string) error {
	value := strings.TrimSpace(os.Getenv(name))
	if strayText.MatchString(value) {
		return fmt.Errorf("%s=%+q: a comment or an unusual space has become part of the value; put a comment on a line of its own, or give the setting as a flag if it is meant", name, value)
	}
	return nil
}

// strayVariables names those that look like settings and are not. Other programs
// share the environment, so unlike an unknown key they are no error.
func strayVariables() (names []string) {
	known := map[string]bool{variable("config"): true, variable("network-file"): true}
	for _, k := range allSettings {
		known[variable(k.key)] = true
	}
	for _, entry := range os.Environ() {
		if name, _, _ := strings.Cut(entry, "="); strings.HasPrefix(name, variable("")) && !known[name] {
			names = append(names, name)
		}
	}
	return names
}
