package main

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/pflag"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/daemon"
)

// packagedSocket is where the systemd unit puts the API.
const packagedSocket = "/run/peersample/api.sock"

// settings are the flags of "run", and the keys of its config files.
type settings struct {
	Network        string   `toml:"network"`
	Seeds          []string `toml:"seeds"`
	MinPrefixes    int      `toml:"min-prefixes"`
	Listen         string   `toml:"listen"`
	Advertise      string   `toml:"advertise"`
	State          string   `toml:"state"`
	API            string   `toml:"api"`
	Metrics        string   `toml:"metrics"`
	ServicePort    int      `toml:"service-port"`
	ServiceKey     string   `toml:"service-key"`
	NotServing     bool     `toml:"not-serving"`
	ASMap          string   `toml:"asmap"`
	Private        bool     `toml:"private"`
	IPv4Prefix     int      `toml:"ipv4-prefix"`
	IPv6Prefix     int      `toml:"ipv6-prefix"`
	DrawsPerSecond int      `toml:"draws-per-second"`
	MinReach       float64  `toml:"min-reach"`
	LogLevel       string   `toml:"log-level"`

	files []string
}

func (s *settings) bind(f *pflag.FlagSet) {
	f.SortFlags = false
	f.StringArrayVar(&s.files, "config", nil, "TOML `FILE` of settings (repeatable)")
	f.StringVar(&s.Network, "network", "", "`NAME` of the network to join (required)")
	f.StringSliceVar(&s.Seeds, "seed", nil, "`HOST:PORT` of a first contact (repeatable; a founder needs none)")
	f.IntVar(&s.MinPrefixes, "min-prefixes", 0, "refuse while fewer than `N` prefixes answer")
	f.StringVar(&s.Listen, "listen", peersample.DefaultListen, "UDP `IP:PORT` to bind; a wildcard serves IPv4 and IPv6")
	f.StringVar(&s.Advertise, "advertise", "", "`IP:PORT` at which others reach this node (default: learned)")
	f.StringVar(&s.State, "state", "", "`DIR` for the key and the memory (default ~/.local/state/peersample)")
	f.StringVar(&s.API, "api", "", "`ADDRESS` of the local API, unix:PATH or tcp:HOST:PORT (default: api.sock in the state directory)")
	f.StringVar(&s.Metrics, "metrics", "", "`HOST:PORT` that serves Prometheus metrics (default: none)")
	f.IntVar(&s.ServicePort, "service-port", 0, "`PORT` at which the application listens, on this node's IP")
	f.StringVar(&s.ServiceKey, "service-key", "", "the application's key in `HEX`, up to 64 bytes")
	f.BoolVar(&s.NotServing, "not-serving", false, "gossip and sample, but stay out of other nodes' samples")
	f.StringVar(&s.ASMap, "asmap", "", "Bitcoin Core asmap `FILE`: count each autonomous system as one prefix")
	f.BoolVar(&s.Private, "private", false, "admit loopback and private addresses")
	f.IntVar(&s.IPv4Prefix, "ipv4-prefix", 0, "with --private: `BITS` in an IPv4 prefix, 32 for a LAN (default 16)")
	f.IntVar(&s.IPv6Prefix, "ipv6-prefix", 0, "with --private: `BITS` in an IPv6 prefix, 128 for a LAN (default 32)")
	f.IntVar(&s.DrawsPerSecond, "draws-per-second", peersample.DefaultDrawsPerSecond, "verify `N` new peers each second, from 5 to 80")
	f.Float64Var(&s.MinReach, "min-reach", 0, "refuse below this `SHARE` of the usual prefixes (default two thirds)")
	f.StringVar(&s.LogLevel, "log-level", "info", "least `LEVEL` to log: debug, info, warn or error")
}

// options reports every bad setting at once.
func (s *settings) options(logTo io.Writer) (daemon.Options, error) {
	var faults []error
	key, err := hex.DecodeString(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(s.ServiceKey)), "0x"))
	if err != nil {
		faults = append(faults, fmt.Errorf("service-key %q: want an even number of hexadecimal digits", s.ServiceKey))
	}
	if s.ServicePort < 0 || s.ServicePort > math.MaxUint16 {
		faults = append(faults, fmt.Errorf("service-port %d: must be from 1 to 65535, or 0 for none", s.ServicePort))
	}
	var level slog.Level
	if level.UnmarshalText([]byte(s.LogLevel)) != nil {
		faults = append(faults, fmt.Errorf("log-level %q: want debug, info, warn or error", s.LogLevel))
	}
	if s.State == "" {
		if s.State, err = defaultState(); err != nil {
			faults = append(faults, fmt.Errorf("state: give a directory, since %w", err))
		}
	}
	if s.API == "" {
		s.API = "unix:" + socketIn(s.State)
	}
	config := peersample.Config{
		Listen:         s.Listen,
		Network:        s.Network,
		Seeds:          s.Seeds,
		StateDir:       s.State,
		Private:        s.Private,
		IPv4PrefixBits: s.IPv4Prefix,
		IPv6PrefixBits: s.IPv6Prefix,
		ASMap:          s.ASMap,
		Advertise:      s.Advertise,
		ServicePort:    uint16(s.ServicePort),
		ServiceKey:     key,
		NotServing:     s.NotServing,
		MinPrefixes:    s.MinPrefixes,
		MinReach:       s.MinReach,
		DrawsPerSecond: s.DrawsPerSecond,
		Logger:         slog.New(slog.NewTextHandler(logTo, &slog.HandlerOptions{Level: level})),
	}
	return daemon.Options{Node: config, API: s.API, Metrics: s.Metrics}, errors.Join(append(faults, config.Validate())...)
}

func defaultState() (string, error) {
	if dir := os.Getenv("XDG_STATE_HOME"); dir != "" {
		return filepath.Join(dir, "peersample"), nil
	}
	home, err := os.UserHomeDir()
	return filepath.Join(home, ".local", "state", "peersample"), err
}

func socketIn(state string) string { return filepath.Join(state, "api.sock") }

// defaultAPI finds the user's own daemon, or else the packaged one.
func defaultAPI() string {
	if state, err := defaultState(); err == nil {
		if _, err := os.Stat(socketIn(state)); err == nil {
			return "unix:" + socketIn(state)
		}
	}
	return "unix:" + packagedSocket
}
