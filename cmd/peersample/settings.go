package main

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"reflect"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/pflag"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/api/daemon"
	"github.com/tessellate/peersample/internal/api/endpoint"
	"github.com/tessellate/peersample/internal/node/policy/netfile"
	"github.com/tessellate/peersample/internal/node/protocol/prefix"
)

// settings are the flags of "run", the keys of its files and its environment
// variables. SIGHUP applies only those tagged "reload".
type settings struct {
	// Settings are all that a network's file may hold.
	netfile.Settings
	Listen           string  `toml:"listen"`
	Advertise        string  `toml:"advertise"`
	PortMapping      bool    `toml:"port-mapping"`
	Uplink           string  `toml:"uplink" reload:"yes"`
	State            string  `toml:"state"`
	API              string  `toml:"api"`
	Metrics          string  `toml:"metrics"`
	ServicePort      int     `toml:"service-port" reload:"yes"`
	ServiceKey       string  `toml:"service-key" reload:"yes"`
	NotServing       bool    `toml:"not-serving"`
	Standby          bool    `toml:"standby"`
	IgnorePublishers bool    `toml:"ignore-publishers"`
	DrawsPerSecond   int     `toml:"draws-per-second"`
	MinReach         float64 `toml:"min-reach"`
	CensusASMap      string  `toml:"census-asmap" reload:"yes"`
	LogLevel         string  `toml:"log-level" reload:"yes"`
}

// setting describes one field of settings.
type setting struct {
	key             string
	kind            reflect.Kind
	index           []int
	network, reload bool
}

var allSettings = func() (all []setting) {
	for _, f := range reflect.VisibleFields(reflect.TypeFor[settings]()) {
		if !f.Anonymous {
			all = append(all, setting{f.Tag.Get("toml"), f.Type.Kind(), f.Index, len(f.Index) > 1, f.Tag.Get("reload") != ""})
		}
	}
	return all
}()

func (k setting) in(s *settings) reflect.Value {
	return reflect.ValueOf(s).Elem().FieldByIndex(k.index)
}

func (k setting) flag() string {
	if k.key == "seeds" {
		return "seed"
	}
	return k.key
}

func (s *settings) bind(f *pflag.FlagSet) {
	f.StringVar(&s.Network, "network", "", "`NAME` of the network to join (required)")
	f.StringArrayVar(&s.Seeds, "seed", nil, "`HOST:PORT` of a first contact (repeatable, or with commas; a founder needs none)")
	f.IntVar(&s.MinPrefixes, "min-prefixes", 0, "refuse, or draw more, unless `N` prefixes answer: four fifths of the network's (required; 8 with --private)")
	retire(f, "min-prefixes-ipv4", &s.MinPrefixesIPv4)
	retire(f, "min-prefixes-ipv6", &s.MinPrefixesIPv6)
	f.IntVar(&s.MovedMinPrefixes, "moved-min-prefixes", 0, "")
	f.StringVar((*string)(&s.UnmovedConfirmed), "unmoved-confirmed", "", "")
	f.StringVar(&s.UnmovedUnit, "unmoved-unit", "", "")
	for _, name := range []string{"moved-min-prefixes", "unmoved-confirmed", "unmoved-unit"} {
		_ = f.MarkHidden(name) // the flag exists
	}
	f.Int64Var(&s.PublishersAt, "publishers-at", 0, "")
	_ = f.MarkDeprecated("publishers-at", "network rotate changes keys") // the flag exists
	f.StringVar((*string)(&s.Confirmed), "confirmed", "", "the `TIME` at which the floor was found right")
	f.Int64Var(&s.ShrunkAt, "shrunk-at", 0, "the `SERIAL` at which the publishers last accepted a loss")
	f.Int64Var(&s.Serial, "serial", 0, "the `NUMBER` of the network's file, which rises with each version")
	f.StringSliceVar(&s.Publishers, "publishers", nil, "public `KEYS` that may sign the network's next file, which peers then pass on")
	f.IntVar(&s.MinSignatures, "min-signatures", 0, "`N` of the publishers must sign (default 1)")
	f.IntVar(&s.Rotation, "rotation", 0, "the `NUMBER` of the list of keys, which rises with each change")
	f.StringSliceVar(&s.Timers, "timers", nil, "public `KEYS` that may each confirm the floor alone, and move it by 2% a day")
	f.StringVar(&s.Proposal, "proposal", "", "in a change of keys: the public `KEY` that signs it last")
	f.BoolVar(&s.IgnorePublishers, "ignore-publishers", false, "keep the local network file in force, whatever its publishers sign")
	f.StringVar(&s.ASMap, "asmap", "", "Bitcoin Core asmap `FILE`: cap the prefixes that one autonomous system counts for")
	f.StringVar(&s.ASMapSHA256, "asmap-sha256", "", "start only with the AS map that has this `HASH`, or with none if it is \"none\"")
	f.Float64Var(&s.ASCap, "as-cap", 0, "with an AS map: the `N` prefixes that one autonomous system counts for at most (default: 2.5% of the floor)")
	f.StringVar(&s.Family, "family", "", "sample and count only this address `FAMILY`: ipv4, ipv6 or both (default both)")
	f.StringVar((*string)(&s.UnitSince), "unit-since", "", "the `TIME` of the last announced change; the network commands write it")
	f.StringVar((*string)(&s.NextDate), "next-date", "", "the `TIME` at which the next- settings replace those without that word")
	f.IntVar(&s.NextMinPrefixes, "next-min-prefixes", 0, "the floor `N` from next-date on")
	f.StringVar(&s.NextFamily, "next-family", "", "the `FAMILY` that counts from next-date on")
	f.StringVar(&s.NextASMap, "next-asmap", "", "the asmap `FILE` from next-date on")
	f.StringVar(&s.NextASMapSHA256, "next-asmap-sha256", "", "that map's `HASH`, or \"none\"")
	f.Float64Var(&s.NextASCap, "next-as-cap", 0, "the cap `N` from next-date on")
	f.BoolVar(&s.Private, "private", false, "admit loopback and private addresses")
	f.IntVar(&s.IPv4Prefix, "ipv4-prefix", 0, fmt.Sprintf("with --private: `BITS` in an IPv4 prefix, 32 for a LAN (default %d)", prefix.DefaultBits4))
	f.IntVar(&s.IPv6Prefix, "ipv6-prefix", 0, fmt.Sprintf("with --private: `BITS` in an IPv6 prefix, 128 for a LAN (default %d)", prefix.DefaultBits6))
	f.StringVar(&s.Listen, "listen", peersample.DefaultListen, "UDP `IP:PORT` to bind; a wildcard serves IPv4 and IPv6")
	f.StringVar(&s.Advertise, "advertise", "", "`HOST:PORT` at which others reach this node (default: learned)")
	f.BoolVar(&s.PortMapping, "port-mapping", false, "ask the home router to forward the UDP port and the service port")
	f.StringVar(&s.Uplink, "uplink", "auto", "upload `RATE` that a voter keeps under, such as 1.5Mbit/s; auto times the link")
	f.StringVar(&s.State, "state", "", "`DIR` for the key and the memory (default ~/.local/state/peersample)")
	f.StringVar(&s.API, "api", "", "`ADDRESS` of the local API, unix:PATH or tcp:HOST:PORT (default: api.sock in the state directory)")
	f.StringVar(&s.Metrics, "metrics", "", "`HOST:PORT` that serves /metrics, /healthz and /readyz (default: none)")
	f.IntVar(&s.ServicePort, "service-port", 0, "`PORT` at which the application listens, on this node's IP")
	f.StringVar(&s.ServiceKey, "service-key", "", "the application's key in `HEX`, up to 64 bytes")
	f.BoolVar(&s.NotServing, "not-serving", false, "gossip and sample, but stay out of other nodes' samples")
	f.BoolVar(&s.Votes, "votes", false, "the network votes by polls, so go on standby while no application answers them")
	f.BoolVar(&s.Standby, "standby", false, "start on standby, until the application says that it has synced")
	f.IntVar(&s.DrawsPerSecond, "draws-per-second", peersample.DefaultDrawsPerSecond, "verify at least `N` new peers each second, from 20 to 40")
	f.Float64Var(&s.MinReach, "min-reach", peersample.DefaultMinReach, "refuse below this `SHARE` of the usual prefixes")
	f.StringVar(&s.CensusASMap, "census-asmap", "", "asmap `FILE` that only names holders, for the census and its warning")
	f.StringVar(&s.LogLevel, "log-level", "info", "least `LEVEL` to log: debug, info, warn or error")
	readDecimal(f)
}

// retire accepts the flag of a family's floor, and says that it has no effect.
func retire(f *pflag.FlagSet, name string, floor *int) {
	f.IntVar(floor, name, 0, "")
	_ = f.MarkDeprecated(name, "it has no effect: a host with one address family goes by min-prefixes") // the flag exists
}

// configuration is settings that have been checked.
type configuration struct {
	settings settings
	daemon   daemon.Options
	level    slog.Level
}

// check reports every bad setting at once.
// Shipped is the last file that gave a serial or publishers, and ownSeeds are those from all other sources.
func (s settings) check(shipped layer, ownSeeds []string) (configuration, error) {
	if err := s.checkQuotes(); err != nil {
		return configuration{}, err
	}
	s.fillDefaults()
	var faults []error
	key, err := hex.DecodeString(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(s.ServiceKey)), "0x"))
	if err != nil {
		faults = append(faults, fmt.Errorf("service-key %q: want an even number of hexadecimal digits", s.ServiceKey))
	}
	if s.ServicePort < 0 || s.ServicePort > math.MaxUint16 {
		faults = append(faults, fmt.Errorf("service-port %d: must be from 1 to 65535, or 0 for none", s.ServicePort))
	}
	var level slog.Level
	if err := level.UnmarshalText([]byte(s.LogLevel)); err != nil {
		faults = append(faults, fmt.Errorf("log-level %q: want debug, info, warn or error", s.LogLevel))
	}
	if s.State == "" {
		s.State, err = defaultState()
		if err != nil {
			faults = append(faults, fmt.Errorf("state: give a directory, since %w", err))
		}
	}
	if strings.HasPrefix(s.API, "unix:~") || strings.HasPrefix(s.API, "unix:$") {
		faults = append(faults, fmt.Errorf("api address %q: spell the path out, since no shell expands it here", s.API))
	}
	if s.API == "" {
		s.API = "unix:" + socketIn(s.State)
	}
	if s.MinReach == 0 {
		faults = append(faults, errors.New("min-reach 0: must be a share over 0; leave it out for the default, or give 0.01 to rely on the floor alone"))
	}
	_, err = endpoint.Parse(s.API)
	faults = append(faults, err, checkMetrics(s.Metrics))
	networkFile, err := s.networkFile(shipped)
	faults = append(faults, err)
	config := peersample.Config{
		NetworkFile:      networkFile,
		Merged:           true,
		IgnorePublishers: s.IgnorePublishers,
		Listen:           s.Listen,
		Network:          s.Network,
		Seeds:            ownSeeds,
		StateDir:         s.State,
		Private:          s.Private,
		IPv4PrefixBits:   s.IPv4Prefix,
		IPv6PrefixBits:   s.IPv6Prefix,
		Family:           s.Family,
		ASMap:            s.ASMap,
		ASMapSHA256:      s.ASMapSHA256,
		NextASMap:        s.NextASMap,
		ASCap:            s.ASCap,
		CensusASMap:      s.CensusASMap,
		Advertise:        s.Advertise,
		ServicePort:      uint16(s.ServicePort),
		ServiceKey:       key,
		NotServing:       s.NotServing,
		Standby:          s.Standby,
		Votes:            s.Votes,
		MinPrefixes:      s.MinPrefixes,
		MinReach:         s.MinReach,
		DrawsPerSecond:   s.DrawsPerSecond,
		PortMapping:      s.PortMapping,
		Uplink:           s.Uplink,
	}
	faults = append(faults, config.Validate())
	options := daemon.Options{Node: config, API: s.API, Metrics: s.Metrics}
	return configuration{s, options, level}, errors.Join(faults...)
}

// checkQuotes refuses a value that still has its quotes. Docker's --env-file keeps them, as does a list of
// arguments that no shell reads, and the node would join another network or make a new key in another folder.
func (s *settings) checkQuotes() error {
	for _, k := range allSettings {
		texts, _ := k.in(s).Interface().([]string)
		if k.kind == reflect.String {
			texts = []string{k.in(s).String()}
		}
		for _, text := range texts {
			if first, _ := utf8.DecodeRuneInString(text); unicode.Is(unicode.Quotation_Mark, first) {
				return fmt.Errorf("%s is %s: leave out the quotes, which have become part of the value", k.key, text)
			}
		}
	}
	return nil
}

// fillDefaults replaces each zero that stands for a default, so that "check" prints
// the values in force, and a reload takes a default that is spelt out as no change.
func (s *settings) fillDefaults() {
	s.IPv4Prefix = cmp.Or(s.IPv4Prefix, prefix.DefaultBits4)
	s.IPv6Prefix = cmp.Or(s.IPv6Prefix, prefix.DefaultBits6)
	s.Family = cmp.Or(strings.ToLower(s.Family), "both")
	s.Listen = cmp.Or(s.Listen, peersample.DefaultListen)
	s.Uplink = cmp.Or(s.Uplink, "auto")
	s.DrawsPerSecond = cmp.Or(s.DrawsPerSecond, peersample.DefaultDrawsPerSecond)
	if s.Private && !s.numbered() {
		s.MinPrefixes = cmp.Or(s.MinPrefixes, peersample.MinPeers)
	}
}
