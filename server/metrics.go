package server

import (
	"errors"
	"net/http"
	"reflect"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"github.com/tessellate/peersample"
)

// metricsHandler reads the node's status at each scrape, so metrics cost
// nothing in between.
func metricsHandler(s *service) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		prometheus.CollectorFunc(func(out chan<- prometheus.Metric) { s.collect(out) }),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	scrapes := &ration[[]*dto.MetricFamily]{now: s.now, build: registry.Gather}
	return promhttp.HandlerFor(prometheus.GathererFunc(scrapes.get), promhttp.HandlerOpts{DisableCompression: true})
}

func (s *service) collect(out metrics) {
	status := s.node.Status()
	out.gauge("build_info", "Always 1, labelled with the version.", 1, "version", s.version)
	out.gauge("serving", "1 while the node gives samples.", oneIf(status.Serving))
	for _, reason := range []error{peersample.ErrTooFewPeers, peersample.ErrCatchingUp, peersample.ErrCutOff} {
		out.gauge("refusing", "1 while the node refuses for this reason.",
			oneIf(status.Refusal != nil && errors.Is(status.Refusal, reason)), "reason", reason.Error())
	}
	for kind, count := range map[string]int{
		"verified":   status.VerifiedPrefixes,
		"remembered": status.RememberedPrefixes,
		"live":       status.LivePrefixes,
		"usual":      status.UsualPrefixes,
		"required":   status.RequiredPrefixes,
		"withdrawn":  status.Polling.WithdrawnPrefixes,
		"floor":      status.Floor,
	} {
		out.gauge("prefixes", "Prefixes, by kind.", float64(count), "kind", kind)
	}
	out.gauge("draws_per_second", "How many peers the node draws, which follows what its callers ask.", float64(status.DrawsPerSecond))
	out.gauge("network_serial", "The serial of the network's file in force.", float64(status.NetworkFile.Serial))
	out.gauge("network_file_apart", "1 while most peers have a network file that this node refuses, or refuse its own.", oneIf(status.Warnings.FileApart))
	out.gauge("floor_too_low", "1 while the floor is under 70% of the live prefixes.", oneIf(status.Warnings.FloorTooLow))
	out.gauge("floor_too_high", "1 while the floor is over 90% of the live prefixes.", oneIf(status.Warnings.FloorTooHigh))
	out.gauge("confirmation_lapsed", "1 while the floor was last confirmed over two days ago.", oneIf(status.Warnings.ConfirmationLapsed))
	out.gauge("flooded", "1 while far more gossip arrives than an honest network sends.", oneIf(status.Warnings.Flood))
	out.gauge("sudden_growth", "1 while many new prefixes have appeared at once.", oneIf(status.Warnings.SuddenGrowth))
	out.gauge("large_holder", "1 while one AS or address block gets over 5% of the samples.", oneIf(status.Warnings.LargeHolder))
	out.gauge("unasked_packets_per_second", "The lowest rate of gossip that came unasked in the last 2 minutes.", status.Signals.UnaskedPerSecond)
	out.gauge("growth_ratio", "The live prefixes now against about 15 minutes ago: 0.1 is a tenth more.", status.Signals.Growth)
	out.gauge("largest_holder_share", "The share of recent samples that the largest AS or address block got. It is named only while it is large.",
		status.Signals.HolderShare, "holder", holderLabel(status.Signals))
	out.gauge("reach_ratio", "The share of its usual live prefixes that the node reaches.", status.Reach)
	out.gauge("offered", "1 unless the node is set to not serving.", oneIf(status.Offered))
	out.gauge("answering", "1 while an application answers polls.", oneIf(status.Polling.Answering))
	out.gauge("network_votes", "1 if the setting votes is on: the network votes by polls.", oneIf(status.Polling.NetworkVotes))
	out.gauge("standby", "1 while the node is on standby.", oneIf(status.Polling.Standby))
	out.gauge("standby_share", "The share of the node's latest draws that were on standby.", status.Polling.StandbyShare)
	for _, cause := range []peersample.Bottleneck{peersample.BottleneckApplication, peersample.BottleneckUplink, peersample.BottleneckCPU, peersample.BottleneckPeers, peersample.BottleneckFlood, peersample.BottleneckOpenPolls} {
		out.gauge("poll_bottleneck", "1 while this costs queries or polls.", oneIf(status.Polling.Bottleneck == cause), "cause", string(cause))
	}
	out.gauge("unreachable", "1 while the calls that test the node's address stay away. 0 does not prove its port open.", oneIf(status.Unconfirmed))
	unseen := status.Uptime
	if status.Seated {
		unseen = status.LastSeated
	}
	out.gauge("unseen_seconds", "Time since another node last chose this one, or since the start.", unseen.Seconds())
	seeds := map[peersample.SeedState]float64{}
	for _, seed := range status.Seeds {
		seeds[seed.State]++
	}
	for state, count := range seeds {
		out.gauge("seeds", "Seed addresses, by state.", count, "state", string(state))
	}
	streams, _ := s.rooms.streams.usage()
	connections, _ := s.rooms.connections.usage()
	out.gauge("streams", "Open streams of rounds and polls.", float64(streams))
	out.gauge("connections", "Open connections to the API.", float64(connections))

	out.counter("dropped_rounds", "Streamed rounds skipped because the reader was behind.", s.droppedRounds.Load())
	out.counter("evicted_connections", "Connections to the API closed to make room for others.", s.rooms.evictions())
	out.counter("refused_polls", "Calls of Poll refused because too many were open.", s.refusedPolls.Load())
	out.counters(reflect.ValueOf(status.Counters))

	took := status.PollDurations
	about := prometheus.NewDesc("peersample_poll_duration_seconds", "How long the node's own polls were open, however they ended.", nil, nil)
	out <- prometheus.MustNewConstHistogram(about, took.Count, took.Sum.Seconds(), took.Buckets())
}

// counters publishes each number of a struct under the name and the help that its tags give.
func (m metrics) counters(group reflect.Value) {
	for field, value := range group.Fields() {
		name := field.Tag.Get("json")
		cause, dropped := strings.CutPrefix(name, "dropped_")
		switch {
		case value.Kind() == reflect.Struct:
			m.counters(value)
		case dropped:
			m.counter("dropped_packets", "Packets dropped, by cause.", value.Uint(), "cause", cause)
		default:
			m.counter(name, field.Tag.Get("help"), value.Uint())
		}
	}
}

// metrics takes one scrape's values. A label is a name and a value, or nothing.
type metrics chan<- prometheus.Metric

func (m metrics) gauge(name, help string, value float64, label ...string) {
	m.add(name, help, prometheus.GaugeValue, value, label)
}

func (m metrics) counter(name, help string, value uint64, label ...string) {
	m.add(name+"_total", help, prometheus.CounterValue, float64(value), label)
}

func (m metrics) add(name, help string, kind prometheus.ValueType, value float64, label []string) {
	half := len(label) / 2
	m <- prometheus.MustNewConstMetric(prometheus.NewDesc("peersample_"+name, help, label[:half], nil), kind, value, label[half:]...)
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// holderLabel names no small holder. Chance picks the largest among those, and each name would begin a new series.
func holderLabel(s peersample.Signals) string {
	if !s.LargeHolder {
		return ""
	}
	return s.Holder
}
