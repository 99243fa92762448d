// Package statustext puts a node's status into words, for the command and the page alike.
package statustext

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
	"github.com/tessellate/peersample/internal/node/protocol/presence"
)

// Text lays out the lines for a terminal, and ends with the advice.
func Text(s *pb.StatusResponse) string {
	var text strings.Builder
	for _, line := range append(Lines(s), [2]string{"Next:", s.GetAdvice()}) {
		fmt.Fprintf(&text, "%-10s %s\n", line[0], line[1])
	}
	return text.String()
}

// Lines gives pairs of a topic and its text.
func Lines(s *pb.StatusResponse) (lines [][2]string) {
	line := func(topic, format string, args ...any) {
		lines = append(lines, [2]string{topic, fmt.Sprintf(format, args...)})
	}
	if s.GetServing() {
		line("Samples:", "serving for %v", seconds(s.GetStateAge()))
	} else {
		line("Samples:", "refused for %v: %s", seconds(s.GetStateAge()), s.GetRefusal().GetMessage())
	}
	line("Prefixes:", "%s; %d verified, %d remembered", describeReach(s), s.GetVerifiedPrefixes(), s.GetRememberedPrefixes())
	if s.GetFloor() != 0 { // zero only from a daemon that is too old to give it
		line("Floor:", "%d; %s", s.GetFloor(), describeFamilies(s.GetFamilies()))
	}
	if s.GetDrawsPerSecond() != 0 {
		counters := s.GetCounters()
		line("Draws:", "%d a second; of %d samples, %d went to calls without a name and %d came too soon",
			s.GetDrawsPerSecond(), counters["samples"], counters["samples_unnamed"], counters["samples_too_soon"])
	}
	if file := describeFile(s); file != "" {
		line("File:", "%s", file)
	}
	if len(s.GetSeeds()) == 0 {
		line("Seeds:", "none")
	}
	for _, seed := range s.GetSeeds() {
		line("Seed:", "%s", describeSeed(seed))
	}
	line("Address:", "%s (listening on UDP %s; keep that port open)", cmp.Or(s.GetAddress(), "not known yet"), s.GetListen())
	if seen := s.GetObservedAddress(); seen != "" && seen != s.GetAddress() {
		line("Seen as:", "%s by the latest peers", seen)
	}
	line("Sampled:", "%s", describeSeating(s))
	if s.SeatingPrefixes != nil { // an older daemon does not tell of strangers
		line("Stranger:", "%s", describeStranger(s))
	}
	if votes := describeVotes(s); votes != "" {
		line("Votes:", "%s", votes)
	}
	for _, text := range Senders(s) {
		line("Loud:", "%s", text)
	}
	for _, warning := range describeWarnings(s.GetWarnings()) {
		line("Warning:", "%s", warning)
	}
	if s.GetDiskError() != "" {
		line("Disk:", "%s", s.GetDiskError())
	}
	if s.GetReloadError() != "" {
		line("Reload:", "refused: %s", s.GetReloadError())
	}
	if len(s.GetNeedRestart()) > 0 {
		line("Reload:", "a restart is needed for %s", strings.Join(s.GetNeedRestart(), ", "))
	}
	if int(s.GetKnownFields()) < s.ProtoReflect().Descriptor().Fields().Len() {
		line("Daemon:", "older than this command, so some facts are missing; restart it after an upgrade")
	}
	line("Node:", "%s on network %q, up %v, version %s", s.GetId(), s.GetNetwork(), seconds(s.GetUptime()), s.GetVersion())
	return lines
}

// Senders names the loudest. Every node gets some packets that prove no address, so it tells of those only in a flood.
func Senders(s *pb.StatusResponse) (texts []string) {
	for _, sender := range s.GetLoudest() {
		texts = append(texts, fmt.Sprintf("%s sends %d packets a second", sender.GetSource(), sender.GetPerSecond()))
	}
	if rate := s.GetUnprovenPerSecond(); rate > 0 && (s.GetWarnings().GetFlood() || s.GetOverflowing() || texts != nil) {
		texts = append(texts, fmt.Sprintf("%d packets a second prove no address and may be forged, so nobody is named for them", rate))
	}
	return texts
}

// describeReach quotes no count in a cut, where that rests on a few seconds of draws. The census gives one with its error.
func describeReach(s *pb.StatusResponse) string {
	sizes := fmt.Sprintf("%d usual, %d required", s.GetUsualPrefixes(), s.GetRequiredPrefixes())
	if s.GetRefusal().GetReason() == pb.RefusalReason_REFUSAL_REASON_CUT_OFF || s.GetServing() && s.GetLivePrefixes() < s.GetRequiredPrefixes() {
		return "too few live (peersample census counts them), " + sizes
	}
	return fmt.Sprintf("%d live, %s (reach %.0f%%)", s.GetLivePrefixes(), sizes, 100*s.GetReach())
}

// describeVotes is empty in a network that does not use polls.
func describeVotes(s *pb.StatusResponse) string {
	var parts []string
	add := func(holds bool, format string, args ...any) {
		if holds {
			parts = append(parts, fmt.Sprintf(format, args...))
		}
	}
	p, count := s.GetPolling(), s.GetCounters()
	votes, asked := count["poll_votes"], count["poll_votes"]+count["poll_missing_votes"]
	add(p.GetAnswering(), "its application answers, %d times so far", count["poll_replies"])
	add(!p.GetAnswering() && p.GetNetworkVotes(), "the network votes, but no application answers here")
	add(asked > 0, "%d of the %d votes that it asked for have come", votes, asked)
	add(p.GetStandbyShare() > 0, "%.0f%% of its draws are on standby", 100*p.GetStandbyShare())
	add(p.GetBottleneck() != "", "the bottleneck: %s", strings.ReplaceAll(p.GetBottleneck(), "_", " "))
	return strings.Join(parts, "; ")
}

func describeFamilies(families []string) string {
	if len(families) == 0 {
		return "no peer replies"
	}
	return "peers reply over " + strings.ReplaceAll(strings.Join(families, " and "), "ip", "IP")
}

// describeWarnings lists them all, since the advice names only the most pressing.
func describeWarnings(w *pb.Warnings) (texts []string) {
	add := func(raised bool, text string) {
		if raised {
			texts = append(texts, text)
		}
	}
	add(w.GetFloorTooLow(), "the floor is under 70% of the live prefixes")
	add(w.GetFloorTooHigh(), "the floor is over 90% of the live prefixes")
	add(w.GetConfirmationLapsed(), "the floor was last confirmed over two days ago")
	add(w.GetFlood(), "far more gossip arrives than an honest network sends")
	add(w.GetSuddenGrowth(), "the network has grown suddenly")
	add(w.GetLargeHolder(), "one holder gets over 5% of the samples")
	add(w.GetFileApart(), "most peers have a network file that this node refuses, or they refuse its own")
	return texts
}

func describeSeed(seed *pb.Seed) string {
	text := seed.GetName()
	if address := seed.GetAddress(); address != "" && address != text {
		text += " (" + address + ")"
	}
	text += " " + strings.ReplaceAll(seed.GetState(), "_", " ")
	if seed.GetError() != "" {
		text += ": " + seed.GetError()
	}
	return text
}

func describeSeating(s *pb.StatusResponse) string {
	switch {
	case !s.GetOffered():
		return "no, it is set to not serving"
	case s.GetPolling().GetStandby():
		return "it is on standby, so only where the others fall short of the floor"
	case s.GetLastSeatedAge() == nil:
		return "no node has seated it yet"
	}
	text := fmt.Sprintf("last seated by another node %v ago", seconds(s.GetLastSeatedAge()))
	switch count := s.GetSeatingPrefixes(); count {
	case 0:
		return text
	case 1:
		return text + "; from 1 prefix in the last 2 minutes"
	case presence.MostSeating:
		return text + fmt.Sprintf("; from %d prefixes or more in the last 2 minutes", count)
	default:
		return text + fmt.Sprintf("; from %d prefixes in the last 2 minutes", count)
	}
}

func describeStranger(s *pb.StatusResponse) string {
	if s.GetLastStrangerAge() == nil {
		return "none seen yet"
	}
	return fmt.Sprintf("a caller that it had no record of last got through %v ago", seconds(s.GetLastStrangerAge()))
}

func seconds(d *durationpb.Duration) time.Duration { return d.AsDuration().Round(time.Second) }

// describeFile is the line of status on the network's file, or empty if that has neither serial nor publishers.
func describeFile(s *pb.StatusResponse) string {
	file := s.GetNetworkFile()
	if s.GetNetworkSerial() == 0 && len(file.GetPublishers()) == 0 {
		return ""
	}
	source := map[peersample.FileSource]string{
		peersample.FileLocal:     "the local file",
		peersample.FilePublished: "published here",
		peersample.FilePeer:      "from the peer " + file.GetFrom(),
		peersample.FileDisk:      "kept in the state directory",
	}[peersample.FileSource(file.GetSource())]
	next := fmt.Sprintf("the next needs %d of %d publishers", file.GetMinSignatures(), len(file.GetPublishers()))
	if file.GetRotation() > 0 {
		next += fmt.Sprintf(" (rotation %d)", file.GetRotation())
	}
	switch {
	case len(file.GetPublishers()) == 0:
		next = "it names no publishers"
	case !file.GetFollows():
		next = "newer ones are ignored (ignore-publishers)"
	}
	signed := "not signed"
	if file.GetDigest() != "" {
		signed = fmt.Sprintf("digest %.8s", file.GetDigest())
	}
	return fmt.Sprintf("serial %d (%s), %s; %s", s.GetNetworkSerial(), signed, source, next)
}
