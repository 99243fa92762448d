package apiconv

import (
	"encoding/json"
	"errors"
	"net/netip"
	"reflect"
	"testing"

	"github.com/tessellate/peersample/internal/node/report/census"
)

// fill gives every number in v a value of its own, and every list one entry, so a
// field that the message lacks or mixes up cannot survive.
func fill(v reflect.Value, last *int) {
	*last++
	switch {
	case v.CanInt():
		v.SetInt(int64(*last))
	case v.CanUint():
		v.SetUint(uint64(*last))
	case v.CanFloat():
		v.SetFloat(float64(*last) / 8)
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString("AS64496")
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0), last)
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), last)
	case v.Kind() == reflect.Struct:
		for about, field := range v.Fields() {
			if about.IsExported() {
				fill(field, last)
			}
		}
	}
}

func TestCensusSurvivesTheTripAndKeepsItsJSON(t *testing.T) {
	var want census.Report
	fill(reflect.ValueOf(&want).Elem(), new(0))
	want.TopBlocks[0].ASN, want.TopBlocks[0].Block = 0, netip.MustParsePrefix("3.0.0.0/8")
	want.Sightings[0].Addr = netip.MustParseAddr("2001:db8::")
	want.DrawnPrefixes[0] = netip.MustParsePrefix("3.4.0.0/16")
	m, err := EncodeCensus(want)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := DecodeCensus(overTheWire(t, m)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v\nwant %+v", got, err, want)
	}

	m.Sightings = nil
	var fromAPI, fromReport map[string]any
	api, apiErr := JSON("json").Marshal(m)
	report, reportErr := json.Marshal(want)
	err = errors.Join(apiErr, reportErr, json.Unmarshal(api, &fromAPI), json.Unmarshal(report, &fromReport))
	if delete(fromAPI, "sightings"); err != nil || !reflect.DeepEqual(fromAPI, fromReport) {
		t.Errorf("the API gives %s\nand the report %s, %v", api, report, err)
	}
}
