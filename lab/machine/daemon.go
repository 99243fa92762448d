package machine

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/signal"

	"github.com/tessellate/peersample"
	"github.com/tessellate/peersample/internal/api/daemon"
	"github.com/tessellate/peersample/lab/scenario"
)

// Daemon describes a daemon.
type Daemon struct {
	Listen, Network, StateDir, API string
	Seeds                          []string
	MinPrefixes                    int
	ASMap                          string `json:",omitzero"`
	Votes                          bool   `json:",omitzero"`
	// NetworkFile, if set, gives the floor.
	NetworkFile string `json:",omitzero"`
	Settings    scenario.Node
	Service     Service `json:",omitzero"`
}

// Service is what a node publishes.
type Service struct {
	Port uint16
	Key  []byte
}

// Run runs the daemon in this process, on what config already has, until the process is killed.
func (spec *Daemon) Run(config peersample.Config) error {
	// Ctrl-C reaches the whole process group, and the parent handles it.
	signal.Ignore(os.Interrupt)
	daemon.TuneRuntime()
	config.Listen, config.Network, config.StateDir, config.Seeds = spec.Listen, spec.Network, spec.StateDir, spec.Seeds
	config.MinPrefixes, config.DrawsPerSecond = spec.MinPrefixes, spec.Settings.DrawsPerSecond
	config.ASMap, config.NetworkFile = spec.ASMap, []byte(spec.NetworkFile)
	if spec.ASMap == "" {
		config.ASMapSHA256 = "none"
	}
	config.Votes = spec.Votes
	config.ServicePort, config.ServiceKey = spec.Service.Port, spec.Service.Key
	config.Logger = slog.New(slog.NewTextHandler(os.Stderr, nil))
	return daemon.Run(context.Background(), daemon.Options{Node: config, API: spec.API})
}

// RandomLoopback returns an address in 127.second.0.0/16.
func RandomLoopback(second int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, byte(second), byte(rand.IntN(256)), byte(1 + rand.IntN(254))})
}
