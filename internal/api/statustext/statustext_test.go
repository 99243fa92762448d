package statustext

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/tessellate/peersample/api/peersample/v1"
)

func TestStatusShowsEachWarning(t *testing.T) {
	status := &pb.StatusResponse{Warnings: &pb.Warnings{}, Floor: 600, Families: []string{"ipv4", "ipv6"}, ObservedAddress: "192.0.2.1:4000"}
	for _, want := range []string{"600; peers reply over IPv4 and IPv6", "Seen as:   192.0.2.1:4000"} {
		if !strings.Contains(Text(status), want) {
			t.Errorf("no %q in:\n%s", want, Text(status))
		}
	}
	warnings := status.GetWarnings().ProtoReflect()
	fields := warnings.Descriptor().Fields()
	for i := range fields.Len() {
		warnings.Set(fields.Get(i), protoreflect.ValueOfBool(true))
		if text := Text(status); strings.Count(text, "Warning:") != i+1 {
			t.Errorf("after %s:\n%s", fields.Get(i).Name(), text)
		}
	}
}

func TestTheAddressLineGivesNoVerdict(t *testing.T) {
	for _, s := range []*pb.StatusResponse{{}, {Unconfirmed: true}, {PortRewritten: true}, {LastStrangerAge: durationpb.New(0)}} {
		s.Address, s.Listen = "192.0.2.1:7946", "0.0.0.0:7946"
		if text := Text(s); !strings.Contains(text, "Address:   192.0.2.1:7946 (listening on UDP 0.0.0.0:7946; keep that port open)\n") {
			t.Error(text)
		}
	}
}

func TestStatusSaysWhatItHasSeenOfCallers(t *testing.T) {
	const seated = "Sampled:   last seated by another node 3s ago"
	age := durationpb.New(3 * time.Second)
	for want, s := range map[string]*pb.StatusResponse{
		seated + "\nDaemon:":                                               {},
		seated + "\nStranger:  none seen yet\n":                            {SeatingPrefixes: new(int32(0))},
		seated + "; from 1 prefix in the last 2 minutes\n":                 {SeatingPrefixes: new(int32(1))},
		seated + "; from 37 prefixes in the last 2 minutes\n":              {SeatingPrefixes: new(int32(37))},
		seated + "; from 100 prefixes or more in":                          {SeatingPrefixes: new(int32(100))},
		"Stranger:  a caller that it had no record of last got through 3s": {SeatingPrefixes: new(int32(0)), LastStrangerAge: age},
	} {
		if s.Offered, s.LastSeatedAge = true, age; !strings.Contains(Text(s), want) {
			t.Errorf("no %q in:\n%s", want, Text(s))
		}
	}
}

func TestStatusQuotesNoCountInACut(t *testing.T) {
	cut := &pb.Refusal{Reason: pb.RefusalReason_REFUSAL_REASON_CUT_OFF}
	for _, c := range []struct {
		status *pb.StatusResponse
		quoted bool
	}{
		{&pb.StatusResponse{Serving: true, RequiredPrefixes: 60}, true},
		{&pb.StatusResponse{Serving: true, RequiredPrefixes: 80}, false},
		{&pb.StatusResponse{Refusal: cut, RequiredPrefixes: 240}, false},
	} {
		c.status.LivePrefixes, c.status.Reach = 75, 0.75
		if text := Text(c.status); strings.Contains(text, "75") != c.quoted || strings.Contains(text, "too few live") == c.quoted {
			t.Error(text)
		}
	}
}
