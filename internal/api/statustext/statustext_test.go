package statustext

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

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

// Packets also leave by another address than the node's if its advertise is wrong, or is right and still on trial.
func TestTheAddressLineSaysOnlyWhatTheTrialHasShown(t *testing.T) {
	for _, reachability := range []string{"unknown", "reachable", "unreachable"} {
		plain := Text(&pb.StatusResponse{Reachability: reachability})
		if text := Text(&pb.StatusResponse{Reachability: reachability, PortRewritten: true}); text != plain {
			t.Errorf("%s:\n%s", reachability, text)
		}
	}
}
