package apiconv

import (
	"encoding/json"
	"errors"
	"reflect"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/tessellate/peersample"
	pb "github.com/tessellate/peersample/api/peersample/v1"
)

func TestMessageHasEveryFieldOfTheStatus(t *testing.T) {
	var status peersample.Status
	fill(reflect.ValueOf(&status).Elem(), new(0))
	status.Refusal = nil
	text, err := json.Marshal(status)
	if err := errors.Join(err, protojson.Unmarshal(text, new(pb.StatusResponse))); err != nil {
		t.Errorf("add the field to sampler.proto: %v", err)
	}

	status.Refusal = &peersample.Refusal{Reason: peersample.ErrCutOff}
	m, err := EncodeStatus(status)
	if err != nil {
		t.Fatal(err)
	}
	m.Version, m.ReloadError, m.NeedRestart = "the server's", "the server's", []string{"the server's"}
	m.Listen, m.Address, m.ObservedAddress, m.ServiceKey = "not filled", "not filled", "not filled", "not filled"
	fields := m.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); !m.ProtoReflect().Has(field) {
			t.Errorf("nothing fills %s", field.Name())
		}
	}
}
